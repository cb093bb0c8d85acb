package edge

import (
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// intake counts what gateways have given this edge, on every protocol. The field protocols count their samples themselves.
type intake struct{ batches, samples, bytes atomic.Int64 }

func (in *intake) count(e *log.Entry) {
	samples := 0
	if e.Form == log.Batch {
		for r := range sample.Runs(e.Data) {
			samples += r.Count * r.Sensors
		}
	}
	in.batches.Add(1)
	in.samples.Add(int64(samples))
	in.bytes.Add(int64(len(e.Data)))
}

// Measure implements model.Metered.
func (b backend) Measure(m model.Meter) {
	m.Gauge("ingest_sources", "Batch gateways that are connected to this edge.", float64(b.counters.Sources.Load()))
	m.Counter("ingest_batches_total", "Batches that this edge has taken.", float64(b.intake.batches.Load()))
	m.Counter("ingest_samples_total", "Samples that this edge has taken, resends included.", float64(b.intake.samples.Load()+b.counters.FieldSamples.Load()))
	m.Counter("ingest_bytes_total", "The size of those samples.", float64(b.intake.bytes.Load()))
	live, sent := b.prefixes.Usage()
	m.Gauge("prefix_stages", "Leading steps of rules across turbines that this edge calculates, one for each turbine.", float64(live))
	m.Counter("prefix_sent_bytes_total", "The size of their outputs that went to other edges.", float64(sent))
	for i, usage := range b.sched.Usage() {
		class := sched.Class(i).String()
		m.Counter("work_seconds_total", "How long each class of work has had turns on a processor.", usage.Worked.Seconds(), "class", class)
		m.Counter("work_waited_seconds_total", "How long it has waited for those.", usage.Waited.Seconds(), "class", class)
		m.Gauge("work_waiting", "Its pieces that are waiting for one.", float64(usage.Waiting), "class", class)
	}
	for counter, n := range b.counters.Read() {
		m.Counter("ingest_refused_total", "What this edge has refused from gateways.", float64(n), "protocol", counter.Protocol, "reason", counter.Reason)
	}
}
