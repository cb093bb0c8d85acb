package series

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A field gateway sees nothing of an import, and doesn't report a steady value again. So that goes to the sensor's new id, with all that is known of it.

// Bequest is what one report-on-change kind left to another at an import.
type Bequest struct {
	Forerunner
	At sample.Time
}

// Entries takes both kinds' entries around the import. It returns those that give each heir its value, unless it has that.
// Log the notices first, since a value shows that its bequest is done.
func (b *Bequest) Entries(old, had []log.Entry, turbine int, shape Shape) (notices, values []log.Entry) {
	isItsLapse := func(e log.Entry) bool {
		return e.Flags == log.Changes && e.Span == sample.Span{From: b.At - 1, To: b.At}
	}
	gone, heirs := gather(slices.DeleteFunc(old, isItsLapse), b.Shape), gather(had, shape)
	shared, samples := b.inForce(gone, heirs, b.At+mostAhead, func(*sensor) bool { return true })
	// A sensor that has changed just after the import still needs its value up to that.
	moreShared, earlier := b.inForce(gone, heirs, b.At, func(was *sensor) bool {
		return countThrough(was.kept, b.At) < countThrough(was.kept, b.At+mostAhead)
	})
	shared = append(shared, moreShared...)
	notices = append(b.byMessage(shared, turbine, shape.Kind), b.signs(shared, turbine, shape.Kind)...)
	return notices, b.byMessage(append(samples, earlier...), turbine, shape.Kind)
}

// signs returns the signs of life that some notices sum up around the import. An heir's own begin only when its taker has heard of that.
func (b *Bequest) signs(notices []logged, turbine int, kind sample.KindID) (entries []log.Entry) {
	for _, l := range notices {
		span := sample.Span{From: max(l.Time, min(l.Farm(), b.At)-1), To: min(l.Farm(), b.At+AliveGap)}
		if l.Mode != lived || l.Traits != 0 || span.Empty() || span.To < b.At-AliveGap {
			continue
		}
		sign := AppendReadings(nil, []Reading{SignOfLife(l.origin(), 0, span)})
		entries = append(entries, log.Entry{
			Turbine: turbine, Form: log.Field, Arrived: span.To, Span: span, Kinds: sample.KindsOf(kind), Data: log.AppendSection(nil, kind, sign),
		})
	}
	return entries
}

// inForce returns what gives some heirs the values of some time.
func (b *Bequest) inForce(gone, heirs *group, at sample.Time, isDue func(was *sensor) bool) (shared, samples []logged) {
	own, shared := gone.inForce(at)
	for _, l := range own {
		to, ok := b.Heirs[int(l.Sensor)]
		if !ok || !isDue(gone.sensor(l.Sensor)) {
			continue
		}
		index := uint16(to.Index)
		was, heir := gone.sensor(l.Sensor), heirs.sensor(index)
		switch l.Sensor = index; {
		case countThrough(heir.kept, at) > 0 && l.IsSample():
			// The heir has had a report. If its id is back, imports have cast doubt on that.
			v := was.judgeLast(at, b.At-AliveGap, &gone.origins)
			hasIt := countThrough(heir.kept, l.Farm()-1) < countThrough(heir.kept, l.Farm())
			if hasIt && len(v.Doubted) > 0 { // It may lack the doubt.
				samples = append(samples, l)
			}
			if len(v.Doubted) > 0 || hasIt && slices.ContainsFunc(heir.value.Notices(), b.isItsResume) {
				continue
			}
			// If its gateway has paused, the shared notices say so.
			if at > b.At && len(v.Unknown)+len(v.Unsure) == 0 && !heir.value.IsReportedAfter(b.At) {
				if !l.IsDelayed(l.arrived) {
					l.ClearSent()
				}
				l.arrived, l.Traits = b.At+1, l.Traits|lastvalue.Current
			}
			samples, shared = append(samples, l), append(shared, b.resumes(heir, &l)...)
		case l.IsSample():
			samples = append(samples, l)
		case l.Mode != Doubt || l.Time != b.At: // A carry may repeat the lapse.
			shared = append(shared, l)
		}
	}
	if len(samples) == 0 {
		return nil, nil
	}
	return shared, samples
}

// resumes ends the imports' doubts of a change. The new tasks look back, so that begins a while before.
func (b *Bequest) resumes(heir *sensor, change *logged) (list []logged) {
	from := max(change.Farm(), b.At-Outlasts)
	times := []sample.Time{from, b.At}
	for _, n := range heir.value.Notices() {
		if n.Kind == lastvalue.Doubt && n.Gateway == 0 && from < n.Time && n.Time < b.At {
			times = append(times, n.Time)
		}
	}
	for _, t := range times {
		list = append(list, loggedOf(&lastvalue.Notice{Kind: lastvalue.Resume, Time: t + 1}, int(change.Sensor)))
	}
	return list
}

func (b *Bequest) isItsResume(n lastvalue.Notice) bool {
	return n.Kind == lastvalue.Resume && n.Time == b.At+1
}

// judgeLast says how its last change up to one time stands at another, or at its own if that is later.
func (s *sensor) judgeLast(through, t sample.Time, lives *lastvalue.Lives) lastvalue.Verdict {
	last := countThrough(s.kept, through) - 1
	t = max(t, s.kept[last].at())
	return s.judge(last, sample.Span{From: t, To: t + 1}, lives)
}

// byMessage makes an entry for each arrival, taker and second, since one is read for all of its span.
// Notices keep their taker, so that a connection's word ends with the process that has it.
func (b *Bequest) byMessage(list []logged, turbine int, kind sample.KindID) (entries []log.Entry) {
	type message struct {
		arrived, second sample.Time
		taker           uint64
	}
	var order []message
	groups := map[message][]Reading{}
	for _, l := range list {
		m := message{cmp.Or(l.arrived, b.At), l.Farm() / sample.Second, l.entry.Taker}
		if groups[m] = append(groups[m], l.Reading); len(groups[m]) == 1 {
			order = append(order, m)
		}
	}
	for _, m := range order {
		e, readings := log.Entry{Turbine: turbine, Form: log.Field, Flags: log.Changes, Arrived: m.arrived, Kinds: sample.KindsOf(kind)}, groups[m]
		for _, r := range readings {
			e.Span = e.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm()})
		}
		if SortBySensor(readings); !readings[0].IsSample() {
			readings = slices.Insert(readings, 0, Reading{Time: e.Span.To, Value: math.Float64frombits(m.taker), Mode: takenBy})
		}
		e.Data = log.AppendSection(nil, kind, AppendReadings(nil, readings))
		entries = append(entries, e)
	}
	return entries
}
