package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// A farm has sent some samples, and lost them. It then takes the moment before them for the start of a silence.
func TestAGapBetweenConsecutiveSamplesIsNotListed(t *testing.T) {
	l := newLone(t, false)
	whole := regular(100*ms, l.Window)
	for name, c := range map[string]struct {
		rows     []row
		gap      records.Gap
		isListed bool
	}{
		"silent":      {whole, records.Gap{Span: rel(0, ms), Reason: records.SourceSilent}, false},
		"lost":        {whole, records.Gap{Span: rel(0, ms), Reason: records.CopiesLost}, false},
		"jittered":    {jittered(whole, 5*ms), records.Gap{Span: rel(40*ms, 41*ms), Reason: records.SourceSilent}, false},
		"no marker":   {whole, records.Gap{Span: rel(0, ms), Reason: "marker_not_arrived", Open: true}, true},
		"no numbers":  {withoutNumbers(whole), records.Gap{Span: rel(0, ms), Reason: records.SourceSilent}, true},
		"one is lost": {without(whole, rel(0, 100*ms)), records.Gap{Span: rel(99*ms, 100*ms), Reason: records.SourceSilent}, true},
		"a pause":     {renumbered(without(whole, rel(0, 100*ms))), records.Gap{Span: rel(99*ms, 100*ms), Reason: records.SourceSilent}, true},
	} {
		before := l.piece(sample.Span{From: l.Window.From, To: c.gap.Span.To}, c.rows)
		before.Gaps = []records.Gap{c.gap}
		after := l.piece(sample.Span{From: c.gap.Span.To, To: l.Window.To}, c.rows)
		isListed := false
		missing := assembled(t, l.Scope, store{l.place: {before, after}}).Missing
		for _, m := range missing {
			isListed = isListed || m.Span == c.gap.Span
		}
		if isListed != c.isListed || !c.isListed && len(missing) > 0 {
			t.Errorf("%s: it lacks %q", name, describe(missing))
		}
	}
}

func TestMarkersAreListedAroundAPieceThatIsOnlyASliver(t *testing.T) {
	l := newLone(t, false)
	rows, sliver := regular(100*ms, l.Window), rel(0, ms)
	before := snapshottest.Marked(l.piece(sample.Span{From: l.Window.From, To: sliver.From}, rows), 1)
	after := snapshottest.Marked(l.piece(sample.Span{From: sliver.To, To: l.Window.To}, rows), 1)
	p := assembled(t, l.Scope, store{l.place: {before, gapPiece(l, sliver, records.SourceSilent, true, 1), after}})
	channel, err := p.Channel(p.Groups()[0])
	var marked sample.Spans
	for _, pass := range channel.Passes {
		marked = marked.Add(pass.Span)
	}
	if err != nil || !p.Complete() || !marked.Covers(l.Window) {
		t.Errorf("it lacks %q, and its markers enclose %v: %v", describe(p.Missing), marked, err)
	}
}

// The last piece before an outage is shorter than a sensor's spacing, and the one before it has not crossed.
func TestASampleLostInASliverBesideAGapIsListed(t *testing.T) {
	l := newLone(t, false)
	outage, gap, sliver := rel(0, 5*second), rel(30*ms, 5*second), rel(-20*ms, 30*ms)
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 7))
		sent := fieldSensors(rng, l.Window, 10*ms)
		var kept [][]sample.Point
		for _, points := range sent {
			kept = append(kept, slices.DeleteFunc(slices.Clone(points), func(p sample.Point) bool { return outage.Has(p.Time) }))
		}
		s := packed(rng, l.place, sliver, kept)
		s.add(l.place, gapPiece(l, gap, records.SourceSilent, false, 1))
		s.add(l.place, packed(rng, l.place, sample.Span{From: gap.To, To: l.Window.To}, kept)[l.place]...)
		p := assembled(t, l.Scope, s)
		for sensor, points := range sent {
			for _, point := range points {
				lists := func(m assemble.Missing) bool { return m.Covers(p.Streams()[sensor].StreamID) && m.Span.Has(point.Time) }
				if sliver.Has(point.Time) && slices.ContainsFunc(p.Missing, lists) != outage.Has(point.Time) {
					t.Fatalf("seed %d: sensor %d at %d ms: the record lacks %q", seed, sensor+1, (point.Time-at)/ms, describe(p.Missing))
				}
			}
		}
	}
}
