package keep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that works leaves only after a handover: two of the others, or the only one, have read or been given each of its entries.

const (
	// handoverLasts is how long an edge goes on handing over its new entries, after it was last asked to.
	handoverLasts = 15 * time.Minute
	// handoverHaste is how much faster that is than a census, since it must outrun the gateways.
	handoverHaste = 4
	// handoverLag is how old the entries may be that are left to the census which follows.
	handoverLag = 5 * sample.Second
)

// ErrHandingOver follows an edge's name.
var ErrHandingOver = errors.New(api.HandingOver)

// handover is how far one has come.
type handover struct {
	Basis   basis
	Through sample.Time // It has all that was logged until then.
	Stuck   bool        // Some entries have found too few disks with room.
}

// HandOver is Spare, but also has an edge that works hand its entries over. It returns ErrHandingOver until that is done.
// The entries that came after since may still have only one other disk.
func (k *Keeper) HandOver(ctx context.Context, edge string) (leave *state.Leave, since sample.Time, err error) {
	if _, err := k.Spare(ctx, edge); err != nil {
		return nil, 0, err
	}
	p, err := k.pollToSpare(ctx, edge, tallyRequest{Leaver: edge})
	if err != nil {
		return nil, 0, err
	}
	leave = &state.Leave{Edge: edge, Epoch: p.basis.Epoch}
	t, works := p.tallies[edge]
	switch h := t.Handover; {
	case !works || !t.Used:
		return leave, sample.Forever, nil
	case h == nil:
		return nil, 0, fmt.Errorf("%s runs an earlier release, which can't hand its samples over; upgrade it first", edge)
	case h.Basis == p.basis && h.Stuck:
		return nil, 0, fmt.Errorf("the other edge machines have no room for two copies of the samples of %s; free some, or add a machine", edge)
	case h.Basis != p.basis || t.At-h.Through > handoverLag:
		return nil, 0, fmt.Errorf("%s %w; try again in a few minutes", edge, ErrHandingOver)
	}
	return leave, t.Handover.Through, nil
}

// AwaitCopies returns once the edges that stay have found a second disk for what they have logged since some time, or when ctx ends.
func (k *Keeper) AwaitCopies(ctx context.Context, gone string, since sample.Time) {
	for ok := gone != k.Self && since != sample.Forever; ok; ok = chans.Sleep(ctx, pollEvery/4) {
		p, err := k.poll(ctx, tallyRequest{})
		if err != nil || p.table.View.Edges[gone].Role != "" {
			continue
		}
		if !slices.ContainsFunc(p.counting, func(edge string) bool {
			t := p.tallies[edge]
			return t.Reached.Epoch != t.Epoch || sample.Time(t.Reached.Stamp) > since-handoverLag
		}) {
			return
		}
	}
}

// runHandover hands over this edge's entries while that is asked for. A pass that has begun is finished, unless the farm changes.
func (k *Keeper) runHandover(ctx context.Context) {
	var done pass
	for isAsked := false; !isAsked || chans.Sleep(ctx, pollEvery); {
		if !isAsked {
			select {
			case <-ctx.Done():
				return
			case <-k.leaving:
			}
		}
		if p, err := k.poll(ctx, tallyRequest{}); err == nil && len(p.table.View.With(state.Down)) == 0 {
			done = k.handOverAfter(ctx, p, done)
		}
		k.mu.Lock()
		isAsked = time.Since(k.count.askedToLeave) < handoverLasts
		k.mu.Unlock()
	}
}

// handOverAfter makes a pass through what an earlier one has left, and returns the last that was finished.
func (k *Keeper) handOverAfter(ctx context.Context, p *poll, done pass) pass {
	began, last := sample.Now(), k.log.Last()
	next := pass{basis: p.basis, through: last, before: last + 1, isHandover: true}
	switch {
	case done.basis != p.basis:
	case !done.stuck:
		next.after = done.through
	case time.Since(done.endedAt) < retryAfter:
		return done
	}
	for next.before != 0 {
		if ctx.Err() != nil || k.table.Load().View.Epoch != p.basis.Epoch {
			return done
		}
		if k.walk(ctx, p.table, &next) != nil {
			chans.Sleep(ctx, pollEvery)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count.handover, next.endedAt = handover{p.basis, began, next.stuck}, time.Now()
	return next
}

// handLane gives some entries to the first edges with room, as far as those can't read them from their own disks.
func (k *Keeper) handLane(ctx context.Context, p *pass, edges []string, headers []log.Header) error {
	due := min(copies, len(edges))
	if len(edges) > copies { // Those that don't hold the lane share the load.
		turn := 1 + headers[0].Turbine%(len(edges)-1)
		edges = slices.Concat(edges[:1], edges[turn:], edges[1:turn])
	}
	for _, edge := range edges {
		if due == 0 {
			break
		}
		holding, err := k.askAbout(ctx, p, edge, headers)
		if err != nil {
			return err
		}
		var lacking []log.Header
		for i, h := range headers {
			if h.Kinds = holding.Lacks[i].Minus(holding.Expired[i]); h.Kinds != "" {
				lacking = append(lacking, h)
			}
		}
		if len(lacking) > 0 {
			if holding.Short {
				continue
			}
			if err := k.giveTo(ctx, p, edge, k.log.Load(lacking)); err != nil {
				return err
			}
		}
		due--
	}
	p.stuck = p.stuck || due > 0
	return nil
}

// answerProve is answerAsk, once the entries have been read.
func (k *Keeper) answerProve(ctx context.Context, encoded []byte) (log.Holding, error) {
	k.log.Check(appendParsed(nil, encoded))
	return k.answerAsk(ctx, encoded)
}
