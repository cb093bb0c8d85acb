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
	// ZeroIsGood is for the quality 0, from inherited credentials whose gateway's dialect is undeclared.
	ZeroIsGood Guess = 1 + iota
	// AliasHolds is for a Sparkplug alias, after a gap that may hide a birth, from such credentials.
	AliasHolds
	// IsNew is for a retained value with no time that a bridge opens with, while its gateway's record says nothing of those.
	IsNew
)

var guessReasons = [...]records.Reason{ZeroIsGood: records.QualityUnknown, AliasHolds: records.AliasUnconfirmed, IsNew: records.MayBeReplay}

func (guess Guess) caveat(first, count int, span sample.Span) records.Caveat {
	return records.Caveat{First: first, Count: count, Span: span, Unsure: guessReasons[guess]}
}

// refutation says that the ZeroIsGood samples are bad which a gateway sent since some time. Stored logs have those, as voids.
type refutation struct {
	gateway uint32
	since   sample.Time
	// If times is not empty, it says instead that a sensor's samples with those source times are bad. See Disown.
	sensor uint16
	times  sample.Span
}

func refutationOf(r *Reading) refutation {
	return refutation{r.Gateway, r.Offset, r.Sensor, r.disowned()}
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
		isRefuted := l.Guess == ZeroIsGood && l.Gateway == r.gateway && l.arrived >= r.since
		if !r.times.Empty() {
			isRefuted = l.Sensor == r.sensor && r.times.Has(l.Time)
		}
		if isRefuted {
			l.Guess, l.Quality = 0, sample.Bad
		}
	}
}
