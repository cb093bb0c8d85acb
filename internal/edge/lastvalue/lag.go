package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A connection begins and ends by the edges' clocks, which put connections in order. Its samples go by their source's, which may be a little off.
// So the time between two connections is moved by their lags, to where the samples of that time would lie.

// MostLag bounds an Affirm's, either way. It allows for the way of a message.
const MostLag = records.OnTime + 250*sample.Millisecond

// LagAt returns that of the last connection to have vouched by a time.
func (s *Sensor) LagAt(t sample.Time) sample.Time {
	if affirm := s.lastAffirm(t); affirm != nil {
		return affirm.Lag
	}
	return 0
}

// startOf returns the farm time from which a Doubt or Lost holds.
func (s *Sensor) startOf(doubt *Notice) sample.Time {
	if affirm := s.lastAffirm(doubt.Time); affirm != nil && doubt.Kind == Doubt && doubt.Gateway == affirm.Gateway {
		return doubt.Time - affirm.Lag
	}
	return doubt.Time
}

// between returns the farm times from a Doubt or Lost to the notice that ends it.
func (s *Sensor) between(doubt, end *Notice) sample.Span {
	span := sample.Span{From: s.startOf(doubt), To: end.Time - end.Lag}
	for _, n := range s.notices.through(end.Time).after(span.To - 1) {
		if n.Kind == Lost { // That is dated as samples are.
			span.To = end.Time
		}
	}
	if span.Empty() { // The clock has gone back in between, so that time may lie at either place.
		away := end.Time - doubt.Time
		return sample.Span{From: span.To - away, To: span.From + away}
	}
	return span
}

// IsNewlyVouched reports whether a connection vouched in the second up to a farm time, with a message from before some arrival.
func (s *Sensor) IsNewlyVouched(t, before sample.Time) bool {
	lately := sample.Span{From: t - sample.Second, To: t}
	return slices.ContainsFunc(s.notices.through(t+MostLag).after(lately.From-MostLag), func(n Notice) bool {
		return n.Kind == Affirm && lately.Has(n.Time-n.Lag) && n.Arrived < before
	})
}
