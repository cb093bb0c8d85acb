package cases

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// wholeShare of its samples lets a sensor count as heard throughout ten minutes. The export's page states it.
const wholeShare = 0.95

// witness is what headquarters knows of one rule on one turbine. It keeps no diary of that, so the answer comes
// from the rule's history, the farm's last report, and the counts of good samples in the trends.
type witness struct {
	versions []version
	status   records.RuleStatus
	// measured is from the first to the last period with any. Beyond it, trends may have been deleted, or not have come.
	measured sample.Span
}

// version is judged by the catalogue of its own time. Each import makes a new version of every rule.
type version struct {
	model.RuleChange
	cat     *catalog.Catalog
	turbine *catalog.Turbine // It may be nil.
	covers  bool
	// inputs has what the rule reads, and then each step's and gate's other sensors, as far as the turbine has those.
	inputs [][]plan.Sensors
	// shares has, for each kind and period, the part of its samples that each sensor had. A period with none is left out.
	shares map[sample.KindID]map[trend.Period][]float64
	// arrived has the cells of which headquarters has a row of any turbine. A cell crosses the link whole, and
	// the newest go first, so only those show that this turbine had no sample.
	arrived map[trend.Cell]bool
}

// watching tells when a rule was watching the turbine of a query.
func (s *Server) watching(c *serve.Call, q store.Query, rule int, span sample.Span) ([]export.Watching, error) {
	history, err := s.fleet.HQ.RuleHistory(c.Context(), rule)
	if err != nil {
		return nil, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	w, id := witness{versions: make([]version, len(history))}, q.Turbines[0]
	for _, status := range fleet.Farm(q.Farm).Rules {
		if status.Rule == rule {
			w.status = status
		}
	}
	times := slices.Repeat([]store.Query{q}, len(history)) // Each has the periods of one version.
	for i, change := range history {
		then, err := s.fleet.Backend.Catalog(change.Rule.Catalog)
		if err != nil {
			return nil, err
		}
		v := &w.versions[i]
		*v = version{
			RuleChange: change, cat: then, turbine: then.Farm(q.Farm).Turbine(id), covers: slices.Contains(change.Rule.Plan.Watched(then, q.Farm), id),
			shares: map[sample.KindID]map[trend.Period][]float64{}, arrived: map[trend.Cell]bool{},
		}
		if v.covers {
			v.inputs = inputsOf(&change.Rule.Plan, then, v.turbine)
		}
		if i > 0 {
			times[i].From = max(q.From, trend.PeriodOf(change.At))
		}
		if i+1 < len(history) {
			times[i].To = min(q.To, trend.PeriodOf(history[i+1].At)+1)
		}
		for _, input := range slices.Concat(v.inputs...) {
			times[i].Kind = input.Kind
			if err := s.countSamples(c, &w, v, times[i]); err != nil {
				return nil, err
			}
		}
	}
	for i := range w.versions {
		if err := s.findArrived(c, &w.versions[i], times[i], w.measured); err != nil {
			return nil, err
		}
	}
	return w.spans(rule, span), nil
}

// findArrived looks at the other turbines' rows, wherever this one has no sample between some that it has.
func (s *Server) findArrived(c *serve.Call, v *version, q store.Query, measured sample.Span) error {
	found := errors.New("found")
	for kind, shares := range v.shares {
		for p := max(q.From, trend.PeriodOf(measured.From)); p < q.To && p.Start() < measured.To; p++ {
			err := found
			if shares[p] == nil {
				err = store.Follow(c.Context(), s.Backend.ReadTrends, v.cat, store.Query{Farm: q.Farm, Kind: kind, From: p, To: p + 1, Step: 1}, func(row *trend.Row) error {
					if slices.ContainsFunc(row.Stats, func(stat trend.Stat) bool { return stat.Imported }) {
						return nil
					}
					return found
				})
			}
			if errors.Is(err, found) {
				v.arrived[trend.Cell{Period: p, Kind: kind}] = true
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func inputsOf(p *plan.Plan, cat *catalog.Catalog, turbine *catalog.Turbine) (inputs [][]plan.Sensors) {
	add := func(all []plan.Sensors) {
		if own := slices.DeleteFunc(slices.Clone(all), func(s plan.Sensors) bool { return !cat.Has(turbine, s.Kind) }); len(own) > 0 {
			inputs = append(inputs, own)
		}
	}
	add(p.Read)
	for _, step := range p.Steps {
		add(step.Other)
	}
	for _, gate := range p.While {
		add(gate.Sensors)
	}
	return inputs
}

func (s *Server) countSamples(c *serve.Call, w *witness, v *version, q store.Query) error {
	if v.shares[q.Kind] != nil || q.From >= q.To {
		return nil
	}
	kind, shares := &v.cat.Kinds[q.Kind], map[trend.Period][]float64{}
	v.shares[q.Kind] = shares
	expected := trend.Period(1).Start().Seconds()
	if !kind.OnChange {
		expected = max(1, expected*v.cat.Hz(v.turbine, q.Kind))
	}
	for i := range kind.Count {
		q.Sensors = append(q.Sensors, i)
	}
	return store.Follow(c.Context(), s.Backend.ReadTrends, v.cat, q, func(row *trend.Row) error {
		of := make([]float64, kind.Count)
		for i := range of {
			if stat := row.Stat(i); !stat.Imported {
				of[i] = float64(stat.Count) / expected
			}
		}
		if start := row.Period.Start(); slices.Max(of) > 0 {
			shares[row.Period] = of
			w.measured = sample.Span{From: min(cmp.Or(w.measured.From, start), start), To: max(w.measured.To, (row.Period + 1).Start())}
		}
		return nil
	})
}

// spans cuts a span wherever the answer can change, and joins the parts that have the same.
func (w *witness) spans(rule int, span sample.Span) (out []export.Watching) {
	cuts := []sample.Time{span.From, span.To, w.status.Since}
	for p := trend.PeriodOf(span.From); p.Start() < span.To; p++ {
		cuts = append(cuts, p.Start())
	}
	for _, v := range w.versions {
		cuts = append(cuts, v.At, v.LostAfter)
	}
	for _, lost := range slices.Concat(w.status.Unjudged, w.status.LostDisks) {
		cuts = append(cuts, lost.From, lost.To)
	}
	cuts = slices.DeleteFunc(cuts, func(t sample.Time) bool { return t < span.From || t > span.To })
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i := 1; i < len(cuts); i++ {
		part := export.Watching{Rule: rule, Span: serve.SpanOf(sample.Span{From: cuts[i-1], To: cuts[i]})}
		var v *version
		for j := range w.versions {
			if w.versions[j].At <= cuts[i-1] {
				v, part.Version = &w.versions[j], w.versions[j].Rule.Version
			}
		}
		part.State, part.Reason = w.at(v, cuts[i-1])
		if n := len(out) - 1; n >= 0 && out[n].Version == part.Version && out[n].State == part.State && out[n].Reason == part.Reason {
			out[n].Through = part.Through
		} else {
			out = append(out, part)
		}
	}
	return out
}

// at judges the time just after t, under a version that may be nil.
func (w *witness) at(v *version, t sample.Time) (state, reason string) {
	switch {
	case v == nil && (len(w.versions) == 0 || w.versions[0].What != model.RuleAdded || w.versions[0].Rule.Version != 1):
		return export.NotKnown, "headquarters lacks the rule's earlier history"
	case v == nil:
		return export.NotWatching, "the rule had not been written"
	case w.mayHaveLostChanges(t):
		return export.NotKnown, "a restore may have lost changes to the rule"
	case v.What == model.RuleRemoved:
		return export.NotWatching, "the rule had been removed"
	case !v.covers:
		return export.NotWatching, "the rule left this turbine out"
	case v.Rule.Trial:
		return export.NotWatching, "the rule was on trial, and raised nothing"
	case w.status.Version == v.Rule.Version && t < w.status.Since || w.status.Version != 0 && w.status.Version < v.Rule.Version:
		return export.NotKnown, "the farm does not report having run this version"
	case w.status.Unjudged.Union(w.status.LostDisks).Meets(sample.Span{From: t, To: t + 1}):
		return export.NotKnown, "the farm lost some of the rule's input or alerts"
	case !w.measured.Has(t + 1):
		return export.NotKnown, "headquarters has no measured trends of its sensors for this time"
	case w.isRedeclared(v, trend.PeriodOf(t)):
		return export.NotKnown, "an import changed its sensors within these ten minutes, so their counts of samples don't tell"
	}
	return v.bySamples(trend.PeriodOf(t))
}

func (w *witness) mayHaveLostChanges(t sample.Time) bool {
	next := slices.IndexFunc(w.versions, func(v version) bool { return v.At > t })
	return next >= 0 && w.versions[next].LostAfter != 0 && w.versions[next].LostAfter <= t
}

// isRedeclared reports whether a version's inputs had another rate or count, or were not there, for some of a period.
func (w *witness) isRedeclared(v *version, period trend.Period) bool {
	for i := range w.versions {
		other := &w.versions[i]
		if other.cat.Version == v.cat.Version || other.At >= (period+1).Start() || i+1 < len(w.versions) && w.versions[i+1].At <= period.Start() {
			continue
		}
		if slices.ContainsFunc(slices.Concat(v.inputs...), func(s plan.Sensors) bool { return v.declared(s.Kind) != other.declared(s.Kind) }) {
			return true
		}
	}
	return false
}

// declared gives a kind's count and rate on the turbine.
func (v *version) declared(kind sample.KindID) [2]float64 {
	if !v.cat.Has(v.turbine, kind) {
		return [2]float64{}
	}
	return [2]float64{float64(v.cat.Kinds[kind].Count), v.cat.Hz(v.turbine, kind)}
}

// bySamples judges a period in which a version was in force.
func (v *version) bySamples(period trend.Period) (state, reason string) {
	p, isWhole, isKnown := &v.Rule.Plan, true, true
	for _, input := range v.inputs {
		if slices.ContainsFunc(input, func(s plan.Sensors) bool { return !v.arrived[trend.Cell{Period: period, Kind: s.Kind}] }) {
			isKnown = false
			continue
		}
		least, most := v.extremes(input, period)
		if most == 0 && p.LongestSilence() > 0 {
			return export.Partly, "the trends have no good sample of an input, so at most silence could be tested"
		} else if most == 0 {
			return export.NotWatching, "the trends have no good sample of an input that it needs"
		}
		isWhole = isWhole && least >= wholeShare
	}
	if !isKnown {
		return export.NotKnown, "headquarters has no turbine's trends of an input: none was heard, or those have not arrived"
	} else if !isWhole {
		return export.Partly, "some of its sensors' samples were missing or bad"
	}
	var provided []string
	if len(p.While) > 0 {
		provided = append(provided, `its "only while" held`)
	}
	if p.UsesStations() || p.AcrossTurbines() {
		provided = append(provided, "the other turbines or stations that it goes by were heard")
	}
	if provided != nil {
		reason = "as far as " + strings.Join(provided, ", and ")
	}
	return export.IsWatching, reason
}

// extremes returns the least and the most that any of some sensors had of its samples.
func (v *version) extremes(input []plan.Sensors, period trend.Period) (least, most float64) {
	least = 1
	for _, sensors := range input {
		shares := v.shares[sensors.Kind][period]
		if shares == nil {
			least = 0
		}
		for i, share := range shares {
			if sensors.Only == nil || slices.Contains(sensors.Only, i) {
				least, most = min(least, share), max(most, share)
			}
		}
	}
	return least, most
}
