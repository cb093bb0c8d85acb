package ingesttest

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
)

type slowSink struct {
	field.Sink
	takes time.Duration
}

func (s slowSink) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	return s.Sink.Add(ctx, gateway, e, func() { time.AfterFunc(s.takes, kept) })
}

// Slowly returns a protocol's server on a farm that has a gate, and takes some time to keep each entry.
func Slowly(takes time.Duration, serve FieldServer) FieldServer {
	return func(ctx context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
		in.Sink, in.Gate = slowSink{in.Sink, takes}, ingest.NewGate(2, func(context.Context) {})
		go in.Gate.Run(ctx)
		serve(ctx, l, config, in)
	}
}
