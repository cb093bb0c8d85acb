package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Promise 10, by the disks themselves: once a farm has healed, each acknowledged sample is on two.

const (
	logFolder = dataDir + "/log"
	// recopying is how long a farm with no other fault gets to make up for a disk, once that has been replaced.
	recopying = 15 * second
	// waitsForReturn is how long it first waits for an edge that is down.
	waitsForReturn = minute
)

// stamped names a sample as it was sent.
type stamped struct {
	api.Stream
	stamp sample.Time
}

// checkCopies opens the disks of the edges that run.
func (r *run) checkCopies() (violations []string) {
	if r.holdMB != nil && r.holdMB != smallBlocks { // Those budgets drop samples.
		return nil
	}
	ackedBy := sample.Now() - second
	for _, g := range r.groups[1:] {
		lone := r.loneSamples(g, ackedBy)
		for waited := sample.Time(0); lone != "" && waited < waitsForReturn+recopying; waited += recopying {
			time.Sleep(time.Duration(recopying))
			lone = r.loneSamples(g, ackedBy)
		}
		if lone != "" {
			violations = append(violations, "promise 10, copies: "+lone)
		}
	}
	return violations
}

// loneSamples describes the acknowledged samples that are on too few disks, if there are any.
func (r *run) loneSamples(g *group, ackedBy sample.Time) string {
	running := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.process == nil || m.retiring })
	members := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.retiring })
	if 2*len(running) <= len(members) {
		return "" // Nothing is copied without a quorum.
	}
	disks := map[stamped]int{}
	for _, m := range running {
		for key := range r.samplesOn(m) {
			disks[key]++
		}
	}
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	var lone []string
	lostBefore := r.lostBefore(g.farm)
	for stream, s := range r.sent.sensors {
		for _, x := range s.readings {
			isDue := stream.Farm == g.farm && !s.gateway.untimed && x.acked != 0 && x.acked <= ackedBy
			if !isDue {
				continue
			}
			count := disks[stamped{stream, x.stamp}]
			wentWithBoth := count == 0 && x.sent < lostBefore
			if count < min(2, len(running)) && !wentWithBoth {
				lone = append(lone, fmt.Sprintf("%v of %s is on %d", stream, r.when(x.taken), count))
			}
		}
	}
	if len(lone) == 0 {
		return ""
	}
	return fmt.Sprintf("%d acknowledged samples are on too few disks: %s", len(lone), slices.Min(lone))
}

// samplesOn returns what a power cut would leave in a machine's log.
func (r *run) samplesOn(m *machine) map[stamped]bool {
	opened, err := log.Open(log.Options{FS: m.disk.Crash(nil), Dir: logFolder})
	r.check(err)
	var kinds []sample.KindID
	for i := range r.whole.Kinds {
		kinds = append(kinds, r.whole.Kinds[i].ID)
	}
	found := map[stamped]bool{}
	for turbine := 1; turbine <= r.turbines; turbine++ {
		note := func(kind sample.KindID, sensor int, stamp sample.Time) {
			found[stamped{api.Stream{Farm: m.farm, Key: api.Key{Turbine: turbine, Kind: int(kind), Sensor: sensor + 1}}, stamp}] = true
		}
		for _, e := range opened.Read(log.Query{Turbine: turbine, Kinds: sample.KindsOf(kinds...), Span: sample.Span{To: sample.Forever}}).Entries {
			eachSample(&e, note)
		}
	}
	return found
}

func eachSample(e *log.Entry, note func(kind sample.KindID, sensor int, stamp sample.Time)) {
	if e.Flags&(log.Carry|log.Void) != 0 {
		return
	}
	if e.Form == log.Batch {
		for run := range sample.Runs(e.Data) {
			for i := range run.Count * run.Sensors {
				note(run.Kind, run.First+i%run.Sensors, run.Time(i/run.Sensors)-run.Offset)
			}
		}
		return
	}
	for kind, section := range e.Sections() {
		for reading := range series.Readings(log.SectionBody(section)) {
			if reading.IsSample() {
				note(kind, int(reading.Sensor), reading.Time)
			}
		}
	}
}

