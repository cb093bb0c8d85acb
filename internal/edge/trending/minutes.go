package trending

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Accounts and sums go by the minute, so that a mishap costs only its own minutes a second reading.
const (
	minutesAPeriod         = int(trend.Step / sample.Minute)
	allMinutes     minutes = 1<<minutesAPeriod - 1
)

// minutes is a set of those of one period.
type minutes uint16

func (set minutes) has(minute int) bool { return set>>minute&1 != 0 }

// minuteOf returns the one of a period that is nearest to an instant.
func minuteOf(p trend.Period, t sample.Time) int {
	return int(max(0, min(t-p.Start(), trend.Step-1)) / sample.Minute)
}

// minutesOf returns those of a period that are nearest to a span's instants.
func minutesOf(p trend.Period, span sample.Span) minutes {
	return (2<<minuteOf(p, span.To) - 1) &^ (1<<minuteOf(p, span.From+1) - 1)
}

func spanOf(p trend.Period, minute int) sample.Span {
	from := p.Span().From + sample.Time(minute)*sample.Minute
	return sample.Span{From: from, To: from + sample.Minute}
}

// debt names some entries of one edge's log, minute by minute.
type debt struct {
	_    struct{} `cbor:",toarray"`
	Kind sample.KindID
	// Digests are sums over their ids, and so the same on an edge that has the same entries. Last is the stamps of the last.
	Digests [minutesAPeriod]uint64
	Last    [minutesAPeriod]log.Stamp
}

// proof says what a row includes of each minute: the entries with some digest, and each edge's log up to a stamp.
type proof struct {
	version uint64 // It is uncovered if no such row has been stored.
	digests [minutesAPeriod]uint64
	saw     [minutesAPeriod]map[string]log.Stamp
	at      sample.Time
	// tally, for a while, has the sums of the minutes. They hold while the stored row has the version stored.
	tally  *tally
	stored uint64
}

// lacks returns the minutes in which it may lack some of an edge's entries.
func (p *proof) lacks(edge string, d *debt) (set minutes) {
	for minute, digest := range d.Digests {
		if digest != 0 && digest != p.digests[minute] && p.saw[minute][edge] < d.Last[minute] {
			set |= 1 << minute
		}
	}
	return set
}
