package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// slowestClock is the most by which a live source's clock can be slow without being corrected.
	slowestClock = 10 * sample.Minute
	// compareEvery is how often an edge's delays are compared with those of their rules' other inputs.
	compareEvery = 10 * sample.Second
	// delaysLast is how long an edge's word on them counts.
	delaysLast = 15 * sample.Second
)

// Delay says that some kinds' samples have come equally late for a while. Their clock may be that slow.
type Delay struct {
	Turbine int
	Kinds   sample.Kinds
	Lag     sample.Time
	Dated   sample.Span // Those samples' times.
	// Backlog is where the late samples begin that led up to them, or zero.
	Backlog sample.Time `cbor:",omitempty"`
}

// Delays is one edge's, when it reported them, and when they were last compared.
type Delays struct {
	List         []Delay
	At, Compared sample.Time
}

// LagOf returns the longest steady delay among some kinds of a turbine, or zero.
func (s *State) LagOf(turbine int, kinds sample.Kinds) (lag sample.Time) {
	for _, edge := range s.Delays {
		for _, d := range edge.List {
			if d.Turbine == turbine && d.Kinds.Meets(kinds) {
				lag = max(lag, d.Lag)
			}
		}
	}
	return lag
}

func (a *applier) noteDelays(r *Report) {
	for _, c := range r.LateChanges {
		a.compareDelays([]Delay{{Turbine: c.Turbine, Kinds: c.Kinds, Lag: c.Span.Len(), Dated: sample.Span{From: c.Span.From, To: c.Span.From}}}, 0, nil)
	}
	a.noteLags(r.Lags)
	a.noteLateRuns(r.LateRuns)
	maps.DeleteFunc(a.Delays, func(_ string, edge Delays) bool { return a.now-edge.At > delaysLast })
	was := a.Delays[r.Edge]
	if a.now-was.Compared >= compareEvery || len(r.Delays) < len(was.List) {
		// Until a delay has lasted, other edges may have yet to report that their turbines share it.
		isNew := func(d Delay) bool { return d.Dated.Len() < 2*compareEvery || d.Lag > slowestClock }
		a.compareDelays(slices.DeleteFunc(slices.Clone(was.List), isNew), sample.Minute+compareEvery, a.Lags)
		was.Compared = a.now
	}
	if delete(a.Delays, r.Edge); len(r.Delays) == 0 {
		return
	}
	if a.Delays == nil {
		a.Delays = map[string]Delays{}
	}
	a.Delays[r.Edge] = Delays{List: r.Delays, At: a.now, Compared: was.Compared}
}

// compareDelays lists the last part of each as ambiguous, in the rules that read it beside samples with another lag. Those may be out of step.
func (a *applier) compareDelays(list []Delay, last sample.Time, known Lags) {
	if len(list) == 0 {
		return
	}
	lags := a.lags()
	for _, line := range a.Running() {
		rule, cat := a.RuleOf(line.Latest())
		reads, turbines := a.inputOf(line)
		for _, d := range list {
			differs := func(turbine int) bool {
				for kind := range reads.All() {
					lag, isOwn := lags[sample.Group{Turbine: turbine, Kind: kind}], turbine == d.Turbine && d.Kinds.Has(kind)
					if max(lag-d.Lag, d.Lag-lag) > records.OnTime && !isOwn && cat.Has(cat.Farm(a.Farm).Turbine(turbine), kind) && !known.shares(turbine, kind, &d) {
						return true
					}
				}
				return false
			}
			if d.Kinds.Meets(reads) && slices.Contains(turbines, d.Turbine) && !a.isBelieved(d.Turbine) && slices.ContainsFunc(readWith(&rule.Plan.Condition, d.Turbine, turbines), differs) {
				span := sample.Span{From: max(d.Dated.From, d.Dated.To-last), To: d.Dated.To + d.Lag}
				if d.Backlog != 0 && span.From == d.Dated.From && span.From > line.DataFrom {
					span.From = min(span.From, d.Backlog)
				}
				line.Ambiguous = joinAmbiguous(line.Ambiguous, records.Ambiguous{Span: span, Turbines: []int{d.Turbine}})
			}
		}
	}
}

func (s *State) lags() map[sample.Group]sample.Time {
	lags := map[sample.Group]sample.Time{}
	for _, edge := range s.Delays {
		for _, d := range edge.List {
			for kind := range d.Kinds.All() {
				g := sample.Group{Turbine: d.Turbine, Kind: kind}
				lags[g] = max(lags[g], d.Lag)
			}
		}
	}
	return lags
}

// isBelieved reports whether an admin has said what a turbine's clock is. What is left of its lag is then a delay.
func (s *State) isBelieved(turbine int) bool {
	return records.LastAdminClock(s.Clocks[turbine]).At != 0
}

// readWith returns those of a rule's turbines whose samples it combines with one's.
func readWith(c *plan.Condition, turbine int, all []int) []int {
	if c.AcrossTurbines() || c.UsesStations() {
		return all
	}
	return []int{turbine}
}

// lagBehind returns how far all the samples that make an alert's value are behind the farm's clock.
func (s *State) lagBehind(alert *Alert) sample.Time {
	rule := s.Rules[alert.Watch]
	if len(s.Delays) == 0 || rule == nil || alert.OnTrends || rule.Plan.SilentAt(alert.Severity) {
		return 0
	}
	ungated, cat := rule.Plan.Condition, s.Catalog()
	ungated.While = nil
	var lags []sample.Time
	for _, kind := range ungated.InputKinds(alert.Key, len(ungated.Steps)) {
		if cat.Has(cat.Farm(s.Farm).Turbine(alert.Key.Turbine), kind) {
			lags = append(lags, s.LagOf(alert.Key.Turbine, sample.KindsOf(kind)))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	return slices.Min(lags)
}
