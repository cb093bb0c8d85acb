package uplink

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// crossing plays a source stage, a ledger and a link, whose events reach a scheduler in any order.
type crossing struct {
	*driver
	dice   *rand.Rand
	window sample.Span
	cut    *cut.Cut
	listed []cut.Want
	heard  int // How many of those the cut has.
	asked  []*pull
	flying []records.Piece
	stored []records.Piece
}

func takeAny[T any](dice *rand.Rand, list *[]T) T {
	i := dice.IntN(len(*list))
	one := (*list)[i]
	*list = slices.Delete(*list, i, i+1)
	return one
}

func (c *crossing) list() {
	late := reopened(true).Wants[0]
	from := c.window.From + sample.Time(c.dice.IntN(55))*second
	late.Span, late.Edition = sample.Span{From: from, To: from + 8*second}.Clip(c.window), uint64(len(c.listed)+1)
	c.listed = append(c.listed, late)
}

func (c *crossing) hear() {
	wants := c.cut.Wants
	if settled := c.settle(c.now, nil); len(settled) > 0 {
		wants = settled[0].Left
	} else if c.heard == len(c.listed) {
		return
	}
	c.cut, c.heard = &cut.Cut{ID: c.cut.ID, Rev: c.cut.Rev + 1, Wants: slices.Concat(wants, c.listed[c.heard:])}, len(c.listed)
	c.reopenAs(c.cut)
}

func (c *crossing) answer(isBehind bool) {
	p := takeAny(c.dice, &c.asked)
	piece := records.Piece{Group: p.group, Span: p.span, Mark: records.Mark{Edition: uint64(len(c.listed))}}
	if c.dice.IntN(2) == 0 {
		piece.Mark.Edition = p.edition
	}
	if isBehind {
		piece.Gaps = []records.Gap{{Span: p.span, Reason: assemble.NotArrived, Open: true}}
	}
	if c.pulled(p, &piece, piece.Mark.Edition, c.now) {
		c.flying = append(c.flying, piece)
	}
}

func (c *crossing) step(isCalm bool) {
	switch roll := c.dice.IntN(9); {
	case roll == 0 && !isCalm:
		c.list()
	case roll == 1:
		c.hear()
	case roll == 2:
		c.asked = append(c.asked, c.ask()...)
	case roll < 6 && len(c.asked) > 0:
		c.answer(!isCalm && c.dice.IntN(2) == 0)
	case roll >= 6 && len(c.flying) > 0:
		piece := takeAny(c.dice, &c.flying)
		c.saved(&piece, piece.Mark.Edition)
		c.stored = append(c.stored, piece)
	}
}

func (c *crossing) hasCrossed(late cut.Want) bool {
	var has sample.Spans
	for _, piece := range c.stored {
		if piece.Mark.Edition >= late.Edition {
			has = has.Union(piece.Filled())
		}
	}
	return has.Covers(late.Span)
}

func TestEachEditionCrossesAndIsAnsweredWhateverTheOrder(t *testing.T) {
	failed := 0
	for seed := range uint64(1000) {
		first := cutOf("a", 1, 0, 1)
		c := &crossing{driver: drive(sample.Minute, nil, first), dice: rand.New(rand.NewPCG(seed, 0)), cut: first, window: first.Wants[0].Span}
		for step := range 1500 {
			c.step(step > 150)
		}
		crossed := !slices.ContainsFunc(c.listed, func(late cut.Want) bool { return !c.hasCrossed(late) })
		if answered := c.hasAnswered(owedSpan{sample.Group{Turbine: 1}, c.window}); !crossed || !answered {
			if failed++; failed <= 3 {
				t.Errorf("seed %d: all has crossed: %v; it is answered: %v", seed, crossed, answered)
			}
		}
	}
}
