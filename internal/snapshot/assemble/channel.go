package assemble

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Channel is the way that one group's samples took into a picture. It is what the markers said of
// the pieces that the picture is read from, and those may reach beyond the group's span.
type Channel struct {
	Group
	// Passes are by rising time. Pieces of release 0.1.0 have none.
	Passes []Pass
	// Positions leaves out samples that came with no sequence numbers.
	Positions []Position
	Holes     sample.Spans // Where no marker enclosed any sample.
	Digest    uint64       // The sum of those of Passes.
}

// Pass is a span that one source stage sent between markers.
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

// Channel says how one of the picture's groups got there. It decodes no samples.
func (p *Picture) Channel(g Group) (Channel, error) {
	summaries, err := p.source.Summaries(g.Place, g.Span)
	if err != nil {
		return Channel{}, err
	}
	pieces := make([]records.Piece, len(summaries))
	for i, s := range summaries {
		pieces[i] = records.Piece{Span: s.Span, Gaps: s.Gaps, Mark: s.Mark}
	}
	choice := p.choices[g.Place]
	shares, err := choice.shares(pieces, g.Span)
	if err != nil {
		return Channel{}, err
	}
	var used []*Summary
	c, rest := Channel{Group: g, Holes: choice.Unfilled}, choice.Unfilled.Holes(g.Span)
	for i, s := range summaries {
		if len(shares[i]) > 0 {
			used, rest = append(used, s), rest.Minus(sample.Spans{s.Span})
		}
	}
	used = append(used, aroundSlivers(summaries, rest)...)
	for _, s := range used {
		c.Digest += s.Mark.Digest
	}
	c.Passes, c.Positions = passesOf(used), positionsOf(used, g.Kind)
	return c, nil
}

// channelsKept is enough for the largest records of a few dozen moments.
const channelsKept = 8192

// Channels remembers those of saved pictures, which never change. The thousands of alerts of
// a storm have a few hundred windows between them. It is safe for concurrent use.
type Channels struct {
	mu    sync.Mutex
	known map[channelKey]Channel
}

type channelKey struct {
	Place
	span   sample.Span
	choice string
}

// Of is Picture.Channel, for a saved picture.
func (c *Channels) Of(p *Picture, g Group) (Channel, error) {
	key := channelKey{Place: g.Place, span: g.Span}
	if choice, ok := p.choices[g.Place]; ok {
		key.choice = fmt.Sprint(choice)
	}
	c.mu.Lock()
	channel, ok := c.known[key]
	c.mu.Unlock()
	if ok {
		channel.Group = g
		return channel, nil
	}
	channel, err := p.Channel(g)
	if err != nil {
		return channel, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) == channelsKept {
		c.known = map[channelKey]Channel{}
	}
	c.known[key] = channel
	return channel, nil
}

// passesOf joins the pieces that one machine sent one after another.
func passesOf(pieces []*Summary) []Pass {
	var all []Pass
	for _, s := range pieces {
		if s.Mark.Given() {
			all = append(all, Pass{s.Mark, s.Span})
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
		last.Digest += next.Digest
		last.Opened, last.Closed = min(last.Opened, next.Opened), max(last.Closed, next.Closed)
	}
	return joined
}

// positionsOf lists adjacent sensors together where they have the same numbers.
func positionsOf(pieces []*Summary, kind sample.KindID) []Position {
	var lanes lanes
	for _, piece := range pieces {
		for _, l := range piece.Lanes {
			lanes.add(l)
		}
	}
	lanes.join(func(list []stretch) []stretch { return list })
	var all []Position
	for _, l := range lanes {
		for _, life := range byIncarnation(l.Stretches) {
			if len(life) == 0 || unnumbered(life[0].Incarnation) {
				continue
			}
			at := Position{Sensors: Sensors{Kind: kind, First: l.First, Count: l.Sensors}, Incarnation: life[0].Incarnation, First: life[0].Seq}
			for _, s := range life {
				at.First, at.Last = min(at.First, s.Seq), max(at.Last, s.Seq+uint64(s.Count-1))
			}
			all = append(all, at)
		}
	}
	slices.SortFunc(all, func(a, b Position) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), a.Sensors.First-b.Sensors.First)
	})
	var joined []Position
	for _, next := range all {
		if n := len(joined); n > 0 && joined[n-1].continuedBy(next) {
			joined[n-1].Count += next.Count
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
