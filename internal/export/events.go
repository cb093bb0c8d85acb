package export

import (
	"io"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// EventsFile has the turbines' event log. In an export, it is as the machine had it then, and no part of the saved record.
const EventsFile = "events.csv"

// Window is the span of the alert or snapshot.
func (j *Job) Window() sample.Span { return spanOf((&Manifest{Manifest: j.Status}).contents().Window) }

// WriteEvents writes pages of the event log as CSV.
func WriteEvents(w io.Writer, o Options, pages ...api.EventLog) error {
	l := newLines(w, o)
	l.text("time", "after", "farm", "turbine", "sensor", "type", "value", "word", "was", "was_word", "text")
	l.end()
	for i := range pages {
		writeEventPage(l, &pages[i])
	}
	return l.err
}

// writeEventPage has the newest first. A gap has its place by its end, and a line for each turbine. A last line says if there is more.
func writeEventPage(l *lines, page *api.EventLog) {
	writeGap := func(g *api.EventGap) {
		turbines := g.Turbines
		if turbines == nil {
			turbines = []int{0}
		}
		for _, turbine := range turbines {
			l.time(g.Through, g.After)
			l.id(g.Farm, turbine)
			l.text(strings.Join(g.Sensors, ", "), g.Reason, "", "", "", "", g.Text)
			l.end()
		}
	}
	gaps := page.Gaps
	for i := range page.Events {
		for ; len(gaps) > 0 && gaps[0].Through > page.Events[i].Time; gaps = gaps[1:] {
			writeGap(&gaps[0])
		}
		writeEvent(l, &page.Events[i])
	}
	for i := range gaps {
		writeGap(&gaps[i])
	}
	if page.MoreGaps {
		writeGap(&api.EventGap{Span: api.Span{Through: page.Gaps[len(page.Gaps)-1].Through}, Reason: "more", Text: "There are more gaps up to this time than fit. Search a shorter time, or fewer turbines."})
	}
	if page.Next != "" {
		writeGap(&api.EventGap{Span: api.Span{Through: page.Since}, Reason: "more", Text: "There are more events up to this time than fit. Search with it as until."})
	}
}

func writeEvent(l *lines, e *api.TurbineEvent) {
	l.time(e.Time, e.After)
	l.id(e.Farm, e.Turbine)
	l.text(e.Sensor, map[bool]string{false: "change", true: "first"}[e.Was == nil])
	l.number(float64(e.Value), true)
	if l.text(e.Word); e.Was == nil {
		l.empty()
	} else {
		l.number(float64(*e.Was), true)
	}
	l.text(e.WasWord, e.Text)
	l.end()
}
