package alerts

import (
	"cmp"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// addCourse gives an alert what lists show of its course, which may be nil.
func addCourse(out *api.Alert, course *records.Course) {
	if course == nil {
		return
	}
	curve := &course.Curve
	out.Onset, out.Worst, out.Latest = api.Time(curve.Onset), testedValueOf(curve.Worst), testedValueOf(curve.Latest)
	for _, span := range curve.Unread {
		out.Unread = append(out.Unread, serve.SpanOf(span))
	}
	for _, l := range course.Links {
		link := api.Link{Reason: string(l.Reason), Time: api.Time(l.Time), LeftOut: api.OverBudget}
		if l.To != 0 {
			link.ID, link.Snapshot, link.LeftOut = l.To.String(), records.LinkedSnapshot(out.Farm, l.To), ""
		}
		out.Linked = append(out.Linked, link)
	}
	slices.SortStableFunc(out.Linked, func(a, b api.Link) int { return cmp.Compare(a.Time, b.Time) })
}

func testedValueOf(v records.TestedValue) *api.TestedValue {
	if v.Time == 0 {
		return nil
	}
	return &api.TestedValue{Time: api.Time(v.Time), Value: api.Float(v.Value)}
}

// ShowCourse answers with an api.Course.
func (s *Server) ShowCourse(c *serve.Call) (any, error) {
	a, err := s.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return nil, err
	}
	return s.CourseOf(c, &a)
}

// CourseOf returns an alert's.
func (s *Server) CourseOf(c *serve.Call, a *model.Alert) (api.Course, error) {
	out := api.Course{Alert: s.AlertOf(a), Points: []api.CoursePoint{}, Snapshots: []api.Alert{}}
	if a.Course == nil {
		return out, nil
	}
	curve := &a.Course.Curve
	out.Span, out.StepSeconds = new(serve.SpanOf(curve.Span)), curve.Step.Seconds()
	for _, p := range curve.Points {
		out.Points = append(out.Points, api.CoursePoint{Time: api.Time(p.At), Low: api.Float(p.Low), High: api.Float(p.High)})
	}
	if rule, _ := s.Backend.RuleOf(&a.Alert); rule != nil && len(out.Points) > 0 {
		out.HoldsSeconds, out.Limits = plan.StaleAfter(rule.Plan.Read).Seconds(), limitsOf(rule.Plan.Tests, a.Severity)
	}
	for _, link := range out.Alert.Linked {
		id, isTaken := parseAlertID(link.ID)
		if !isTaken {
			continue
		}
		switch linked, err := s.Backend.Alert(c.Context(), id); {
		case err == nil:
			out.Snapshots = append(out.Snapshots, s.AlertOf(&linked))
		case !errors.Is(err, model.ErrNotFound):
			return out, err
		}
	}
	return out, nil
}

func limitsOf(tests []plan.Test, severity plan.Severity) (limits []api.Float) {
	for _, test := range tests {
		if test.Severity == severity && test.HasLimit() && test.Check != plan.Above {
			limits = append(limits, api.Float(test.Low))
		}
		if test.Severity == severity && test.HasLimit() && test.Check != plan.Below {
			limits = append(limits, api.Float(test.High))
		}
	}
	return limits
}
