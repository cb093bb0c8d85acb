package assemble

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Channel is the way that one group's samples took into a picture.
type Channel struct {
	Group
	// Passes are what the markers said, by rising time. Pieces of release 0.1.0 have none.
	Passes    []Pass
	Positions []Position
	Holes     sample.Spans // Where no marker enclosed any sample.
	// Digest is sample.Digest of the samples that the picture serves. It is the sum of the markers' own
	// digests, less the samples outside the group's span.
	Digest uint64
}

// Pass is a span that one source stage sent between markers. Its Digest is not set.
type Pass struct {
	records.Mark
	Span sample.Span
}

// Position is the first and last sequence numbers that some sensors have in one incarnation.
type Position struct {
	Sensors
	Incarnation uint32
	First, Last uint64
}

// Channel reads one of the picture's groups, and says how it got there.
func (p *Picture) Channel(g Group) (Channel, error) {
	pieces, err := p.source.Pieces(g.Place, g.Span)
	if err != nil {
		return Channel{}, err
	}
	choice := p.choices[g.Place]
	shares, err := choice.shares(pieces, g.Span)
	if err != nil {
		return Channel{}, err
	}
	runs, err := joinShares(pieces, shares)
	if err != nil {
		return Channel{}, err
	}
	return Channel{
		Group: g, Passes: passesOf(pieces, shares), Positions: positionsOf(p.number(runs, g.Place), g.Kind),
		Holes: choice.Unfilled, Digest: sample.Digest(runs, g.Span),
	}, nil
}

// passesOf joins the shares that one machine sent one after another.
func passesOf(pieces []records.Piece, shares []sample.Spans) []Pass {
	var all []Pass
	for i := range pieces {
		for _, span := range shares[i] {
			if mark := pieces[i].Mark; mark.Given() {
				mark.Digest = 0
				all = append(all, Pass{mark, span})
			}
		}
	}
	slices.SortFunc(all, func(a, b Pass) int { return cmp.Compare(a.Span.From, b.Span.From) })
	var joined []Pass
	for _, next := range all {
		n := len(joined)
		if n == 0 || joined[n-1].By != next.By || joined[n-1].Span.To != next.Span.From {
			joined = append(joined, next)
			continue
		}
		last := &joined[n-1]
		last.Span.To, last.Edition = next.Span.To, max(last.Edition, next.Edition)
		last.Opened, last.Closed = min(last.Opened, next.Opened), max(last.Closed, next.Closed)
	}
	return joined
}

// positionsOf lists adjacent sensors together where they have the same numbers.
func positionsOf(runs []byte, kind sample.KindID) []Position {
	type life struct {
		incarnation uint32
		sensor      int
	}
	var all []Position
	index := map[life]int{}
	for r := range sample.Runs(runs) {
		for sensor := r.First; sensor < r.First+r.Sensors; sensor++ {
			i, ok := index[life{r.Incarnation, sensor}]
			if !ok {
				i = len(all)
				index[life{r.Incarnation, sensor}] = i
				all = append(all, Position{Sensors: Sensors{Kind: kind, First: sensor, Count: 1}, Incarnation: r.Incarnation, First: r.Seq})
			}
			all[i].Last = r.Seq + uint64(r.Count-1)
		}
	}
	slices.SortFunc(all, func(a, b Position) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), a.Sensors.First-b.Sensors.First)
	})
	var joined []Position
	for _, next := range all {
		if n := len(joined); n > 0 && joined[n-1].continuedBy(next) {
			joined[n-1].Count++
			continue
		}
		joined = append(joined, next)
	}
	return joined
}

func (p *Position) continuedBy(next Position) bool {
	adjacent := p.Sensors.First+p.Count == next.Sensors.First
	return adjacent && p.Incarnation == next.Incarnation && p.First == next.First && p.Last == next.Last
}
