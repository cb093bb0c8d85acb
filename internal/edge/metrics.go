package edge

import (
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
)

// intake counts what gateways have given this edge, on every protocol.
type intake struct{ sources, batches, samples, bytes atomic.Int64 }

type countedSession struct {
	ingest.Session
	intake *intake
	closed atomic.Bool
}

func (in *intake) count(session ingest.Session, position ingest.Position, err error) (ingest.Session, ingest.Position, error) {
	if err != nil {
		return nil, position, err
	}
	in.sources.Add(1)
	return &countedSession{Session: session, intake: in}, position, nil
}

func (s *countedSession) Append(b *ingest.Batch) error {
	var r sample.Run
	samples, bytes := 0, len(b.Runs)
	for rest := b.Runs; len(rest) > 0; {
		size, err := r.Parse(rest)
		if err != nil {
			return err
		}
		samples, rest = samples+r.Count*r.Sensors, rest[size:]
	}
	if err := s.Session.Append(b); err != nil {
		return err
	}
	s.intake.batches.Add(1)
	s.intake.samples.Add(int64(samples))
	s.intake.bytes.Add(int64(bytes))
	return nil
}

func (s *countedSession) Close() {
	if !s.closed.Swap(true) {
		s.intake.sources.Add(-1)
	}
	s.Session.Close()
}

// Measure implements web.Metered.
func (b backend) Measure(m web.Meter) {
	m.Gauge("ingest_sources", "Sources that are sending to this edge.", float64(b.intake.sources.Load()))
	m.Counter("ingest_batches_total", "Batches that this edge has taken.", float64(b.intake.batches.Load()))
	m.Counter("ingest_samples_total", "Samples that this edge has taken, resends included.", float64(b.intake.samples.Load()))
	m.Counter("ingest_bytes_total", "The size of those samples.", float64(b.intake.bytes.Load()))
	for counter, n := range b.counters.Read() {
		m.Counter("ingest_refused_total", "What this edge has refused from gateways.", float64(n), "protocol", counter.Protocol, "reason", counter.Reason)
	}
}
