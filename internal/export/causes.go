package export

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// causeCheck recomputes one alert's derived samples. Nil, as for a whole snapshot, has none to check.
type causeCheck struct {
	*assemble.Scope
	export  *Export
	runs    map[sample.Group][]byte // An entry for each group of causes.
	lacking int                     // Streams of causes that have not been offered.
	derived map[api.Stream]track
}

func newCauseCheck(r *Report, e *Export, cat *catalog.Catalog) (*causeCheck, error) {
	a, from := &e.Picture.Alert, &e.Picture.Provenance
	rule := &records.Rule{}
	if err := records.Unmarshal(e.Plan, &rule.Plan); err != nil {
		return nil, fmt.Errorf("the manifest's plan can't be read: %w", err)
	}
	alert := &records.Alert{Farm: a.Farm, Rule: a.Rule, Key: keyOf(a.Key), Time: sample.Time(a.Time), DataFrom: sample.Time(from.DataFrom)}
	alert.Lead = sample.Time(from.LeadNS)
	for _, severity := range []plan.Severity{plan.Warn, plan.Alert, plan.Critical} {
		if severity.String() == a.Severity {
			alert.Severity = severity
		}
	}
	if alert.Twin = alert.ID().String() != a.ID; alert.ID().String() != a.ID {
		return nil, fmt.Errorf("the alert's place, rule, severity or time is not that of %s", a.ID)
	}
	switch {
	case readsAs(from.Rule.Text, cat, &rule.Plan):
	case e.RuleNeedsFleet:
		r.note("The rule's text was not compared with the plan that ran, since it goes by farms that only a full export has. The plan was used.")
	default:
		r.note("This windsnap does not read the rule's text as the plan that ran: either the text was edited, or the language has changed since. The plan was used.")
	}
	c := &causeCheck{Scope: assemble.NewScope(alert, rule, cat), export: e, runs: map[sample.Group][]byte{}, derived: map[api.Stream]track{}}
	for _, g := range c.Parts[0].Groups(cat) {
		c.runs[g], c.lacking = nil, c.lacking+cat.Kinds[g.Kind].Count
	}
	return c, nil
}

// readsAs reports whether a rule's text gives a plan, as this release or the one before makes it.
func readsAs(text string, cat *catalog.Catalog, p *plan.Plan) bool {
	again := lang.Check(text, cat, nil).Plan
	if again == nil {
		return false
	}
	earlier, _ := again.BeforeRelease6(cat)
	ran := records.Marshal(p)
	return bytes.Equal(records.Marshal(again), ran) || bytes.Equal(records.Marshal(&earlier), ran)
}

// offer keeps a track if it is a cause or derived.
func (c *causeCheck) offer(t track) {
	if c == nil {
		return
	}
	group := idOf(t.ID).Place().Group
	if runs, cause := c.runs[group]; t.ID.Step > 0 {
		c.derived[t.ID] = t
	} else if cause && t.ID.Farm == c.Alert.Farm {
		for i := range t.runs {
			runs = t.runs[i].Append(runs)
		}
		c.runs[group], c.lacking = runs, c.lacking-1
	}
}

func (c *causeCheck) check(r *Report) (err error) {
	defer recovered(&err)
	if c == nil {
		return nil
	}
	if c.Rule.Plan.OnTrends {
		if err := c.checkTrends(r); err != nil {
			return err
		}
	}
	if c.lacking > 0 {
		r.note("The alert's value and the derived samples were NOT recomputed: %s that the rule reads could not be had from this export.", api.Count(c.lacking, "stream"))
		return nil
	}
	var skips []records.Skip
	for _, s := range c.export.Picture.Provenance.Skips {
		skips = append(skips, records.Skip{Group: sample.Group{Turbine: s.Turbine, Kind: sample.KindID(s.Kind)}, Span: spanOf(s.Span), Lost: s.Lost})
	}
	a, read := c.Alert, func(g sample.Group) []byte { return c.runs[g] }
	steps := stage.Recompute(&c.Rule.Plan.Condition, c.Catalog, a.Farm, a.Key, c.Window, a.DataFrom, read, skips)
	if !c.Rule.Plan.OnTrends {
		c.checkValue(r, stage.Tested(&c.Rule.Plan.Condition, c.Catalog, a.Farm, a.Key, a.Time, a.DataFrom, read, steps))
	}
	for step, streams := range steps {
		for _, s := range streams {
			id := publicID(assemble.StreamID{Farm: a.Farm, Step: step + 1, Key: s.Key})
			if t, ok := c.derived[id]; ok {
				t.compare(r, s.Points)
			} else if !c.export.Filtered {
				r.problem("%s belongs to the snapshot, and is not in the export", id)
			}
			delete(c.derived, id)
		}
		c.checkSeal(r, step, streams)
	}
	if len(c.derived) > 0 {
		r.problem("the export has %s that the rule does not calculate", api.Count(len(c.derived), "derived stream"))
	}
	return nil
}

