package field

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// keepRepeatEvery is how often a sample is logged again while a gateway does nothing but repeat it.
const keepRepeatEvery = 10 * sample.Second

// turbine is what this edge remembers of a turbine's earlier messages. It may all be lost at any time.
type turbine struct {
	id   int
	sink Sink

	mu        sync.Mutex
	gateways  map[uint32]*gateway
	repeats   map[records.SensorID]repeat
	clocks    clockWatch
	staleCame sample.Time // Of the last changes that were read after a stall.
}

// repeat is an old sample that was the last to be kept of its sensor.
type repeat struct {
	series.Reading
	since sample.Time // When the first of them in a row arrived.
	times int         // How many of those have been kept.
	kept  sample.Time // The last of them.
}

func (r *repeat) is(other series.Reading) bool {
	return r.Time == other.Time && r.Quality == other.Quality && math.Float64bits(r.Value) == math.Float64bits(other.Value)
}

// prepare turns a part into entries. Call kept once they are.
func (t *turbine) prepare(ctx context.Context, w *Write, p *Part) (entries []log.Entry, kept func()) {
	cat, arrived := w.index.cat, w.Arrived
	losses := p.datedLosses()
	t.correctTimes(ctx, cat, p, arrived)
	w.sender.vouch(ctx, w, p, losses)
	if len(losses) > 0 {
		p.addLosses(losses, t.currentClocks(), arrived)
	}
	var onChange, periodic, signs []sample.KindID
	kinds, gone := p.index.cat.Models[p.entry.Model].Kinds, w.goneKinds(p)
	if gone != nil {
		kinds = slices.AppendSeq(slices.Clone(kinds), maps.Keys(gone))
		slices.Sort(kinds)
	}
	for _, kind := range kinds {
		switch {
		case cat.Kinds[kind].OnChange:
			onChange = append(onChange, kind)
		case len(p.readings[kind]) > 0:
			periodic = append(periodic, kind)
			if cat.Hz(p.entry, kind) >= slowestSign {
				signs = append(signs, kind)
			}
		}
	}

	w.sender.noteChanges(p, onChange)
	isStale := w.isStale()

	t.mu.Lock()
	defer t.mu.Unlock()
	repeats := t.dropRepeats(p, arrived)
	g := t.gateways[p.gateway]
	if g == nil {
		g = new(gateway)
		t.gateways[p.gateway] = g
	}
	followDue := len(signs) > 0 && (arrived-g.followed >= series.FollowEvery || g.version != cat.Version)
	var unfollow series.Reading
	var unfollowDue bool
	g.noteSigns(signs)
	if len(signs) == 0 {
		unfollow, unfollowDue = g.unfollow(w, p, periodic)
	}
	for _, kind := range onChange {
		if unfollowDue && gone[kind] == 0 {
			p.readings[kind] = append(p.readings[kind], unfollow)
		}
		if followDue && gone[kind] == 0 {
			p.readings[kind] = append(p.readings[kind], series.Reading{Time: arrived, Gateway: p.gateway, Mode: series.Follow})
		}
		for _, at := range p.replayed {
			p.readings[kind] = append(p.readings[kind], series.Reading{Time: min(at, arrived), Gateway: p.gateway, Mode: series.Replay})
		}
	}
	// Changes go first, since the periodic samples that came with them move their frontier on.
	entries, _ = p.entries(onChange, log.Changes, t.changesCame(w, p, onChange))
	onChange = slices.DeleteFunc(onChange, func(kind sample.KindID) bool { return gone[kind] != 0 })
	periodicEntries, unbroken := p.entries(periodic, 0, arrived)
	for _, e := range periodicEntries {
		var followers sample.Kinds
		if unbroken.Covers(e.Span) {
			followers = t.followers(g, &e, signs, sample.KindsOf(onChange...))
		}
		if gone != nil && unbroken.Covers(e.Span) && slices.ContainsFunc(signs, e.Kinds.Has) {
			entries = append(entries, signsForGone(&e, p.gateway, cat, gone)...)
		}
		alive := series.AppendReadings(nil, []series.Reading{{Time: e.Span.To, Gateway: p.gateway, Mode: series.Alive}})
		for kind := range followers.All() {
			e.Data = log.AppendSection(e.Data, kind, alive)
		}
		e.Kinds = e.Kinds.Or(followers)
		if isStale {
			e.Arrived = w.CameAt(e.Span.To)
		}
		entries = append(entries, e)
	}
	return entries, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if followDue {
			g.followed, g.version = arrived, cat.Version
		}
		if unfollowDue && g.version < cat.Version {
			g.followed, g.version = 0, cat.Version
		}
		for sensor, r := range repeats {
			// A later message may have brought another sample while this one waited for its disks.
			if t.repeats[sensor].since == r.since {
				t.repeats[sensor] = r
			}
		}
	}
}

// followers returns the report-on-change kinds for which a periodic entry is a sign of life. Those in
// other lanes are told only about once a second, since that takes the entry to more machines.
func (t *turbine) followers(g *gateway, e *log.Entry, signs []sample.KindID, onChange sample.Kinds) sample.Kinds {
	if onChange == "" || !slices.ContainsFunc(signs, e.Kinds.Has) {
		return ""
	}
	toldLately := e.Span.From >= g.told-sample.Second && e.Span.To/sample.Second == g.told/sample.Second
	if !toldLately {
		g.told = e.Span.To
		return onChange
	}
	var lanes sample.Kinds
	for _, kind := range signs {
		if e.Kinds.Has(kind) && !lanes.Has(kind) {
			lanes = lanes.Or(t.sink.Lane(t.id, kind))
		}
	}
	return onChange.And(lanes)
}

// dropRepeats thins out what a gateway sends when it polls a value with the time of its last change.
// It drops a sample only if this edge has just kept the same one twice. It returns what to remember of the rest.
func (t *turbine) dropRepeats(p *Part, arrived sample.Time) map[records.SensorID]repeat {
	old := arrived - 2*sample.Second
	if len(t.repeats) == 0 && (p.times.Empty() || p.times.From >= old) {
		return nil
	}
	remember := map[records.SensorID]repeat{}
	dropped := map[records.SensorID]bool{}
	for sensor, readings := range p.sensors() {
		last, first := t.repeats[sensor], readings[0]
		same := repeat{Reading: first, since: arrived, times: 1, kept: arrived}
		differs := func(r series.Reading) bool { return !r.HasTime() || !same.is(r) }
		switch {
		case first.Time >= old || slices.ContainsFunc(readings, differs):
			delete(t.repeats, sensor)
		case !last.is(first):
			t.repeats[sensor] = repeat{Reading: first, since: arrived}
			remember[sensor] = same
		case last.times >= 2 && arrived-last.kept < keepRepeatEvery:
			dropped[sensor] = true
		default:
			same.since, same.times = last.since, last.times+1
			remember[sensor] = same
		}
	}
	for kind := range p.readings {
		p.readings[kind] = slices.DeleteFunc(p.readings[kind], func(r series.Reading) bool {
			return dropped[records.SensorOf(sample.KindID(kind), r.Sensor)]
		})
	}
	return remember
}
