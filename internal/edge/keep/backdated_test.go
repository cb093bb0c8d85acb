package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestCarriesThatAreMadeAfterALossVouchForNoTimeBeforeIt(t *testing.T) {
	const lost = 100 * sample.Second
	var found log.Found
	for _, at := range []sample.Time{lost - 2*sample.Second, lost - sample.Second, lost + 18*sample.Second} {
		found.Entries = append(found.Entries, log.Entry{
			Form: log.Field, Flags: log.Carry | log.Changes, Kinds: sample.KindsOf(1), Span: sample.Span{From: at - 1, To: at}, Arrived: at + 3*sample.Second,
		})
	}
	g := Gathered{Found: found, logs: []oneLog{{Found: found}}, doubt: doubt{lostThrough: lost}}
	if doubts := g.Doubts(1); len(doubts) != 1 || doubts[0].Span != (sample.Span{From: -sample.Forever, To: lost}) {
		t.Errorf("the doubts are %+v", doubts)
	}
}

func TestTwoCarriesWithAStopBetweenThemVouchForNothing(t *testing.T) {
	const lost = 100 * sample.Second
	var found log.Found
	for _, at := range []sample.Time{lost - 22*sample.Second, lost} {
		found.Entries = append(found.Entries, log.Entry{Form: log.Field, Flags: log.Carry | log.Changes, Kinds: sample.KindsOf(1), Span: sample.Span{From: at - 1, To: at}, Arrived: at + 1})
	}
	for _, stops := range []sample.Spans{nil, {{From: lost - 2*sample.Second, To: lost - sample.Second}}} {
		g := Gathered{Found: found, logs: []oneLog{{Found: found, stops: stops}}, doubt: doubt{lostThrough: lost}}
		if doubts := g.Doubts(1); len(doubts) != 1 || (doubts[0].Span.To == lost) != (stops != nil) {
			t.Errorf("with the stops %v, the doubts are %+v", stops, doubts)
		}
	}
}
