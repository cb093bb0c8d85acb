package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Guess says that a sample's message had two meanings, of which the edge took the likelier. Rules use the sample, and all that comes of it is unsure.
type Guess uint8

// The guesses. They are stored.
const (
	// ZeroIsGood is for the quality 0, from a gateway that has not shown whether it speaks OPC UA or OPC Classic.
	ZeroIsGood Guess = 1 + iota
	// AliasHolds is for a Sparkplug alias, after a gap that may hide a birth.
	AliasHolds
	// IsNew is for a retained value with no time that a bridge opens with, if it undoes another.
	IsNew
)

var guessReasons = [...]records.Reason{ZeroIsGood: records.QualityUnknown, AliasHolds: records.AliasUnconfirmed, IsNew: records.MayBeReplay}

func (guess Guess) caveat(first, count int, span sample.Span) records.Caveat {
	return records.Caveat{First: first, Count: count, Span: span, Unsure: guessReasons[guess]}
}

// refutation is about the samples that a gateway sent since some time.
type refutation struct {
	gateway uint32
	since   sample.Time
}

// Refutation returns an entry which says that a gateway's ZeroIsGood samples of some kinds are bad, if they arrived in a span.
// It takes the earliest of their times.
func Refutation(turbine int, kinds sample.Kinds, onChange bool, gateway uint32, arrived sample.Span, from sample.Time) log.Entry {
	e := log.Entry{Turbine: turbine, Form: log.Field, Flags: log.Void, Arrived: arrived.To, Span: sample.Span{From: from, To: arrived.To + mostAhead}, Kinds: kinds}
	if onChange { // It must outlast every Carry that repeats them.
		e.Flags, e.Span.To = log.Void|log.Changes, arrived.To+2*mostAhead
	}
	body := AppendReadings(nil, []Reading{{Offset: arrived.From, Gateway: gateway, Mode: Refuted}})
	for kind := range kinds.All() {
		e.Data = log.AppendSection(e.Data, kind, body)
	}
	return e
}

// isRefutation reports whether a void is one. That empties nothing: what its span lacks, the logs may only have dropped.
func isRefutation(e *log.Entry, kind sample.KindID) bool {
	for r := range voidsOf(e, kind) {
		return r.Mode == Refuted
	}
	return false
}

// refute takes a sample.
func (g *group) refute(l *logged) {
	for _, r := range g.refutations {
		if l.Guess == ZeroIsGood && l.Gateway == r.gateway && l.arrived >= r.since {
			l.Guess, l.Quality = 0, sample.Bad
		}
	}
}