// damage inverts one byte, which lies a fraction into the newest tail of a machine's log.
func (w *world) damage(m *machine, fraction float64) {
	paths, _ := m.disk.Files(logFolder)
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, ".tail") })
	if len(paths) > 0 {
		w.check(m.disk.Flip(paths[len(paths)-1], fraction))
	}
}

// losesDisk reports whether a fault takes some of a log's entries for good.
func (f fault) losesDisk() bool {
	return f.is(wipe, oldDisk) || f.is(kill, powerOff) && (f.length == never || f.value > 0)
}

// lostBefore returns the last time at which a farm lost a disk before it could have made up for another, or zero.
func (r *run) lostBefore(farm int) (last sample.Time) {
	for i, later := range r.faults {
		if later.farm != farm || !later.losesDisk() {
			continue
		}
		isLastCopy := r.edges == 1
		for j, earlier := range r.faults {
			isPair := i != j && earlier.farm == farm && earlier.losesDisk() && earlier.at <= later.at
			isLastCopy = isLastCopy || isPair && !r.hasMadeUpFor(earlier, later.at)
		}
		if isLastCopy {
			last = max(last, r.origin+later.at)
		}
	}
	return last
}

// wentWithItsDisks reports whether a span's samples may have been lost with every disk that had them.
// A report-on-change value is then unknown until it is next reported.
func (r *run) wentWithItsDisks(stream api.Stream, span sample.Span) bool {
	lostBefore := r.lostBefore(stream.Farm)
	s := r.sent.sensors[stream]
	if lostBefore == 0 || span.From < lostBefore || s == nil || !s.kind.OnChange || s.gateway.protocol == batch {
		return span.From < lostBefore
	}
	return !slices.ContainsFunc(s.readings, func(x *reading) bool { return x.kept() && x.sent > lostBefore && x.latest() < span.To-second })
}

// hasMadeUpFor reports whether a farm has had time in peace to copy what a disk held.
func (r *run) hasMadeUpFor(loss fault, by sample.Time) bool {
	var troubled sample.Spans
	for _, f := range r.faults {
		if f.farm != loss.farm || !f.is(ofOneEdge...) && !f.is(blackout, starve, stutter, overload) {
			continue
		}
		length := f.length
		if length == never {
			length = waitsForReturn
		}
		troubled = troubled.Add(sample.Span{From: f.at - 1, To: f.at + length})
	}
	return slices.ContainsFunc(troubled.Holes(sample.Span{From: loss.at, To: by}), func(calm sample.Span) bool { return calm.Len() >= recopying })
}

// Seeds from firstOfDisks, up to a million of them, lose one disk after another.
const firstOfDisks = 21_000_000

// diskStory spaces its faults so that the farm can make up for each. So nothing excuses a lost sample.
func (d *drawer) diskStory(allowed []kind) {
	d.story(slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool {
		return !isProtocol(k) && !slices.Contains([]kind{severalGateways, switches, backlogs, sources, syncs}, k)
	}))
	members := map[int]bool{}
	for machine := 1; machine <= d.edges; machine++ {
		members[machine] = true
	}
	machines, at := d.edges, d.between(second, 20*second)
	for range pick(d, 3, 4, 5) {
		f := fault{at: at, length: d.between(200*milli, 8*second), farm: 1, machine: pick(d, slices.Sorted(maps.Keys(members))...)}
		f.kind = pick(d, wipe, wipe, wipe, oldDisk, kill, kill, powerOff, addEdge, retire, retire)
		if f.kind == retire && len(members) <= 3 {
			f.kind = addEdge
		}
		switch f.kind {
		case kill:
			f.value = pick(d, 0, d.Float64())
		case addEdge:
			machines++
			f.length, f.machine, members[machines] = 0, 0, true
		case retire:
			f.length = 0
			delete(members, f.machine)
		}
		d.add(f)
		at += f.length + recopying + d.between(milli, 5*second)
	}
	if d.IntN(2) == 0 { // Records then come from the logs as they are at the end.
		d.add(fault{kind: linkDown, at: milli, length: at, farm: 1})
	}
}
