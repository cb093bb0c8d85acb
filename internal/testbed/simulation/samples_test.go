package simulation

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func spanOf(s api.Span) sample.Span {
	return sample.Span{From: sample.Time(s.After), To: sample.Time(s.Through)}
}

// margin allows for the spacing of samples and batches around a fault.
const margin = 300 * milli

// checkReasons checks that each thing that a record lacks has a true and final excuse.
func (a *audit) checkReasons(p *api.Picture) {
	rawMissing := slices.ContainsFunc(p.Missing, func(m api.Missing) bool { return m.Stream.Step == 0 })
	if (p.Alert.State == api.Complete) != (len(p.Missing) == 0) {
		a.fail("promise 4: %s is %s with %d things missing", a.describe(p.Alert), p.Alert.State, len(p.Missing))
	}
	for _, m := range p.Missing {
		farm, turbine, span := m.Stream.Farm, m.Stream.Turbine, spanOf(m.Span)
		var excuse sample.Spans
		if m.Stream.Step == 0 && m.Stream.Kind >= a.switchKind() {
			excuse = sample.Spans{{To: a.dataFrom}}
		} else if m.Stream.Step == 0 {
			excuse = a.model.Turbine(farm, turbine).Lost(sample.KindID(m.Stream.Kind), sample.Span{To: sample.Forever}).
				Add(sample.Span{To: a.dataFrom}).Union(a.unsent(farm, turbine))
		}
		always := sample.Spans{{To: sample.Forever}}
		switch reason := records.Reason(m.Reason); {
		case reason == records.SourceSilent && m.Stream.Step > 0:
			excuse = a.sourceSpans(farm, turbine, 0, sim.Reboot, sim.Silence, sim.Death).Union(a.unsent(farm, turbine))
		case reason == records.SourceSilent, reason == assemble.SequenceGap, reason == assemble.SourceRestarted:
		case reason == records.CopiesLost:
			// A farm that was dark can't know whether a source that is gone sent anything meanwhile.
			if len(a.mayLose(farm, turbine)) > 0 || len(a.faultSpans(farm, 0, blackout)) > 0 {
				excuse = excuse.Union(a.goneForGood(p.Alert, farm, turbine))
			} else {
				excuse = nil
			}
		case reason == assemble.CauseMissing && rawMissing, a.overBudget(reason):
			excuse = always
		case reason == records.HistoryExpired && a.cameBackFromTheDead(p.Alert):
			excuse = always
		case reason == assemble.MarkerMissing:
			excuse = nil
			// A source that has died can't send a restarted farm its samples again, or a marker.
			if a.sourceIs(farm, turbine, sample.Now(), 0, sim.Death) && a.mayLose(farm, turbine).Union(a.overrun(farm, turbine)).Meets(window(p.Alert)) {
				excuse = always
			}
		default:
			excuse = nil
		}
		var widened sample.Spans
		for _, s := range excuse {
			widened = widened.Add(sample.Span{From: s.From - margin, To: s.To + margin})
		}
		if holes := widened.Holes(span); len(holes) > 0 {
			a.fail("promise 4: %s lacks %v, %s: %s (%s; open %t), which is no excuse for %s",
				a.describe(p.Alert), m.Stream, a.relative(span), m.Reason, m.Detail, m.Open, a.relative(holes[0]))
			return
		}
	}
}

type numbered struct {
	stream      api.Stream
	incarnation uint32
	seq         uint64
}

