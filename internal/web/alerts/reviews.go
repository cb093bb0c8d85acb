package alerts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func reviewOf(r model.Review) *api.Review {
	if r == (model.Review{}) {
		return nil
	}
	out := &api.Review{Verdict: r.Verdict, Note: r.Note, Hold: r.Hold, By: r.By, At: api.Time(r.At)}
	if r.Verdict != "" {
		out.VerdictBy = cmp.Or(r.VerdictBy, r.By)
	}
	if r.Note != "" {
		out.NoteBy = cmp.Or(r.NoteBy, r.By)
	}
	return out
}

func sameJudgement(a, b model.Review) bool {
	return a.Verdict == b.Verdict && a.Note == b.Note && a.Hold == b.Hold
}

// SharedReview returns the review that all the alerts agree on, or nil.
func SharedReview(alerts []model.Alert) *api.Review {
	first := alerts[0].Review
	if slices.ContainsFunc(alerts, func(a model.Alert) bool { return !sameJudgement(a.Review, first) }) {
		return nil
	}
	return reviewOf(first)
}

func (s *Server) ReviewAlerts(c *serve.Call) (any, error) {
	var req api.AlertsReview
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if len(req.Alerts) == 0 {
		return nil, serve.BadRequest("say which alerts")
	}
	alerts, err := s.findAlerts(c, req.Alerts)
	if err != nil {
		return nil, err
	}
	what := "alert " + alerts[0].ID().String()
	if len(alerts) > 1 {
		what += fmt.Sprintf(" and %d more", len(alerts)-1)
	}
	return api.Done{Count: len(alerts)}, s.review(c, what, alerts, &req.ReviewRequest)
}

// ReviewSnapshot reviews each of a snapshot's alerts, and answers with the first one's review.
func (s *Server) ReviewSnapshot(c *serve.Call) (any, error) {
	var req api.ReviewRequest
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	id := c.PathValue("snapshot")
	alerts, err := s.membersInTurn(c, id)
	if err != nil {
		return nil, err
	}
	if err := s.review(c, "snapshot "+id, alerts, &req); err != nil {
		return nil, err
	}
	first, err := s.Backend.Alert(c.Context(), alerts[0].ID())
	return reviewOf(first.Review), err
}

func (s *Server) review(c *serve.Call, what string, alerts []model.Alert, req *api.ReviewRequest) error {
	changes, err := checkReview(req)
	if err != nil {
		return err
	}
	now := sample.Now()
	change := func(old model.Review) (model.Review, error) { return revised(old, req, c.Who.Name, now) }
	ids := make([]records.AlertID, len(alerts))
	// A flood is stored in parts, so what can be refused is refused before the first.
	for i := range alerts {
		if _, err := change(alerts[i].Review); err != nil {
			return err
		}
		ids[i] = alerts[i].ID()
	}
	if err := s.HQ.Review(c.Context(), ids, change); err != nil {
		return err
	}
	s.Audit(c, "reviewed %s: %s", what, strings.Join(changes, ", "))
	return nil
}

// checkReview tidies a request, and says in words what it changes.
func checkReview(req *api.ReviewRequest) (changes []string, err error) {
	if req.Verdict != nil {
		*req.Verdict = strings.ToLower(strings.TrimSpace(*req.Verdict))
		if *req.Verdict != "" && !slices.Contains(api.Verdicts(), *req.Verdict) {
			return nil, serve.BadRequest("a verdict is one of: %s", strings.Join(api.Verdicts(), ", "))
		}
		changes = append(changes, fmt.Sprintf("verdict %q", *req.Verdict))
	}
	if req.Note != nil {
		if err := serve.Short("note", *req.Note, maxNote); err != nil {
			return nil, err
		}
		changes = append(changes, fmt.Sprintf("note %q", *req.Note))
	}
	if req.Hold != nil {
		changes = append(changes, fmt.Sprintf("hold %t", *req.Hold))
	}
	if changes == nil {
		return nil, serve.BadRequest("give a verdict, a note or hold")
	}
	return changes, nil
}

// revised applies a request to a review, unless it would overwrite one that the person has not seen.
func revised(old model.Review, req *api.ReviewRequest, by string, now sample.Time) (model.Review, error) {
	r := model.Review{
		Verdict: *cmp.Or(req.Verdict, &old.Verdict), Note: *cmp.Or(req.Note, &old.Note), Hold: *cmp.Or(req.Hold, &old.Hold),
		By: by, At: max(now, old.At+1),
	}
	if r.Verdict == old.Verdict && r.Verdict != "" {
		r.VerdictBy = cmp.Or(old.VerdictBy, old.By)
	}
	if r.Note == old.Note && r.Note != "" {
		r.NoteBy = cmp.Or(old.NoteBy, old.By)
	}
	switch {
	case old.At != 0 && sameJudgement(r, old):
		return old, nil
	case req.Check && old.At > sample.Time(req.Seen):
		return old, serve.Conflict("%s has saved a review meanwhile: look at that first", old.By)
	}
	return r, nil
}
