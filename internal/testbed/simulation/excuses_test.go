package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories in which the farm has nothing from a source, and must not blame it.

// asSilence gives source_silent for farm_down, if throughout an edge was stopped and most were in trouble. All that is checked of a silence then holds for it too.
// So it does for not_in_catalogue, if the farm can't yet have had the sensor.
func (r *run) asSilence(m api.Missing) api.Missing {
	if m.Reason == "not_in_catalogue" && r.wasYetToBeAdded(m.Stream, sample.Time(m.Through)) {
		m.Reason = "source_silent"
	}
	before := 6*second + sample.Time(float64(second)/cmp.Or(r.hz, 10)) // Since the ledger and a log last wrote anything, and the sample before.
	span := spanOf(m.Span)
	var stopped sample.Spans
	troubled := map[int]sample.Spans{}
	for _, f := range r.faults {
		felt := sample.Span{From: r.felt(f).From - before, To: r.felt(f).To}
		if f.farm != m.Stream.Farm || !f.is(hurts...) || felt.Clip(span).Empty() {
			continue
		}
		troubled[f.machine] = troubled[f.machine].Add(felt)
		if f.is(kill, powerOff, wipe, oldDisk, blackout, addEdge) {
			stopped = stopped.Add(felt)
		}
	}
	throughout := 0
	for machine := range troubled {
		if machine != 0 && troubled[machine].Union(troubled[0]).Covers(span) {
			throughout++
		}
	}
	if m.Reason == "farm_down" && stopped.Covers(span) && (troubled[0].Covers(span) || 2*throughout >= r.edges) {
		m.Reason = "source_silent"
	}
	return m
}

// wasYetToBeAdded reports whether one of the script's edits adds a stream's kind, and may not have reached its farm by some time.
func (r *run) wasYetToBeAdded(stream api.Stream, at sample.Time) bool {
	const onItsWay = 3 * second // With the one period by which a silence reaches past it.
	byTime := slices.SortedFunc(slices.Values(r.faults), func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	edits := slices.DeleteFunc(slices.Clone(byTime), func(f fault) bool { return !f.is(editCatalog) })
	nth := stream.Kind - len(r.whole.Kinds)
	if stream.Step > 0 || nth < 0 || nth >= len(edits) {
		return false
	}
	reached := r.origin + edits[nth].at + onItsWay
	for _, f := range byTime {
		if f.length == never && f.is(ofOneEdge...) && r.hasQuorum(f.farm) {
			f.length = 0 // The others go on without it.
		}
		if (f.farm == 0 || f.farm == stream.Farm) && f.mayBreakALink() && r.felt(f).From < reached {
			reached = max(reached, r.felt(f).To)
		}
	}
	return at <= reached
}

// reasonsOf returns the times for which a record lists raw samples as missing, by reason.
func (r *run) reasonsOf(a api.Alert) map[string]sample.Spans {
	reasons := map[string]sample.Spans{}
	for _, m := range r.picture(a).Missing {
		if m.Stream.Step == 0 {
			reasons[m.Reason] = reasons[m.Reason].Add(spanOf(m.Span))
		}
	}
	return reasons
}

// The gateway drops what it reads from just before the power cut until well after it. To the farm, that is as if it had lost that moment itself.
func TestABlackoutIsNotTheSourcesSilence(t *testing.T) {
	s := small(everything)
	s.turbines, s.gateways = 1, []habit{{protocol: sparkplug, components: slices.Clone(components), every: 500 * milli}}
	s.faults = losing(powerOff, 10*second, 1, 2, 3)
	s.befall(0, sim.Silence, 39500*milli, 20*second, 0)
	s.trip(everything, 1, 1, 35*second)
	play(t, s, nil, func(r *run) {
		reasons := r.reasonsOf(r.alerts[0])
		dark, after := sample.Span{From: r.origin + 39600*milli, To: r.origin + 50*second}, sample.Span{From: r.origin + 52*second, To: r.origin + 59*second}
		if !reasons["farm_down"].Covers(dark) || reasons["source_silent"].Meets(dark) || !reasons["source_silent"].Covers(after) {
			r.Errorf("from %v on, it lacks %v", r.origin, reasons)
		}
	})
}

// The only gateway falls silent well before the power cut, so each log's last entry is old.
func TestASilenceBeforeABlackoutIsTheSources(t *testing.T) {
	s := small(everything)
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: slices.Clone(components)}}
	s.faults = losing(powerOff, 10*second, 1, 2, 3)
	s.befall(0, sim.Silence, 30*second, 30*second, 0)
	s.trip(everything, 1, 1, 25*second)
	play(t, s, nil, func(r *run) {
		before := sample.Span{From: r.origin + 31*second, To: r.origin + 37*second}
		if reasons := r.reasonsOf(r.alerts[0]); !reasons["source_silent"].Covers(before) || reasons["farm_down"] == nil {
			r.Errorf("from %v on, it lacks %v", r.origin, reasons)
		}
	})
}

