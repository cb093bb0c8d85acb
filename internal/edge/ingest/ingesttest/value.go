package ingesttest

import (
	"fmt"
	"math"
	"strings"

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

// Marked describes the samples of a kind's first sensor on turbine 1: each value, with its quality unless that is good, and why it is unsure.
func (l *Log) Marked(kind sample.KindID) string {
	var all []string
	for _, p := range l.Points(1, kind, 0) {
		if p.Quality&sample.Restated != 0 {
			continue
		}
		text := fmt.Sprint(p.Value)
		if p.Quality != 0 {
			text += " not good"
		}
		for _, c := range l.Read(1, kind, sample.Span{From: p.Time - 1, To: p.Time}).Caveats {
			if c.Unsure != "" && c.Has(0) {
				text += " " + string(c.Unsure)
			}
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

// Changes describes the samples of a kind's first sensor on turbine 1 for a while, as seconds=value, with ! unless it is good.
// A time in which it is unsure follows, with the reason.
func (l *Log) Changes(kind sample.KindID, since, length sample.Time) string {
	stretch := l.Read(1, kind, sample.Span{From: since - 1, To: since + length})
	seconds := func(t sample.Time) string { return fmt.Sprint(math.Round((t-since).Seconds()*10) / 10) }
	var all []string
	for r := range sample.Runs(stretch.Runs) {
		for _, p := range r.AppendPoints(nil, 0) {
			if text := fmt.Sprint(seconds(p.Time), "=", p.Value); p.Quality == 0 {
				all = append(all, text)
			} else if p.Quality&sample.Restated == 0 {
				all = append(all, text+"!")
			}
		}
	}
	for _, c := range stretch.Caveats {
		if c.Unsure != "" && c.Has(0) {
			all = append(all, fmt.Sprintf("%s(%s-%s)", c.Unsure, seconds(c.Span.From), seconds(c.Span.To)))
		}
	}
	return strings.Join(all, " ")
}
