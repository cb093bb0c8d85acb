package mesh

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// Once a beat, a frame of messages ends with a probe, and the peer's next frame with its echo. So a trip has
// both ways of the network, and the peer's work on all that came before. It needs no frame or system call of its own.

const (
	// longestHold is how long an echo may wait for a frame. Only more than that counts.
	longestHold = 2 * Beat
	// Times are told in steps of grain, and not at all under leastTold, so that a calm farm's statuses stay the same.
	grain, leastTold = 50 * time.Millisecond, 100 * time.Millisecond
	// coresOver is the beats over which processor time is measured.
	coresOver = 3
)

// Gauges is what a machine can measure of itself. Any may be nil.
type Gauges struct {
	Sync          func() time.Duration // How long its disk keeps taking.
	ProcessorTime func() time.Duration // All that the process has had.
	IsFull        func() bool          // It has no processor time to spare.
}

// trips times one peer's. Its times count from the mesh's start.
type trips struct {
	mu         sync.Mutex
	unanswered []time.Duration // When those probes left, oldest first.
	probed     time.Duration
	last       time.Duration // The length of the last trip.
	// owed is the peer's last probe, unless that has had its echo. It came at owedSince.
	owed, owedSince time.Duration
}

func appendTimes(frame []byte, kind Kind, times ...time.Duration) []byte {
	return appendMessage(frame, kind, func(dst []byte) []byte {
		for _, t := range times {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(t))
		}
		return dst
	})
}

func timeAt(body []byte, n int) time.Duration {
	return time.Duration(binary.LittleEndian.Uint64(body[8*n:]))
}

// finish appends what is due to a frame that is about to leave.
func (t *trips) finish(frame []byte, now time.Duration) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owed != 0 {
		frame, t.owed = appendTimes(frame, kindEcho, t.owed, now-t.owedSince), 0
	}
	if now-t.probed >= Beat-step {
		frame, t.probed, t.unanswered = appendTimes(frame, kindProbe, now), now, append(t.unanswered, now)
	}
	return frame
}

func (t *trips) takeProbe(body []byte, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.owed, t.owedSince = timeAt(body, 0), now
}

func (t *trips) takeEcho(body []byte, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.unanswered, timeAt(body, 0)); i >= 0 {
		t.last = now - t.unanswered[i] - min(timeAt(body, 1), longestHold)
		t.unanswered = slices.Delete(t.unanswered, 0, i+1)
	}
}

// length returns that of the last trip, or the least that one under way will have.
func (t *trips) length(now time.Duration, isReachable bool) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isReachable {
		t.last, t.unanswered = 0, t.unanswered[:0]
	}
	if len(t.unanswered) == 0 {
		return t.last
	}
	return max(t.last, now-t.unanswered[0]-longestHold)
}

func (m *Mesh) uptime() time.Duration { return time.Since(m.started) }

// offsetOf returns a peer's clock minus ours, given a status that has just come. One that has waited makes that clock
// seem behind, by up to a trip. So the last offset stands for as far as that explains the difference.
func (m *Mesh) offsetOf(p *peer, status *presence.Status) sample.Time {
	offset, before := status.Clock-m.clock.wall(), p.status.Load()
	trip := p.trips.length(m.uptime(), p.reachable.Load())
	if before == nil || before.Boot != status.Boot || trip < leastTold {
		return offset
	}
	return min(max(before.Clock, offset), offset+sample.Time(trip+longestHold))
}

func coarse(d time.Duration) time.Duration {
	if d < leastTold {
		return 0
	}
	return d.Truncate(grain)
}

// usage is the processor time that the process had had by some uptime.
type usage struct{ at, had time.Duration }

// pace is for Run to call at each beat.
func (m *Mesh) pace() (pace presence.Pace) {
	now := m.uptime()
	for _, p := range *m.peers.Load() {
		if trip := coarse(p.trips.length(now, p.reachable.Load())); trip > 0 {
			if pace.Trips == nil {
				pace.Trips = map[string]time.Duration{}
			}
			pace.Trips[p.name] = trip
		}
	}
	if m.Gauges.Sync != nil {
		pace.Sync = coarse(m.Gauges.Sync())
	}
	if m.Gauges.ProcessorTime != nil {
		then, had := m.usages[0], m.Gauges.ProcessorTime()
		copy(m.usages[:], m.usages[1:])
		m.usages[coresOver-1], pace.Cores = usage{now, had}, float32(had-then.had)/float32(max(now-then.at, Beat))
	}
	pace.IsFull = m.Gauges.IsFull != nil && m.Gauges.IsFull()
	return pace
}

// Allow gives silent peers longer, while the machines usually wait so long for one another. To drop one would only add to their load.
func (m *Mesh) Allow(usual time.Duration) {
	const times, most = 4, 100
	m.allowed.Store(int32(min(times*coarse(usual)/Beat, most)))
}

// Shun has calls to one peer fail at once, as if it were dead, for as long as all the others are in reach. An empty name ends that.
func (m *Mesh) Shun(name string) {
	m.shunned.Store(&name)
	if p := (*m.peers.Load())[name]; p != nil && m.shuns(name) {
		p.failCalls()
	}
}

// patienceWith returns how long a call may take. A shunned peer still gets a moment for those that no other edge can answer in its place.
func (m *Mesh) patienceWith(name string, kind Kind) time.Duration {
	switch {
	case !m.shuns(name):
		return callTimeout
	case slices.Contains([]Kind{Inspect, Refusals, Connections, Accounts, ShowAccounts, Knows}, kind):
		return time.Second
	}
	return 0
}

func (m *Mesh) shuns(name string) bool {
	if shunned := m.shunned.Load(); shunned == nil || *shunned != name {
		return false
	}
	for _, p := range *m.peers.Load() {
		if p.name != name && !p.reachable.Load() {
			return false
		}
	}
	return true
}