// The farm has no rule, so it keeps no former catalogue.
func TestAnOldTimeIsReadByTheCatalogueOfThatTime(t *testing.T) {
	const at = 40 * second
	s := small()
	s.turbines, s.hz, s.gateways = 1, 1, []habit{{protocol: line, components: slices.Clone(components)}}
	play(t, s, nil, func(r *run) {
		take := func(sensors string, at sample.Time) api.Alert {
			asked := r.ask(0, api.SnapshotRequest{Sensors: sensors, At: api.Time(r.origin + at), BeforeSeconds: new(5.0), AfterSeconds: new(5.0)})
			r.sleepUntil(r.now() + 20*second)
			return asked
		}
		r.sleepUntil(max(r.now(), at+10*second))
		take("power", at)
		cat, err := r.groups[0].api.Catalog(r.ctx)
		r.check(err)
		cat.Farms[0].Turbines[0].Hz = 10
		added := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: "cellar damp", Component: "nacelle", Count: 1, Hz: 1, Max: 100}
		cat.Kinds, cat.Models[0].Kinds = append(cat.Kinds, added), append(cat.Models[0].Kinds, added.ID)
		_, err = r.groups[0].api.SetCatalog(r.ctx, cat)
		r.check(err)
		r.sleepUntil(r.now() + 5*second)
		for _, sensors := range []string{"power", "wind speed"} { // Headquarters has the first.
			if p := r.picture(take(sensors, at)); p.Alert.State != api.Complete {
				r.Errorf("%s is %s, and lacks %d spans", sensors, p.Alert.State, len(p.Missing))
			}
		}
		if reasons := r.reasonsOf(take(added.Name, at)); len(reasons) != 1 || reasons["not_in_catalogue"] == nil {
			r.Errorf("before it was added, a sensor lacks %v", reasons)
		}
	})
}

func TestASensorThatAnImportTakesOutIsNotSilent(t *testing.T) {
	s := small(everything)
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: slices.Clone(components)}}
	play(t, s, nil, func(r *run) {
		asked := r.ask(0, api.SnapshotRequest{Sensors: "slip ring temp", BeforeSeconds: new(5.0), AfterSeconds: new(20.0)})
		r.sleepUntil(r.now() + 5*second)
		cat, err := r.groups[0].api.Catalog(r.ctx)
		r.check(err)
		gone := cat.Names().Find("slip ring temp")[0].Kind
		cat.Models[0].Kinds = slices.DeleteFunc(cat.Models[0].Kinds, func(kind sample.KindID) bool { return kind == gone })
		_, err = r.groups[0].api.SetCatalog(r.ctx, cat)
		r.check(err)
		r.sleepUntil(r.now() + 45*second)
		if reasons := r.reasonsOf(asked); len(reasons) != 1 || reasons["not_in_catalogue"] == nil {
			r.Errorf("it lacks %v", reasons)
		}
	})
}

func TestAnAlertsWindowReachesBackBeforeASensorWasAdded(t *testing.T) {
	s := small(everything)
	s.add(fault{kind: editCatalog, at: 10 * second})
	s.trip(everything, 1, 1, 25*second)
	play(t, s, nil, func(r *run) {
		reasons := r.reasonsOf(r.alerts[0])
		before, after := sample.Span{From: r.origin, To: r.origin + 10*second}, sample.Span{From: r.origin + 13*second, To: r.origin + 50*second}
		if !reasons["not_in_catalogue"].Covers(before) || !reasons["source_silent"].Covers(after) {
			r.Errorf("from %v on, it lacks %v", r.origin, reasons)
		}
	})
}

func TestAnEdgeThatNeverReturnsHoldsUpNoImportForGood(t *testing.T) {
	s := small(everything)
	s.add(fault{kind: powerOff, farm: 1, machine: 3, at: 5 * second, length: never}, fault{kind: editCatalog, at: 10 * second})
	s.trip(everything, 1, 1, 25*second)
	play(t, s, nil, func(r *run) {
		var added api.Stream
		added.Farm, added.Kind = 1, len(r.whole.Kinds)
		if r.wasYetToBeAdded(added, r.origin+50*second) {
			r.Errorf("not_in_catalogue is excused 40 s after the import")
		}
	})
}
