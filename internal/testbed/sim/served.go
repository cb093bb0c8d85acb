package sim

import (
	"context"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/sample"
)

// servedOutlet is that of a turbine which the edges read. Package controller answers them, so it only keeps the log.
type servedOutlet struct {
	gateway *gateway
	made    atomic.Int64
}

func (o *servedOutlet) send(span sample.Span) error {
	o.gateway.samples.Add(int64(o.gateway.SamplesIn(span)))
	o.made.Store(int64(span.To))
	return nil
}

// status counts a sample as taken after a second, since those protocols have no acknowledgement.
func (o *servedOutlet) status() (s status) {
	if made := sample.Time(o.made.Load()); made-sample.Second > o.gateway.all.Start {
		s.delivered, s.acknowledged = made.UTC(), (made - sample.Second).UTC()
	}
	return s
}

func (*servedOutlet) close(context.Context) {}

// SamplesIn counts those that the turbine makes in a span.
func (t *Turbine) SamplesIn(span sample.Span) (count int) {
	for _, kind := range t.Kinds() {
		for run := range t.Layout(kind, span) {
			count += run.Count * run.Sensors
		}
	}
	return count
}
