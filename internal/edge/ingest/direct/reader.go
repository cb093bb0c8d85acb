package direct

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A message is held for leastHold at least. If no edge is then at work on its time, this one writes what the farm lacks of it.
	leastHold = 2 * sample.Second
	// After mostHold it does so anyway. That is longer than any write waits for its disks.
	mostHold = 10 * sample.Second
	// One that has been written is held until it is on two disks, or for writtenHold. It is then in the log of an edge that is alone.
	writtenHold = 20 * sample.Second
	// An edge that is no longer placed waits this long for both its successors to settle.
	successorPatience = 30 * sample.Second
	// After a server's stall, the writer has this long to go on before another starts. The farm's doubt of a dead writer reaches
	// a second back from its successor's start, so it then lies within the successor's connection.
	stalledPatience = 1100 * sample.Millisecond
	// A connection that goes on for this long after another has not ended with it.
	outlivedBy    = 500 * sample.Millisecond
	mostKeptSpans = 8
)

// held is a message that may not be on two disks yet.
type held struct {
	*received
	written, kept bool // The reader's mutex guards these.
}

// latest is a sensor's last reading among the messages that are no longer held.
type latest struct {
	Reading
	connected sample.Time // Names its connection, or is zero for none.
	at        sample.Time // When its message came.
}

// reader decides what this edge writes of one device's messages.
type reader struct {
	*Device
	all        *Readers
	names      [][]byte
	isPeriodic []bool
	memos      []field.Memo // Of the names.
	hasChanges bool         // Some sensor reports on change.
	line       *connection
	hangUp     context.CancelFunc
	place      *ingest.Place

	held     []*held
	latest   []latest
	heard    sample.Time // When the last message came.
	liveFrom sample.Time // When messages last began to come, or went on after a pause.
	wrote    sample.Time // When a write was last handed to the farm.
	placedAt sample.Time // When this edge was last seen to be the owner or the standby.
	// tookOver is the time of the last takeover's newest message. epoch is the farm's view then.
	tookOver   sample.Time
	epoch      uint64
	hasVouched bool // On this connection.
	// lastChange has the latest time among each sensor's changes since it was vouched for, or zero until it is.
	lastChange []sample.Time
	disputes   []dispute // By sensor.

	mu sync.Mutex
	// whole says that the farm has been given all that is held, so that the next message can just be added.
	writing, whole bool
	takeovers      int
	kept           sample.Spans
	vouched        sample.Time // As in a Status. Only run changes it.
}

func newReader(ctx context.Context, all *Readers, d *Device) *reader {
	r := &reader{Device: d, all: all, place: all.Inputs.Gate.NewPlace(), latest: make([]latest, len(d.Sensors)), placedAt: sample.Now()}
	r.line = &connection{inbox: make(chan *received, 16), rooms: make(chan []Reading, 8), heard: sample.Now(), log: all.Inputs.Log.With("turbine", d.Turbine, "address", d.Address.String())}
	r.line.ctx, r.hangUp = context.WithCancel(ctx)
	for _, s := range d.Sensors {
		r.names, r.hasChanges = append(r.names, []byte(s.Name)), r.hasChanges || s.OnChange
		r.isPeriodic = append(r.isPeriodic, !s.OnChange)
	}
	r.memos = make([]field.Memo, len(d.Sensors))
	r.lastChange, r.disputes = make([]sample.Time, len(d.Sensors)), make([]dispute, len(d.Sensors))
	return r
}

func (r *reader) status() Status {
	s := r.line.status(sample.Now())
	r.mu.Lock()
	defer r.mu.Unlock()
	s.Writing, s.Vouched, s.Kept = r.writing && s.Live, r.vouched, slices.Clone(r.kept)
	return s
}

// run returns when the connection has been hung up, and either nothing is held or ctx has ended.
func (r *reader) run(ctx context.Context) {
	defer r.hangUp()
	looks := time.NewTicker(500 * time.Millisecond)
	defer looks.Stop()
	for inbox := r.line.inbox; inbox != nil || len(r.held) > 0 && ctx.Err() == nil; {
		select {
		case m, isOpen := <-inbox:
			switch {
			case !isOpen:
				inbox = nil
			case ctx.Err() != nil:
			case m.isEnd:
				r.end(ctx, m.at)
			default:
				r.take(ctx, &held{received: m})
			}
		case <-looks.C:
			r.look(ctx)
		}
	}
}

// take holds a message, and writes it if that falls to this edge.
func (r *reader) take(ctx context.Context, m *held) {
	v, epoch := r.all.rivalsOf(r.Device, sample.Now()), r.all.Table().View.Epoch
	wasLive, isFresh := m.read-r.heard <= patience(m.Pace), sample.Now()-m.at <= patience(m.Pace)
	r.held, r.heard = append(r.held, m), m.at
	if !wasLive {
		r.liveFrom = m.at
	}

	r.mu.Lock()
	goesOn := r.writing && wasLive && !v.shouldStop()
	mustWait := !r.writing && v.hasStalled && m.at-r.liveFrom < stalledPatience
	starts := isFresh && !mustWait && v.mayStart(r.writing || m.at-m.connected >= settlesAfter)
	r.writing, r.whole = goesOn || starts, r.whole && goesOn && !r.mustVouch(m, &v, epoch)
	writing, whole := r.writing, r.whole
	r.mu.Unlock()

	switch {
	case whole:
		r.writeNext(ctx, m)
	case writing:
		r.takeOver(ctx, epoch)
	}
}

