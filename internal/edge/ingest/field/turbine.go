package field

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// keepRepeatEvery is how often a sample is logged again while a gateway does nothing but repeat it, at least once in pollsWithin.
// One that comes less often may have been taken back at another edge in between, by a failure or a return with the same time.
const keepRepeatEvery, pollsWithin = 10 * sample.Second, 1500 * sample.Millisecond

// turbine is what this edge remembers of a turbine's earlier messages. It may all be lost at any time.
type turbine struct {
	id   int
	sink Sink

	mu        sync.Mutex
	origins   map[lastvalue.Origin]*origin
	repeats   map[reporter]repeat
	repeatsOf map[sample.KindID]int // How many of those each kind has.
	failures  map[reporter]failure
	clocks    clockWatch
	sent      ingest.FieldKinds
	staleCame sample.Time // Of the last changes that were read after a stall.
}

// reporter is one gateway's sensor.
type reporter struct {
	gateway uint32
	sensor  records.SensorID
}

// repeat is an old sample that was the last to be kept of its sensor.
type repeat struct {
	series.Reading
	since sample.Time // When the first of them in a row arrived.
	times int         // How many of those have been kept.
	kept  sample.Time // The last of them.
	heard sample.Time // The last of all.
}

func (r *repeat) is(other series.Reading) bool {
	return r.Time == other.Time && r.Source == other.Source && r.Quality == other.Quality && math.Float64bits(r.Value) == math.Float64bits(other.Value)
}

// prepare turns a part into entries. Call kept once they are.
func (t *turbine) prepare(ctx context.Context, w *Write, p *Part) (entries []log.Entry, kept func()) {
	cat, arrived := w.index.cat, w.Arrived
	losses := p.datedLosses()
	t.dateRest(w, p)
	t.dateBeats(w, p)
	t.correctTimes(ctx, p, arrived)
	w.sender.vouch(w, p, losses)
	if len(losses) > 0 {
		p.addLosses(losses, t.currentClocks(), arrived)
	}
	kinds, gone := p.index.cat.Models[p.entry.Model].Kinds, w.goneKinds(p)
	if gone != nil {
		kinds = slices.AppendSeq(slices.Clone(kinds), maps.Keys(gone))
		slices.Sort(kinds)
	}
	n := len(kinds)
	room := make([]sample.KindID, 3*n)
	onChange, periodic, signs := room[:0:n], room[n:n:2*n], room[2*n:2*n]
	for _, kind := range kinds {
		switch {
		case cat.Kinds[kind].OnChange:
			onChange = append(onChange, kind)
		case len(p.readings[kind]) > 0:
			periodic = append(periodic, kind)
			if cat.Hz(p.entry, kind) >= slowestSign && !w.areReplays(p.readings[kind]) {
				signs = append(signs, kind)
			}
		}
	}

	t.keepDelays(p, onChange, arrived)
	w.sender.noteChanges(w, p, onChange)
	w.loseOverflows(ctx, p, onChange)
	isStale := w.isStale()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent.Add(p.sampled(kinds), arrived)
	present := slices.DeleteFunc(slices.Clone(onChange), func(kind sample.KindID) bool { return gone[kind] != 0 && arrived > gone[kind]+series.Outlasts })
	signer := &signer{turbine: t, w: w, p: p, onChange: present, periodic: periodic, signs: signs}
	signer.noteReported()
	signer.markCurrent()
	repeats := t.dropRepeats(p, arrived)
	signer.splitBySource()
	signer.follow()
	for _, kind := range onChange {
		p.readings[kind] = append(p.readings[kind], p.breaks...)
		for _, at := range p.replayed {
			p.readings[kind] = append(p.readings[kind], series.Reading{Time: min(at, arrived), Gateway: p.gateway, Mode: series.Replay})
		}
	}
	w.markLeg(p)
	// Changes go first, since the signs of life that came with them move their frontier on.
	entries, _ = p.entries(onChange, log.Changes, t.changesCame(w, p, onChange))
	periodicEntries, unbroken := p.entries(periodic, 0, arrived)
	signer.sign(periodicEntries, unbroken)
	for _, e := range append(periodicEntries, signer.unsampled()...) {
		if gone != nil && unbroken.Covers(e.Span) && slices.ContainsFunc(signs, e.Kinds.Has) {
			entries = append(entries, signsForGone(&e, p.gateway, cat, gone)...)
		}
		if isStale {
			w.backdate(&e)
		}
		entries = append(entries, e)
	}
	return entries, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		signer.noteKept()
		for sensor, r := range repeats {
			// A later message may have brought another sample while this one waited for its disks.
			if t.repeats[sensor].since == r.since {
				t.repeats[sensor] = r
			}
		}
	}
}

// dropRepeats thins out what a gateway sends when it polls a value with the time of its last change.
// It drops a sample only if this edge has just kept the same one twice. It returns what to remember of the rest.
func (t *turbine) dropRepeats(p *Part, arrived sample.Time) map[reporter]repeat {
	old := arrived - 2*sample.Second
	mayRepeat := func(kind sample.KindID) bool {
		readings := p.readings[kind]
		for i := 0; i < len(readings) && p.times.From < old && !p.times.Empty(); i++ {
			if readings[i].Time < old {
				return true
			}
		}
		return t.repeatsOf[kind] > 0
	}
	var remember map[reporter]repeat
	dropped := map[records.SensorID]bool{}
	note := func(sensor reporter, r repeat) {
		if remember == nil {
			remember = map[reporter]repeat{}
		}
		remember[sensor] = r
	}
	for id, readings := range p.sensorsOf(mayRepeat) {
		sensor, first := reporter{p.gateway, id}, readings[0]
		same := repeat{Reading: first, since: arrived, times: 1, kept: arrived, heard: arrived}
		differs := func(r series.Reading) bool { return !r.HasTime() || !same.is(r) }
		if first.Time >= old || slices.ContainsFunc(readings, differs) {
			t.forgetRepeat(sensor)
			continue
		}
		switch last, isKnown := t.repeats[sensor]; {
		case !last.is(first):
			if !isKnown {
				kind, _ := id.Split()
				t.repeatsOf[kind]++
			}
			t.repeats[sensor] = repeat{Reading: first, since: arrived}
			note(sensor, same)
		case last.times >= 2 && arrived-last.kept < keepRepeatEvery && arrived-last.heard <= pollsWithin:
			last.heard = arrived
			t.repeats[sensor], dropped[id] = last, true
		default:
			same.since, same.times = last.since, last.times+1
			note(sensor, same)
		}
	}
	if len(dropped) == 0 {
		return remember
	}
	for kind := range p.readings {
		p.readings[kind] = slices.DeleteFunc(p.readings[kind], func(r series.Reading) bool {
			return dropped[records.SensorOf(sample.KindID(kind), r.Sensor)]
		})
	}
	return remember
}

func (t *turbine) forgetRepeat(sensor reporter) {
	if kind, _ := sensor.sensor.Split(); t.repeatsOf[kind] > 0 {
		before := len(t.repeats)
		delete(t.repeats, sensor)
		t.repeatsOf[kind] -= before - len(t.repeats)
	}
}
