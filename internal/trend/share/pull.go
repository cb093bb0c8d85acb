package share

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// lookAgain is how long a pull works on a backlog before it begins again, with what has come since.
	lookAgain = 5 * time.Minute
	// firstWants is how many cells are asked for, until an answer shows how many fit.
	firstWants = 2
)

var (
	errUnasked   = errors.New("the answer has other trends than were asked for")
	errLookAgain = errors.New("newer trends may be waiting")
)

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
	began  time.Time // When the look that is under way first asked for rows.
}

// Pull returns once the store has all that the peer had, from the day of a period on.
func (p *Puller) Pull(ctx context.Context, from trend.Period) error {
	for {
		p.began = time.Time{}
		if err := p.look(ctx, from); !errors.Is(err, errLookAgain) {
			return err
		}
	}
}

func (p *Puller) look(ctx context.Context, from trend.Period) error {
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
	ask := Ask{Farm: p.Farm, Period: day}
	for _, d := range lacking(periods.Digests, periodsOf(own)) {
		ask.Cells = append(ask.Cells, d.Period)
	}
	if ask.Cells == nil {
		return nil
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
	if p.began.IsZero() && len(wanted) > 0 {
		p.began = time.Now()
	}
	for len(wanted) > 0 && err == nil {
		if wanted, err = p.pullSome(ctx, wanted); err == nil && time.Since(p.began) > lookAgain {
			return errLookAgain
		}
	}
	return err
}

// PullCells is Pull for only some cells.
func (p *Puller) PullCells(ctx context.Context, cells []trend.Cell) (err error) {
	for len(cells) > 0 && err == nil {
		cells, err = p.pullSome(ctx, cells)
	}
	return err
}

// pullSome takes as many as fit an answer, and returns the rest.
func (p *Puller) pullSome(ctx context.Context, cells []trend.Cell) ([]trend.Cell, error) {
	ask := Ask{Farm: p.Farm}
	for _, cell := range cells[:min(len(cells), max(firstWants, 2*p.fit))] {
		rows, err := p.Store.Rows(ctx, p.Farm, cell)
		if err != nil {
			return nil, err
		}
		want := Want{Cell: cell}
		for i := range rows {
			want.Has = append(want.Has, rows[i].Label())
		}
		ask.Rows = append(ask.Rows, want)
	}
	answer, err := p.Peer(ctx, ask)
	if err != nil {
		return nil, err
	}
	got := len(answer.Chunks)
	isAsked := func(c trend.Chunk, w Want) bool { return c.Cell == w.Cell }
	if got == 0 || got > len(ask.Rows) || !slices.EqualFunc(answer.Chunks, ask.Rows[:got], isAsked) {
		return nil, errUnasked
	}
	if got < len(cells) || got > p.fit {
		p.fit = got
	}
	return cells[got:], p.Store.Put(ctx, p.Farm, answer.Chunks)
}
