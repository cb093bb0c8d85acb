package model

import (
	"github.com/prometheus/client_golang/prometheus"
)

// Meter reports figures of one scrape. Labels are names and values in turn.
type Meter chan<- prometheus.Metric

// Gauge reports a value that may fall.
func (m Meter) Gauge(name, help string, value float64, labels ...string) {
	m.report(prometheus.GaugeValue, name, help, value, labels)
}

// Counter reports a count since the process started.
func (m Meter) Counter(name, help string, value float64, labels ...string) {
	m.report(prometheus.CounterValue, name, help, value, labels)
}

func (m Meter) report(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	desc := prometheus.NewDesc("windsnap_"+name, help, nil, labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	m <- metric
}

// Metered is implemented by a Backend that has figures besides those of its Fleet.
type Metered interface{ Measure(Meter) }