// mustVouch is for a writer. The values go by the connection that vouched last, and are in doubt from its end, so that must be this one.
func (r *reader) mustVouch(m *held, v *rivals, epoch uint64) bool {
	// An edge that the farm has dropped may have vouched unheard.
	isOutdone := v.vouched >= r.tookOver || v.lower.Writing || epoch != r.epoch
	// Before this, a takeover could void no other connection's doubt.
	ofAge := m.connected + series.AliveGap
	return r.hasChanges && (isOutdone || r.tookOver <= ofAge && ofAge < m.at)
}

// end is for a connection that was last heard at some time.
func (r *reader) end(ctx context.Context, heard sample.Time) {
	r.mu.Lock()
	r.writing, r.whole = false, false
	r.loseUnkept()
	r.mu.Unlock()
	if r.hasVouched {
		r.doubt(ctx, r.vouched, heard, max(heard, r.wrote)) // The last message's changes came to the farm after they were heard.
	}
	r.hasVouched = false
}

// loseUnkept ends each value that may yet be written after its connection's end, since a doubt is only about those that came before it.
// It needs the mutex held.
func (r *reader) loseUnkept() {
	if len(r.held) == 0 {
		return
	}
	last, isLost := r.held[len(r.held)-1], make([]bool, len(r.Sensors))
	end := &received{Message: Message{Span: sample.Span{From: last.Span.To, To: last.Span.To + outlivedBy}}, at: last.at, connected: last.connected}
	for _, m := range r.held {
		for _, reading := range m.Readings {
			if !m.kept && m.connected == last.connected && r.Sensors[reading.Sensor].OnChange && !isLost[reading.Sensor] {
				isLost[reading.Sensor], end.Readings = true, append(end.Readings, Reading{Time: last.Span.To, Sensor: reading.Sensor, Lost: true})
			}
		}
	}
	if end.Lacks = NotConnected; end.Readings != nil {
		r.held = append(r.held, &held{received: end})
	}
}

// look lets go of the messages that the farm has, and writes those that nobody else will.
func (r *reader) look(ctx context.Context) {
	now := sample.Now()
	v := r.all.rivalsOf(r.Device, now)
	r.line.noteOthers(v.higher.Live || v.lower.Live, now)
	due := 0
	r.mu.Lock()
	for i, m := range r.held {
		age := now - m.at
		if age < leastHold {
			break
		}
		m.kept = m.kept || v.kept.Covers(m.Span)
		isOthersWork := v.isUnsure || m.Span.To > v.pendingFrom || m.Lacks != "" && (v.higher.Live || v.lower.Live || v.hasStalled)
		if !m.kept && !m.written && (age >= mostHold || !isOthersWork) {
			due = i + 1
		}
	}
	r.mu.Unlock()
	if due > 0 {
		r.fill(ctx, r.held[:due])
	}
	r.release(now)

	if v.isPlaced {
		r.placedAt = now
	} else if v.allSettled && v.higher.Writing || !r.status().Writing && now-r.placedAt > successorPatience {
		r.hangUp()
	}
}

func (r *reader) release(now sample.Time) {
	r.mu.Lock()
	n := slices.IndexFunc(r.held, func(m *held) bool { return !m.kept && (!m.written || now-m.at < writtenHold) })
	r.mu.Unlock()
	if n < 0 {
		n = len(r.held)
	}
	r.noteLatest(r.held[:n])
	for _, m := range r.held[:n] {
		r.line.giveBack(m.Readings)
	}
	r.held = slices.Delete(r.held, 0, n)
}

// noteLatest goes back only until it has met every sensor, which is usually in the last message.
func (r *reader) noteLatest(messages []*held) {
	isMet, left := make([]bool, len(r.Sensors)), len(r.Sensors)
	for _, m := range slices.Backward(messages) {
		for i := len(m.Readings) - 1; i >= 0 && left > 0; i-- {
			if reading := &m.Readings[i]; !isMet[reading.Sensor] {
				isMet[reading.Sensor], r.latest[reading.Sensor] = true, latest{*reading, m.connected, m.at}
				left--
			}
		}
	}
}

// await notes how a write of some messages ends.
func (r *reader) await(messages []*held, wait func() error) {
	messages, r.wrote = slices.Clone(messages), sample.Now()
	r.mu.Lock()
	takeovers := r.takeovers
	for _, m := range messages {
		m.written = true
	}
	r.mu.Unlock()
	r.all.work.Go(func() {
		err := wait()
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, m := range messages {
			switch {
			case err == nil:
				r.noteKept(m)
			case takeovers == r.takeovers: // Else it has been written again since.
				m.written, r.whole = false, false
			}
		}
	})
}

// noteKept needs the mutex held.
func (r *reader) noteKept(m *held) {
	m.kept = true
	if m.Lacks == "" {
		r.kept = r.kept.Add(m.Span)
		r.kept = r.kept[max(0, len(r.kept)-mostKeptSpans):]
	}
}
