package export

import (
	"fmt"
	"io"
	"strings"

	"github.com/windsnap/windsnap/api"
)

const courseFile = "course.csv"

func writeCourse(w io.Writer, o Options, course *api.Course) {
	l := newLines(w, o)
	l.text("time (UTC)", "lowest", "highest", "unit")
	l.end()
	for _, p := range course.Points {
		l.time(p.Time)
		l.number(float64(p.Low), true)
		l.number(float64(p.High), true)
		l.text(course.Alert.Unit)
		l.end()
	}
}

// courseRemarks tells of a fault that does not fit in its alert's window.
func courseRemarks(a *api.Alert) (lines []string) {
	if a.Onset != 0 && a.Onset != a.Time {
		lines = append(lines, fmt.Sprintf("The value began to meet the rule's test at %s.", a.Onset))
	}
	if a.Worst != nil {
		lines = append(lines, fmt.Sprintf("The worst value was %s, at %s.", a.ReadingOf(a.Worst.Value), a.Worst.Time))
	}
	if a.Latest != nil {
		lines = append(lines, fmt.Sprintf("The latest was %s, at %s. %s has the range of the values up to then, as the farm read them.", a.ReadingOf(a.Latest.Value), a.Latest.Time, courseFile))
	}
	for _, span := range a.Unread {
		lines = append(lines, fmt.Sprintf("The farm lacked the rule's input after %s and through %s.", span.After, span.Through))
	}
	for _, link := range a.Linked {
		lines = append(lines, fmt.Sprintf("The linked snapshot of the fault's %s, at %s: %s.", link.Reason, link.Time, link.Words()))
	}
	return lines
}

// course adds the cells of an AlertSheet that are about that.
func (l *lines) course(a *api.Alert) {
	l.time(a.Onset)
	for _, v := range []*api.TestedValue{a.Worst, a.Latest} {
		if v == nil {
			v = &api.TestedValue{}
			l.empty()
		} else {
			l.number(float64(v.Value), true)
		}
		l.time(v.Time)
	}
	var links []string
	for _, link := range a.Linked {
		links = append(links, link.Reason+": "+link.Words())
	}
	l.text(strings.Join(links, "\n"))
}
