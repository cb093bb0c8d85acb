package hq

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// besideWindow is how far outside a window a sample can decide whether one is missing at its end.
const besideWindow = sample.Second

// disputes is, by group, the spans in which pieces may change records that await nothing more.
// The judge has forgotten those alerts.
type disputes map[sample.Group]sample.Spans

// reopenStored has the alerts judged again whose records some stored pieces may change.
func (s *session) reopenStored(pieces []records.Piece) error {
	found := disputes{}
	err := s.cpu.Do(s.ctx, s.claimFor(0), func() error {
		for i := range pieces {
			if err := s.findDisputes(found, pieces[i].Group, pieces[i].Span); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.reopenDisputed(found)
}

// reopenWanted does the same for all that a farm may still ship. Its last connection may have ended
// between the storing of a piece and reopenStored, and it won't send a span again that is filled.
func (s *session) reopenWanted(have []records.Have) error {
	found := disputes{}
	for _, h := range have {
		if err := s.findDisputes(found, h.Group, h.Spans[0].Hull(h.Spans[len(h.Spans)-1])); err != nil {
			return err
		}
	}
	return s.reopenDisputed(found)
}

func (s *session) findDisputes(found disputes, g sample.Group, span sample.Span) error {
	heads, err := s.archive.Heads(s.farm, g, span)
	if err != nil || !overlap(heads) {
		return err
	}
	pieces := make([]records.Piece, len(heads))
	for i := range heads {
		if pieces[i], err = index.MarkedPiece(&heads[i]); err != nil {
			return err
		}
		if disputed := assemble.Disputed(pieces[:i], &pieces[i]).Clip(span); len(disputed) > 0 {
			for _, span := range disputed {
				found[g] = found[g].Add(sample.Span{From: span.From - besideWindow, To: span.To + besideWindow})
			}
		}
	}
	return nil
}

func overlap(heads []archive.Head) bool {
	var covered sample.Spans
	for i := range heads {
		if covered.Meets(heads[i].Span) {
			return true
		}
		covered = covered.Add(heads[i].Span)
	}
	return false
}

func (s *session) reopenAlerts(found disputes) error {
	var hull sample.Span
	for _, spans := range found {
		hull = hull.Hull(spans[0]).Hull(spans[len(spans)-1])
	}
	// An alert that is still collecting may have its record on the way, made without the pieces.
	alerts, err := s.Alerts(s.ctx, model.Query{Since: hull.From - plan.After, Until: hull.To + nearby})
	if err != nil {
		return err
	}
	byHand, err := s.Alerts(s.ctx, model.Query{ByHand: true, Since: hull.From - records.LongestByHand, Until: hull.To + nearby})
	if err != nil {
		return err
	}
	alerts = slices.DeleteFunc(append(alerts, byHand...), func(a model.Alert) bool { return a.Snapshot == "" || !s.needsAny(&a.Alert, found) })
	return updateAll(s.ctx, s.HQ, alerts, s.reopen)
}

func (s *session) needsAny(a *records.Alert, spans disputes) bool {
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

func (s *session) reopen(b *archive.Batch, alerts iter.Seq2[int, model.Alert]) error {
	for _, alert := range alerts {
		before, err := index.GetRow(s.archive, alert.ID())
		if err != nil {
			return err
		}
		if before.Value != nil {
			after := *before.Value
			after.Open, after.Reopened = true, after.Reopened+1
			index.PutRow(b, before, &after)
		}
	}
	return nil
}