// checkSamples compares a download with what the sources sent.
func (a *audit) checkSamples(alert api.Alert) {
	d, err := a.groups[0].api.Download(a.ctx, client.SampleRequest{Alert: alert.ID})
	if err != nil {
		a.fail("promise 2: %s: %v", a.describe(alert), err)
		return
	}
	defer d.Close()
	p, before := d.Manifest.Picture, len(a.violations)
	a.checkReasons(p)
	if len(a.troubles(alert.Farm)) == 0 && slices.ContainsFunc(p.Provenance.Seals, func(s api.Seal) bool { return s.Rebuilt }) {
		a.fail("promise 5: %s has a seal that is not compared, and its farm had no failover", a.describe(alert))
	}
	fail := func(promise int, stream api.Stream, at sample.Time, what string) {
		if len(a.violations) == before {
			a.fail("promise %d: %s, %s: %v at %.3f s %s", promise, a.describe(alert), p.Alert.State, stream, (at - a.origin).Seconds(), what)
		}
	}
	listed := func(stream api.Stream, at, within sample.Time) bool {
		return slices.ContainsFunc(p.Missing, func(m api.Missing) bool {
			return m.Covers(stream) && sample.Time(m.After)-within < at && at <= sample.Time(m.Through)+within
		})
	}
	have, derived := map[numbered]bool{}, map[api.Stream]int{}
	var consumed []api.Sample
	err = d.Each(func(s *api.Sample) error {
		at, key := sample.Time(s.Time), numbered{s.Stream, s.Incarnation, s.Seq}
		if have[key] {
			fail(6, s.Stream, at, "is there twice")
		}
		if have[key] = true; listed(s.Stream, at, 0) && s.Quality&api.Restated == 0 {
			fail(4, s.Stream, at, "is there, and listed as missing")
		}
		if s.Stream.Step > 0 {
			derived[s.Stream]++
			consumed = append(consumed, *s)
			return nil
		}
		if s.Stream.Kind == a.switchKind() {
			if !a.isSwitching(s) {
				fail(6, s.Stream, at, "is not what was sent")
			}
			return nil
		}
		t, kind := a.model.Turbine(s.Stream.Farm, s.Stream.Turbine), sample.KindID(s.Stream.Kind)
		sent := t.TimeOf(kind, s.Incarnation, s.Seq)
		if s.Source != int64(t.SourceTime(sent)) || max(at-sent, sent-at) > margin || len(t.Lost(kind, instant(sent))) > 0 ||
			s.Bits.Value != uint64(math.Float32bits(t.Value(kind, s.Stream.Sensor-1, sent))) {
			fail(6, s.Stream, at, "is not what was sent")
		}
		return nil
	})
	if err != nil {
		a.fail("promise 2: %s: %v", a.describe(alert), err)
	}
	for _, s := range consumed {
		for _, r := range s.Consumed {
			if !have[numbered{r.Stream, r.Incarnation, r.First}] || !have[numbered{r.Stream, r.Incarnation, r.Last}] {
				fail(5, s.Stream, sample.Time(s.Time), "lacks its cause in "+r.Stream.String())
			}
		}
	}
	for _, stream := range p.Derived {
		if derived[stream.Stream] == 0 && !slices.ContainsFunc(p.Missing, func(m api.Missing) bool { return m.Covers(stream.Stream) }) {
			fail(4, stream.Stream, sample.Time(stream.After), "has no samples")
		}
	}
	for _, part := range p.Raw {
		if span := spanOf(part.Span); span.Clip(window(alert)) != window(alert) {
			fail(6, api.Stream{Farm: part.Farm}, span.From, "doesn't span the alert's window")
		}
		a.eachDue(part, window(alert), func(key numbered, at, within sample.Time, sent bool) {
			if (!sent || !have[key]) && !listed(key.stream, at, within) {
				fail(4, key.stream, at, "is neither there nor listed as missing")
			}
		})
	}
}

// eachDue visits every sample that a part should have, whether or not its source sent it.
// Its farm time is within some distance of at.
func (r *run) eachDue(part api.Part, window sample.Span, visit func(key numbered, at, within sample.Time, sent bool)) {
	for _, turbine := range part.Turbines {
		t, span, within := r.model.Turbine(part.Farm, turbine), spanOf(part.Span), sample.Time(0)
		if len(r.sourceSpans(part.Farm, turbine, 0, sim.Clock)) > 0 {
			span, within = sample.Span{From: span.From + margin, To: span.To - margin}, margin
		}
		for _, id := range part.Kinds {
			kind := sample.KindID(id)
			if id == r.switchKind() && r.switchings != nil {
				r.eachSwitching(api.Stream{Farm: part.Farm, Key: api.Key{Turbine: turbine, Kind: id, Sensor: 1}}, window, visit)
			}
			if !slices.Contains(t.Kinds(), kind) {
				continue
			}
			for sensor := range r.model.Catalog().Kinds[kind].Count {
				stream := api.Stream{Farm: part.Farm, Key: api.Key{Turbine: turbine, Kind: id, Sensor: sensor + 1}}
				for run := range t.Layout(kind, span) {
					for row := range run.Count {
						visit(numbered{stream, run.Incarnation, run.Seq + uint64(row)}, run.Time(row), within, true)
					}
				}
				for _, lost := range t.Lost(kind, span) {
					if at := t.SampleAt(kind, (lost.From+lost.To)/2); lost.Len() > 2*margin {
						visit(numbered{stream: stream}, at, margin, false)
					}
				}
			}
		}
	}
}
