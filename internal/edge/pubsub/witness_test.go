package pubsub

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// declared is a gap that a source has declared, and that no edge was watching.
func declared(span sample.Span, down []string, witnesses ...witness) *Gathered {
	facts := history.Facts{Through: span.To, Gaps: []records.Gap{{Span: span, Reason: records.SourceSilent}}}
	return &Gathered{Found: make([]history.Found, 1), Facts: facts, span: span, down: down, witnesses: witnesses}
}

func TestCopiesAreLostOnlyWithTwoEdges(t *testing.T) {
	span := sample.Span{From: 100, To: 200}
	old, restarted := witness{10, []viewSize{{20, 3}}}, witness{300, []viewSize{{310, 3}}}
	grown, added := witness{10, []viewSize{{20, 3}, {250, 4}}}, witness{240, []viewSize{{250, 4}}}
	shrunk := witness{10, []viewSize{{20, 5}, {250, 3}}}
	for name, c := range map[string]struct {
		*Gathered
		want records.Reason
	}{
		"all are there":          {declared(span, nil, old, old, old), records.SourceSilent},
		"one is away":            {declared(span, []string{"a"}, old, old), records.SourceSilent},
		"one has restarted":      {declared(span, nil, old, old, restarted), records.SourceSilent},
		"one has been replaced":  {declared(span, nil, grown, grown, added), records.SourceSilent},
		"one away, one restart":  {declared(span, []string{"a"}, old, restarted), records.CopiesLost},
		"two have been retired":  {declared(span, nil, shrunk, shrunk, shrunk), records.CopiesLost},
		"a blackout":             {declared(span, nil, restarted, restarted, restarted), records.CopiesLost},
		"the only one restarted": {declared(span, nil, witness{300, []viewSize{{20, 1}}}), records.CopiesLost},
	} {
		new(past).weigh(c.Gathered)
		if gaps := c.Gaps(0); len(gaps) != 1 || gaps[0].Span != span || gaps[0].Reason != c.want {
			t.Errorf("%s: got %+v, want %s", name, gaps, c.want)
		}
	}
}

func TestAGapThatBeganInTroubleWaitsForAnEdgeThatIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p past
		start := sample.Now()
		for tick := range 120 {
			if time.Sleep(noticeEvery); tick < 40 || tick > 60 {
				p.noteSettled(time.Now())
			}
		}
		for _, from := range []sample.Time{5, 9, 12, 20} {
			for _, down := range [][]string{nil, {"a"}} {
				g := declared(sample.Span{From: start + from*sample.Second, To: sample.Now()}, down, witness{start, []viewSize{{start, 2}}})
				p.weigh(g)
				if gaps := g.Gaps(0); len(gaps) != 1 || gaps[0].Open != (down != nil && slices.Contains([]sample.Time{9, 12}, from)) {
					t.Errorf("from %d s, with %v away: %+v", from, down, gaps)
				}
			}
		}
	})
}