// checkValue holds what the rule tested at the alert's time against the value in its record.
func (c *causeCheck) checkValue(r *Report, tested []stage.Reading) {
	p := c.export.Picture
	said, isVouchedFor := float64(p.Alert.Value), false
	if recomputed := p.Provenance.RecomputedValue; recomputed != nil {
		said, isVouchedFor = float64(*recomputed), true
	}
	gives := func(t stage.Reading) bool { return t.Value == said || math.IsNaN(t.Value) && math.IsNaN(said) }
	switch {
	case len(tested) == 0 || slices.ContainsFunc(tested, gives) || stage.IsSilence(&c.Rule.Plan.Condition, c.Alert.Severity, float64(p.Alert.Value)):
	case isVouchedFor:
		r.problem("the record gives the alert the value %v, but at its time these samples give %v", said, tested[0].Value)
	default: // Causes are missing, or its release did not check this.
		r.note("The alert's value is %v, but at its time these samples give %v. Its record does not say that they agree.", said, tested[0].Value)
	}
}

// compare reports the first way in which a derived stream is not the recomputed one,
// less its declared gaps.
func (t *track) compare(r *Report, want []sample.Point) {
	got := t.cursor()
	got.next()
	for _, p := range want {
		switch {
		case got.Time > p.Time && t.gaps.Meets(sample.Span{From: p.Time - 1, To: p.Time}):
			continue
		case got.Time > p.Time:
			r.problem("%s (%s) has no sample at %s, and no gap is declared", t.ID, t.Name, api.Time(p.Time))
			return
		case got.Time < p.Time:
		case got.Seq != p.Seq || got.Quality != p.Quality || math.Float64bits(got.Value) != math.Float64bits(p.Value):
			r.problem("%s (%s) is %v at %s, but its causes give %v", t.ID, t.Name, got.Value, api.Time(p.Time), p.Value)
			return
		default:
			r.Recomputed++
			got.next()
		}
	}
	if got.Time < sample.Forever {
		r.problem("%s (%s) has a sample at %s that its causes do not give", t.ID, t.Name, api.Time(got.Time))
	}
}

// checkSeal compares a step with the checksum that the farm made as it ran. That
// can't be done where the record says that causes are missing, that they differ, or that the seal is not the last.
func (c *causeCheck) checkSeal(r *Report, step int, streams []stage.Stream) {
	status := c.export.Picture
	var seal api.Seal
	if step < len(status.Provenance.Seals) {
		seal = status.Provenance.Seals[step]
	}
	unsealed := slices.ContainsFunc(status.Missing, func(m api.Missing) bool {
		switch reason := records.Reason(m.Reason); {
		case m.Stream.Step != step+1:
			return false
		case reason == assemble.MarkerMissing, reason == records.EdgesAway: // In what it has sealed, the farm is to seal again.
			return m.After < seal.Through && !slices.Contains(seal.Unmarked, m.Stream.Turbine)
		default:
			return reason == assemble.CauseMissing || reason == assemble.SealMismatch
		}
	})
	if seal.Through < api.Time(c.Window.To) && c.export.State == api.Complete {
		r.problem("the snapshot is said to be complete, but the farm did not seal all of step %d", step+1)
	}
	if unsealed || sample.Time(seal.Through) <= max(stage.Span(&c.Rule.Plan.Condition, step, c.Window).From, c.Alert.DataFrom) {
		r.note("Step %d was not compared with the farm's seal, for the reasons in %s.", step+1, missingFile)
		return
	}
	if seal.Rebuilt {
		r.note("Step %d was not compared with the farm's seal, which was made after a failover from other input.", step+1)
		return
	}
	streams = slices.DeleteFunc(slices.Clone(streams), func(s stage.Stream) bool { return slices.Contains(seal.Unmarked, s.Key.Turbine) })
	for i := range streams {
		streams[i].Points = slices.DeleteFunc(streams[i].Points, func(p sample.Point) bool { return p.Time > sample.Time(seal.Through) })
	}
	if sealText(stage.Sum(streams)) == seal.Sum {
		r.Seals++
	} else {
		r.problem("step %d, recomputed from these samples, does not match the checksum that the farm made as it ran", step+1)
	}
}

func sealText(sum uint64) string { return fmt.Sprintf("%016x", sum) }
