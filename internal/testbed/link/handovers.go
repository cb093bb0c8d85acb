package link

import (
	"errors"
	"math/rand/v2"
	"time"
)

// Handovers are a link's regular moves from one satellite to the next.
type Handovers struct {
	// One begins Every so often, counted both ways from Epoch. It loses all that is sent For that long.
	Every time.Duration `json:"every_ns"`
	For   time.Duration `json:"for_ns"`
	Epoch int64         `json:"epoch_unix_ns"`
	// TopBits and TopRoundTrip, if set, have each handover draw a new rate and round trip,
	// evenly from the link's own up to these.
	TopBits      float64       `json:"top_bits"`
	TopRoundTrip time.Duration `json:"top_round_trip_ns"`
}

// LowOrbit returns the conditions that windsnap is measured under on satellites in low orbit.
func LowOrbit() Conditions {
	return Conditions{
		Bits: 5e6, RoundTrip: 40 * time.Millisecond, QueueBytes: 250_000, Loss: 0.01, Jitter: 15 * time.Millisecond,
		Handovers: Handovers{Every: 15 * time.Second, For: 100 * time.Millisecond, TopBits: 25e6},
	}
}

func (c Conditions) checkHandovers() error {
	switch h := c.Handovers; {
	case h == Handovers{Epoch: h.Epoch}:
		return nil
	case !within(h.Every.Seconds(), 0.1, 86400) || h.For < 0 || h.For >= h.Every:
		return errors.New("handovers must be from 0.1 s to a day apart, and each must end before the next")
	case h.TopBits != 0 && !within(h.TopBits, c.Bits, 1e10):
		return errors.New("the top rate must be from the link's rate to 10 Gbps")
	case h.TopRoundTrip != 0 && !within(h.TopRoundTrip.Seconds(), c.RoundTrip.Seconds(), 10):
		return errors.New("the top round trip must be from the link's round trip to 10 s")
	}
	return nil
}

// line is what a link is like at one instant.
type line struct {
	bits        float64
	roundTrip   time.Duration
	handingOver bool
	lasts       time.Duration // The rate and the round trip hold for at least this much longer.
}

func (c Conditions) at(seed uint64, t time.Time) line {
	l, h := line{bits: c.Bits, roundTrip: c.RoundTrip, lasts: time.Hour}, c.Handovers
	if h.Every == 0 {
		return l
	}
	sinceEpoch := time.Duration(t.UnixNano() - h.Epoch)
	sinceHandover := (sinceEpoch%h.Every + h.Every) % h.Every
	dice := rand.New(rand.NewPCG(seed, uint64(sinceEpoch-sinceHandover)))
	l.bits += dice.Float64() * max(0, h.TopBits-c.Bits)
	l.roundTrip += time.Duration(dice.Float64() * float64(max(0, h.TopRoundTrip-c.RoundTrip)))
	l.handingOver, l.lasts = sinceHandover < h.For, h.Every-sinceHandover
	return l
}

// Capacity returns how many bits the line of a link with that seed can send each way between two times.
func (c Conditions) Capacity(seed uint64, from, to time.Time) (bits float64) {
	for from.Before(to) {
		l := c.at(seed, from)
		step := min(l.lasts, to.Sub(from))
		bits, from = bits+l.bits*step.Seconds(), from.Add(step)
	}
	return bits
}
