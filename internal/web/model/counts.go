package model

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// alertCounts follows a Feed. Every machine of a group counts the same alerts.
type alertCounts struct {
	raised, saved   *prometheus.CounterVec
	detect, picture prometheus.Histogram
}

func newAlertCounts() *alertCounts {
	counter := func(name, help, label string, values ...string) *prometheus.CounterVec {
		vec := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "windsnap_" + name, Help: help}, []string{label})
		for _, value := range values {
			vec.WithLabelValues(value) // A series that starts at 1 shows no increase.
		}
		return vec
	}
	histogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "windsnap_" + name, Help: help, Buckets: []float64{0.1, 0.25, 0.5, 1, 2, 5, 10, 30, 60, 120, 270, 600, 3600},
		})
	}
	return &alertCounts{
		raised: counter("alerts_raised_total", "Alerts that this machine has learnt of.", "severity",
			plan.Warn.String(), plan.Alert.String(), plan.Critical.String()),
		saved:   counter("alerts_saved_total", "Alerts whose snapshot has reached a state.", "state", string(records.Partial), string(records.Complete)),
		detect:  histogram("time_to_alert_seconds", "From the triggering sample until its detector fired."),
		picture: histogram("time_to_picture_seconds", "From the end of an alert's window until its snapshot was complete."),
	}
}

func (a *alertCounts) count(before, after *Alert) {
	if before == nil {
		a.raised.WithLabelValues(after.Severity.String()).Inc()
	}
	if before == nil && !after.OnTrends {
		a.detect.Observe(max(0, after.Raised-after.Time).Seconds())
	}
	if HasRecord(after) && (before == nil || before.State != after.State) {
		a.saved.WithLabelValues(string(after.State)).Inc()
		if after.State == records.Complete && !after.OnTrends {
			a.picture.Observe(max(0, after.Saved-after.Time-plan.After).Seconds())
		}
	}
}

// Measure reports how many alerts the feed has seen, and how soon.
func (f *Feed) Measure(out Meter) {
	a := f.counts
	for _, c := range []prometheus.Collector{a.raised, a.saved, a.detect, a.picture} {
		c.Collect(out)
	}
}
