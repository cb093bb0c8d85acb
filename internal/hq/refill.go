package hq

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// reopenRefilled has alerts judged again if stored pieces have filled gaps that the farm
// had called final. The judge has forgotten those alerts, since nothing more was due.
func (s *session) reopenRefilled(pieces []records.Piece) error {
	refilled := map[sample.Group]sample.Spans{}
	var hull sample.Span
	for i := range pieces {
		p := &pieces[i]
		if len(p.Data) == 0 {
			continue
		}
		heads, err := s.archive.Heads(s.farm, p.Group, p.Span)
		if err != nil {
			return err
		}
		for _, head := range heads {
			for _, gap := range head.Gaps {
				span := gap.Span.Clip(p.Span)
				if !gap.Open && !span.Empty() && !slices.ContainsFunc(p.Gaps, func(own records.Gap) bool { return span.Clip(own.Span) == span }) {
					refilled[p.Group], hull = refilled[p.Group].Add(span), hull.Hull(span)
				}
			}
		}
	}
	if len(refilled) == 0 {
		return nil
	}
	// An alert that is still collecting may have its record on the way, made without the pieces.
	for _, state := range []string{api.Collecting, api.Partial} {
		alerts, err := s.Alerts(s.ctx, web.Query{State: state, Since: hull.From - plan.After, Until: hull.To + nearby})
		if err != nil {
			return err
		}
		alerts = slices.DeleteFunc(alerts, func(a web.Alert) bool { return !s.needsAny(&a.Alert, refilled) })
		for some := range slices.Chunk(alerts, rowsPerBatch) {
			if err := s.update(s.ctx, func(b *archive.Batch) error { return s.reopen(b, some) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *session) needsAny(a *records.Alert, spans map[sample.Group]sample.Spans) bool {
	scope, err := s.scope(a)
	return err == nil && slices.ContainsFunc(scope.Parts, func(part plan.Part) bool {
		for g, set := range spans {
			if part.Farm == s.farm && set.Meets(part.Span) && slices.Contains(part.Turbines, g.Turbine) && slices.Contains(part.Kinds, g.Kind) {
				return true
			}
		}
		return false
	})
}

func (s *session) reopen(b *archive.Batch, alerts []web.Alert) error {
	for i := range alerts {
		before, err := index.GetRow(s.archive, alerts[i].ID())
		if err != nil {
			return err
		}
		if before.Value != nil && before.Value.Latest().State != records.Complete {
			after := *before.Value
			after.Open, after.Reopened = true, after.Reopened+1
			index.PutRow(b, before, &after)
		}
	}
	return nil
}
