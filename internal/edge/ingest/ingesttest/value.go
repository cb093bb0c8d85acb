package ingesttest

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Value describes a report-on-change kind's first sensor on turbine 1, at the last whole second up to a time.
// That is "?" if it is unknown, and else its value, with each reason for which it is unsure.
func (l *Log) Value(kind sample.KindID, t sample.Time) string {
	stretch, text := l.Read(1, kind, wholeSecond(t)), "?"
	for r := range sample.Runs(stretch.Runs) {
		if r.First == 0 {
			text = fmt.Sprint(r.Value(0, 0))
		}
	}
	for _, c := range stretch.Caveats {
		if c.Unsure != "" && c.Has(0) {
			text += " " + string(c.Unsure)
		}
	}
	return text
}

// IsHeard reports whether a test of silence hears the kind at that second.
func (l *Log) IsHeard(kind sample.KindID, t sample.Time) bool {
	stretch := series.Read(l.Entries(1), l.shape(1, kind), wholeSecond(t), true)
	return len(stretch.Hearings()) > 0
}

func wholeSecond(t sample.Time) sample.Span {
	t -= t % sample.Second
	return sample.Span{From: t - 1, To: t}
}
