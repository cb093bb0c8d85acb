package replay

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// Printer writes a replay's events and its summary, a line each.
type Printer struct {
	Out    io.Writer
	JSON   bool
	Source Description
	Rules  []lang.Result
}

type eventRecord struct {
	Event    string  `json:"event"`
	Rule     int     `json:"rule"` // From 1.
	Severity string  `json:"severity"`
	Time     string  `json:"time,omitempty"`
	Seconds  float64 `json:"seconds"` // The recording's own time or, if it has dates, since its first row.
	Row      int     `json:"row,omitempty"`
	Line     int     `json:"line,omitempty"`
	About    string  `json:"about"`
	Value    float64 `json:"value"`
	Unit     string  `json:"unit,omitempty"`
	Message  string  `json:"message,omitempty"`
}

type summaryRecord struct {
	Alerts     int            `json:"alerts"`
	Recordings int            `json:"recordings,omitempty"`
	Samples    int64          `json:"samples"`
	Seconds    float64        `json:"seconds"`
	Untested   map[int]string `json:"untested,omitempty"` // By rule, from 1.
}

// Event writes one event.
func (p *Printer) Event(e *Event) error {
	rule := p.Rules[e.Rule].Plan
	r := eventRecord{
		Event: e.Type.String(), Rule: e.Rule + 1, Severity: e.Severity.String(), Seconds: e.Time.Seconds(),
		Row: e.Row, Line: e.Line, About: p.about(e.Key), Value: e.Value, Unit: rule.Unit,
	}
	when := decimal(r.Seconds) + " s"
	if p.Source.Absolute {
		r.Time, r.Seconds = e.Time.UTC().Format(time.RFC3339Nano), (e.Time - p.Source.Start).Seconds()
		when = r.Time
	}
	what, says := "", ""
	switch e.Type {
	case stage.Raised:
		what, r.Message = r.Severity, rule.Message
		if says = strings.TrimSpace(fmt.Sprintf(" is %.7g %s", r.Value, r.Unit)); rule.SilentAt(e.Severity) {
			r.Unit, says = "s", fmt.Sprintf("has been silent for %s s", decimal(r.Value))
		}
	case stage.Cleared:
		what, says = "cleared", "is back to normal"
	case stage.Unchecked:
		what, says = "paused", `is no longer checked: its "only while" is false, or part of its group has no value`
	case stage.Checked:
		what, says = "resumed", "is checked again"
	}
	if rule.Records != nil {
		what, says, r.Event, r.Severity = "recorded", "meets the test", "recorded", ""
	}
	if p.JSON {
		return json.NewEncoder(p.Out).Encode(r)
	}
	if e.Row > 0 {
		when += fmt.Sprintf(", row %d (line %d)", e.Row, e.Line)
	}
	if len(p.Rules) > 1 {
		when += fmt.Sprintf(", rule %d", r.Rule)
	}
	if r.Message != "" {
		says += ": " + r.Message
	}
	_, err := fmt.Fprintf(p.Out, "%-8s  %s: %s %s\n", what, when, r.About, says)
	return err
}

func (p *Printer) about(key plan.Key) string {
	cat := p.Source.Catalog
	switch {
	case key.Feeder != 0:
		return fmt.Sprint("feeder ", key.Feeder)
	case key.Turbine == 0:
		return "the farm"
	}
	turbine, alone := fmt.Sprint("turbine ", key.Turbine), !p.Source.OfFleet
	if cat.IsStation(p.Source.Farm, key.Turbine) {
		turbine = cat.TurbineName(p.Source.Farm, key.Turbine)
	}
	switch {
	case key.Sensor == 0 && alone:
		return "the turbine"
	case key.Sensor == 0:
		return turbine
	case alone:
		return cat.Kinds[key.Kind].SensorName(key.Sensor - 1)
	}
	return turbine + " " + cat.Kinds[key.Kind].SensorName(key.Sensor-1)
}

// Summary writes the last lines.
func (p *Printer) Summary(s Summary) error {
	r := summaryRecord{s.Alerts, s.Recordings, s.Samples, s.Span.Len().Seconds(), map[int]string{}}
	text := ""
	for rule := range p.Rules {
		if why := s.Untested[rule]; why != "" {
			r.Untested[rule+1] = why
			text += fmt.Sprintf("Rule %d never had a value to test. At the end, %s.\n", rule+1, why)
		}
	}
	if p.JSON {
		return json.NewEncoder(p.Out).Encode(r)
	}
	alerts := fmt.Sprint(s.Alerts, " alerts")
	if s.Alerts == 1 {
		alerts = "1 alert"
	}
	if s.Recordings > 0 {
		alerts += " and " + api.Count(s.Recordings, "recording")
	}
	_, err := fmt.Fprintf(p.Out, "%s%s in %s (%d samples).\n", text, alerts, spell(s.Span.Len()), s.Samples)
	return err
}

func decimal(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

func spell(d sample.Time) string { return time.Duration(d).Round(time.Millisecond).String() }
