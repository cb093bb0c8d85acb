package lastvalue

import (
	"math"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Origin is who sent something.
type Origin struct {
	Gateway uint32 // Zero stands for any.
	// Source, unless zero, is a device behind the gateway. For a will, and the notice that goes before one, it is the MQTT client.
	Source uint32
}

// Traits are what the edge that took a report saw of it.
type Traits uint8

// The traits. They are stored.
const (
	// Will is a value that the end of a connection gave.
	Will Traits = 1 << iota
	// Current is a report with an old time that is no resend: it is the value that held when it was sent.
	Current
	// Replayed is flagged by its source as history.
	Replayed
	// Subscribed comes from a subscription behind its gateway, which doesn't tell when that dies.
	Subscribed
	// Numbered is for an Affirm whose connection shows each message that it loses.
	Numbered
	// Overflowed follows changes that its source had no room for.
	Overflowed
	// Unguided has an old time, and no periodic samples that would show a step of its clock.
	Unguided
	// Dated says when its source gave it out.
	Dated
)

// ByMessage is for a change that is Dated by its message's own time. It has the bit of a trait that only notices have.
const ByMessage = Numbered

// Change is one sample of a report-on-change sensor.
type Change struct {
	Origin
	// Dated is its farm time. At is when it takes effect, which is a little later if others share that.
	Dated, At sample.Time
	Arrived   sample.Time
	Taker     uint64 // The process that took it.
	Value     float64
	Traits    Traits
}

func (c *Change) isWill() bool { return c.Traits&Will != 0 }

func sameValue(a, b float64) bool { return a == b || math.IsNaN(a) && math.IsNaN(b) }

// Verdict is how a value stands in the parts of a span in which it is not simply known.
type Verdict struct {
	Unknown sample.Spans
	// Doubted is the part of Unknown that a notice has caused, perhaps after the value had been served.
	Doubted sample.Spans
	// Unsure names no sensor. It lies outside Unknown.
	Unsure records.Caveats
	// Regained is the first instant after each time in which it was unknown, also if that lies just before the span.
	Regained []sample.Time
}

func (v *Verdict) addUnsure(span sample.Span, why records.Reason, since sample.Time) {
	if span.Empty() {
		return
	}
	for _, part := range v.Unknown.Holes(span) {
		v.Unsure = append(v.Unsure, records.Caveat{Span: part, Unsure: why, Since: since})
	}
}

// Judge takes a span in which a change is the sensor's last. Before it are those that share its time.
func (s *Sensor) Judge(c *Change, before []Change, held sample.Span, lives *Lives) Verdict {
	wider := held
	if held.From > c.At {
		wider.From--
	}
	v := s.judgeAlone(c, before, wider, lives)
	for twin, span := range s.twins(c, wider, lives) {
		if len(v.Unknown)+len(v.Unsure) > 0 {
			v.improve(s.judgeAlone(twin, before, span, lives), span)
		}
	}
	if len(v.Unknown)+len(v.Unsure) > 0 {
		for witness, whole := range s.witnesses(c, wider, lives) {
			for _, span := range s.lost(witness, whole, lives).Holes(whole) {
				v.improve(s.ofGateway(witness.Gateway).judgeAlone(witness, before, span, lives), span)
			}
		}
	}
	if len(v.Unknown) > 0 {
		for next, span := range lives.successors(c, wider) {
			as := Verdict{Unknown: lives.unseen(next.Change, span.Clip(since(next.began)), false).Union(s.doubted(next.Change, span, lives))}
			as.addUnsure(span, records.GatewayChanged, next.began)
			v.improve(as, span)
		}
	}
	for _, span := range v.Unknown {
		if held.Has(span.To + 1) {
			v.Regained = append(v.Regained, span.To+1)
		}
	}
	v.Doubted, v.Unknown = v.Doubted.Clip(held), v.Unknown.Clip(held)
	v.Unsure = within(v.Unsure, sample.Spans{held})
	return v
}

// judgeAlone goes by the change's own origin.
func (s *Sensor) judgeAlone(c *Change, before []Change, held sample.Span, lives *Lives) (v Verdict) {
	v.Doubted = s.doubted(c, held, lives)
	v.Unknown = lives.unseen(c, held, false).Union(v.Doubted)
	lives.judgeQuiet(&v, c, held)
	s.judgeUnsure(&v, c, before, held, lives)
	return v
}

// judgeUnsure adds all that does not depend on how far the last signs of life have come.
func (s *Sensor) judgeUnsure(v *Verdict, c *Change, before []Change, held sample.Span, lives *Lives) {
	s.judgePauses(v, c, held, lives)
	s.judgeBreaks(v, c, held, lives)
	s.judgeOrder(v, c, held, lives)
	judgeTie(v, c, before, held)
	if c.isWill() && s.isDisputed(c) {
		v.addUnsure(held, records.WillDisputed, c.Dated)
	}
}

// Unheard returns the parts of such a span that count as the sensor's silence.
// For that, a gateway is alive when the farm heard it, and not at the times of its samples.
func (s *Sensor) Unheard(c *Change, held sample.Span, lives *Lives) sample.Spans {
	unheard := s.unheardAlone(c, held, lives)
	for twin, span := range s.twins(c, held, lives) {
		if unheard.Meets(span) {
			unheard = unheard.Minus(s.unheardAlone(twin, span, lives).Holes(span))
		}
	}
	if len(unheard) > 0 {
		for witness, span := range s.witnesses(c, held, lives) {
			unheard = unheard.Minus(s.ofGateway(witness.Gateway).unheardAlone(witness, span, lives).Union(s.lost(witness, span, lives)).Holes(span))
		}
		for next, span := range lives.successors(c, held) {
			unheard = unheard.Minus(s.unheardAlone(next.Change, span, lives).Holes(span))
		}
	}
	return unheard
}

func (s *Sensor) unheardAlone(c *Change, held sample.Span, lives *Lives) sample.Spans {
	return lives.unseen(c, held, true).Union(s.doubted(c, held, lives)).Union(lives.quiet(c, held, true))
}

// IsPresumed reports whether a value rests on nothing that shows its source to be alive at some time.
func (s *Sensor) IsPresumed(c *Change, t sample.Time, lives *Lives) bool {
	return lives.watching(c, t, true) == nil && s.AffirmedAt(t) == 0
}
