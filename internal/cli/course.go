package cli

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func alertsCourse() *cobra.Command {
	return Command("course (ALERT | latest)", "Show an alert's linked snapshots, and a slow fault from its onset to its end", cobra.ExactArgs(1), func(s *Session) error {
		alert, snapshot, err := s.target(false)
		if err != nil {
			return err
		} else if snapshot != "" {
			return errors.New(`a course is one alert's, so give an alert's id: "windsnap alerts list --snapshot ID" lists a snapshot's`)
		}
		course, err := s.Course(s.Ctx, alert)
		return s.show(course, err, func() {
			a := &course.Alert
			s.field("Alert", "%s at %s, %s: %s; %s", a.ID, exactly(a.Time), a.Place(), a.NamedReading(), status(a))
			s.course(a, course.Snapshots)
			s.oddest(&course)
			if course.Span == nil {
				s.say("\nIt has no onset or end of its own. A farm follows a fault that began over 30 s before its alert or outlasts it by 30 s, from then on, unless the rule is on trends.")
			}
			if len(course.Points) == 0 {
				return
			}
			s.say("\nThe tested value, in steps of %g s:", course.StepSeconds)
			columns(s, course.Points, "", "TIME|LOWEST|HIGHEST", func(p *api.CoursePoint) []any {
				return []any{when(p.Time), a.ReadingOf(p.Low), a.ReadingOf(p.High)}
			})
		})
	})
}

// course is the part of a status that tells of a slow fault. It gives the states of some linked snapshots.
func (s *Session) course(a *api.Alert, linked []api.Alert) {
	if a.Onset != 0 && a.Onset != a.Time {
		s.field("Onset", "%s, which is %s before the alert", exactly(a.Onset), between(a.Onset, a.Time))
	}
	if a.Worst != nil {
		s.field("Worst", "%s at %s", a.ReadingOf(a.Worst.Value), exactly(a.Worst.Time))
	}
	if a.Latest != nil {
		s.field("Latest", "%s at %s", a.ReadingOf(a.Latest.Value), exactly(a.Latest.Time))
	}
	for _, span := range a.Unread {
		s.field("Unread", "the farm lacks the rule's input from %s to %s", when(span.After), when(span.Through))
	}
	for _, link := range a.Linked {
		words := link.Words()
		if i := slices.IndexFunc(linked, func(record api.Alert) bool { return record.ID == link.ID }); i >= 0 {
			words += ", " + linked[i].State
		}
		s.field("Linked", "%s at %s: %s", link.Reason, when(link.Time), words)
	}
}

func (s *Session) oddest(course *api.Course) {
	look := course.Oddest
	if look == nil {
		return
	}
	s.field("Others", "%s", look.Words)
	if i := slices.IndexFunc(course.Snapshots, func(record api.Alert) bool { return record.ID == look.ID }); i >= 0 {
		s.field("Linked", "%s at %s: %s, %s", look.Reason, when(look.Time), look.Snapshot, course.Snapshots[i].State)
	}
}

func budgetCommand() *cobra.Command {
	return Command("budget [MB]", "Show or set how much each farm may send of linked snapshots in a day", cobra.MaximumNArgs(1), func(s *Session) error {
		b, err := s.Budget(s.Ctx)
		if err == nil && len(s.Args) > 0 {
			if b.DailyMB, err = strconv.ParseInt(strings.TrimSpace(strings.TrimSuffix(strings.ToUpper(s.Args[0]), "MB")), 10, 64); err != nil {
				return errors.New("the budget is a whole number of megabytes, such as 200, or 0 for no linked snapshots")
			}
			b, err = s.SetBudget(s.Ctx, b)
		}
		return s.show(b, err, func() {
			s.say("Each farm may send %d MB of linked snapshots in a day of UTC. Alerts list what that leaves out.", b.DailyMB)
		})
	})
}
