package share

import (
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// periodsAtOnce bounds those whose cells are listed in one answer.
	periodsAtOnce = 24
	// firstWants is how many cells are asked for, until an answer shows how many fit.
	firstWants = 2
)

var errUnasked = errors.New("the answer has other trends than were asked for")

// Puller brings a store one farm's trends from one peer. It belongs to one goroutine.
type Puller struct {
	Store *store.Store
	Farm  int
	Peer  Peer

	// taken has the peer's digest of each day of which all has been taken, while the store has found no more than some losses.
	// The two still differ if the store has more.
	taken  map[trend.Period]uint64
	losses uint64
	fit    int
}

// Pull returns once the store has all that the peer had, from the day of a period on.
func (p *Puller) Pull(ctx context.Context, from trend.Period) error {
	if losses := p.Store.Losses(); p.taken == nil || losses != p.losses {
		p.taken, p.losses = map[trend.Period]uint64{}, losses
	}
	own := p.Store.Days(p.Farm, from)
	days, err := p.Peer(ctx, Ask{Farm: p.Farm, Period: from, Unless: total(own)})
	if err != nil {
		return err
	}
	tomorrow := trend.PeriodOf(sample.Now()) + trend.Day
	for _, day := range lacking(days.Digests, own) {
		if p.taken[day.Period] == day.Sum || day.Period > tomorrow || day.Period < from.Floor(trend.Day) {
			continue
		}
		if err := p.pullDay(ctx, day.Period); err != nil {
			return err
		}
		p.taken[day.Period] = day.Sum
	}
	return nil
}

// lacking returns those of the peer's digests that the store doesn't share.
func lacking[Digest comparable](theirs, own []Digest) []Digest {
	shared := make(map[Digest]bool, len(own))
	for _, d := range own {
		shared[d] = true
	}
	return slices.DeleteFunc(theirs, func(d Digest) bool { return shared[d] })
}

func (p *Puller) pullDay(ctx context.Context, day trend.Period) error {
	periods, err := p.Peer(ctx, Ask{Farm: p.Farm, Period: day, Periods: true})
	if err != nil {
		return err
	}
	own, err := p.Store.Cells(ctx, p.Farm, day)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(lacking(periods.Digests, periodsOf(own)), periodsAtOnce) {
		ask := Ask{Farm: p.Farm, Period: day}
		for _, d := range some {
			ask.Cells = append(ask.Cells, d.Period)
		}
		cells, err := p.Peer(ctx, ask)
		if err != nil {
			return err
		}
		var wanted []trend.Cell
		for _, c := range lacking(cells.Cells, own) {
			if wanted = append(wanted, c.Cell); c.Cell.Period < day || c.Cell.Period >= day+trend.Day {
				return errUnasked
			}
		}
		if err := p.PullCells(ctx, wanted); err != nil {
			return err
		}
	}
	return nil
}

// PullCells is Pull for only some cells.
func (p *Puller) PullCells(ctx context.Context, cells []trend.Cell) error {
	for len(cells) > 0 {
		ask := Ask{Farm: p.Farm}
		for _, cell := range cells[:min(len(cells), max(firstWants, 2*p.fit))] {
			rows, err := p.Store.Rows(ctx, p.Farm, cell)
			if err != nil {
				return err
			}
			want := Want{Cell: cell}
			for i := range rows {
				want.Has = append(want.Has, rows[i].Label())
			}
			ask.Rows = append(ask.Rows, want)
		}
		answer, err := p.Peer(ctx, ask)
		if err != nil {
			return err
		}
		got := len(answer.Chunks)
		isAsked := func(c trend.Chunk, w Want) bool { return c.Cell == w.Cell }
		if got == 0 || got > len(ask.Rows) || !slices.EqualFunc(answer.Chunks, ask.Rows[:got], isAsked) {
			return errUnasked
		}
		if err := p.Store.Put(ctx, p.Farm, answer.Chunks); err != nil {
			return err
		}
		if cells = cells[got:]; len(cells) > 0 || got > p.fit {
			p.fit = got
		}
	}
	return nil
}
