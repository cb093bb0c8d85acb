package alerts

import (
	"cmp"
	"errors"
	"fmt"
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
		if l.Reason != records.OfOddest {
			out.Linked = append(out.Linked, linkOf(out.Farm, l))
		}
	}
	slices.SortStableFunc(out.Linked, func(a, b api.Link) int { return cmp.Compare(a.Time, b.Time) })
}

func linkOf(farm int, l records.Link) api.Link {
	link := api.Link{Reason: string(l.Reason), Time: api.Time(l.Time)}
	if l.To != 0 {
		link.ID, link.Snapshot = l.To.String(), records.LinkedSnapshot(farm, l.To)
	} else if l.Looked == nil || l.Looked.Odd > 0 {
		link.LeftOut = api.OverBudget
	}
	return link
}

func lookOf(farm int, l *records.Link) *api.Look {
	if l == nil {
		return nil
	}
	look := &api.Look{Link: linkOf(farm, *l), Words: "The farm did not look at the turbine's other sensors, since it had used up its budget for the day."}
	if l.Crowded {
		look.LeftOut, look.Words = api.TooMany, "The farm did not look at the turbine's other sensors, since it had just done that for many other alerts."
	}
	if l.Looked == nil {
		return look
	}
	look.Judged, look.Odd, look.Unjudged = l.Looked.Judged, l.Looked.Odd, l.Looked.Unjudged
	switch others := api.Count(look.Judged, "other sensor"); {
	case look.Judged+look.Unjudged == 0:
		look.Words = "The rule saves all of the turbine's sensors."
	case look.Odd == 0:
		look.Words = fmt.Sprintf("The farm looked at %s of the turbine, and nothing stood out.", others)
	case look.LeftOut != "":
		look.Words = fmt.Sprintf("The farm looked at %s of the turbine, and %d stood out. It saved none, since it had used up its budget for the day.", others, look.Odd)
	default:
		look.Words = fmt.Sprintf("The farm looked at %s of the turbine, and %d stood out. It saved the oddest.", others, look.Odd)
	}
	if look.Unjudged > 0 {
		look.Words += fmt.Sprintf(" %s had too few good samples to tell.", api.Count(look.Unjudged, "sensor"))
	}
	return look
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
	if !curve.Span.Empty() {
		out.Span, out.StepSeconds = new(serve.SpanOf(curve.Span)), curve.Step.Seconds()
	}
	for _, p := range curve.Points {
		out.Points = append(out.Points, api.CoursePoint{Time: api.Time(p.At), Low: api.Float(p.Low), High: api.Float(p.High)})
	}
	if rule, _ := s.Backend.RuleOf(&a.Alert); rule != nil && len(out.Points) > 0 {
		out.HoldsSeconds, out.Limits = plan.StaleAfter(rule.Plan.Read).Seconds(), limitsOf(rule.Plan.Tests, a.Severity)
	}
	links := slices.Clone(out.Alert.Linked)
	if out.Oddest = lookOf(a.Farm, a.Course.Link(records.OfOddest)); out.Oddest != nil {
		links = append(links, out.Oddest.Link)
	}
	for _, link := range links {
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
