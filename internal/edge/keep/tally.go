package keep

import (
	"context"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// basis is all that can cost the farm a copy. An edge's count holds until it changes.
type basis struct {
	Epoch   uint64 // A new disk comes with a new process, and so with a new view.
	Mishaps int    // Of all the logs together.
}

// tally is what an edge tells the others of its log.
type tally struct {
	Epoch   uint64
	Disk    disk
	Mishaps int
	Used    bool // Its log has had an entry.
	// Clean is the basis on which it has found all its entries on a second disk.
	Clean basis
	// LoneThrough is up to when that may not hold: it has damage that no census has made up for, or had entries that were too old for another log.
	LoneThrough sample.Time `cbor:",omitempty"`
	// DroppedThrough is up to when a budget, its own or another log's, has left entries with fewer than two copies.
	DroppedThrough sample.Time `cbor:",omitempty"`
	Reached        reached     `cbor:",omitzero"`
	// Handover is the Leaver's, At some time of its own.
	Handover *handover   `cbor:",omitempty"`
	At       sample.Time `cbor:",omitempty"`
}

type tallyRequest struct {
	// Pin has the log learn first what the ledger wants kept. Until then, it can't know that it lacks some of that.
	Pin bool `cbor:",omitempty"`
	// Leaver is an edge that is to hand its entries over.
	Leaver string `cbor:",omitempty"`
}

func (k *Keeper) answerTally(ctx context.Context, request tallyRequest) (tally, error) {
	table := k.table.Load()
	if table == nil || table.Member.Role != state.Live {
		return tally{}, nil
	}
	if request.Pin {
		if err := k.pin(ctx); err != nil {
			return tally{}, fmt.Errorf("the farm can't tell now which samples its snapshots need: %w", err)
		}
	}
	t := tally{Epoch: table.View.Epoch, Disk: k.disk(), Mishaps: k.log.Mishaps(), Used: k.log.Last() != 0}
	damaged, dropped := k.log.DamagedThrough(), k.log.DroppedThrough()
	k.mu.Lock()
	defer k.mu.Unlock()
	t.LoneThrough, t.DroppedThrough = max(damaged, k.count.expiredThrough), max(dropped, k.count.expiredThrough)
	if !k.count.again {
		t.Clean = k.count.clean
	}
	if t.Clean.Epoch != t.Epoch && len(retiredSince(table)) > 0 {
		t.Reached = k.count.reached
	}
	if request.Leaver == k.Self {
		t.Handover, t.At, k.count.askedToLeave = new(k.count.handover), sample.Now(), time.Now()
		chans.Signal(k.leaving)
	}
	return t, nil
}

func (k *Keeper) pin(ctx context.Context) error {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := k.Pin(ctx); err != nil {
		return err
	}
	return k.log.AwaitPins(ctx)
}

// poll is the tallies of all the edges that are not down in one view.
type poll struct {
	table   *route.Table
	basis   basis
	tallies map[string]tally
	disks   map[string]disk
	used    bool // Some log has had an entry.
	// loneThrough is the latest of the tallies'.
	loneThrough sample.Time
	// counting is the edges that have yet to find all their entries on a second disk.
	counting []string
}

// poll fails unless all those edges are live, in the same view, and sure of their disks.
func (k *Keeper) poll(ctx context.Context, request tallyRequest) (*poll, error) {
	table := k.table.Load()
	if table == nil || table.Member.Role != state.Live {
		return nil, fmt.Errorf("%s is still catching up with its farm", k.Self)
	}
	p := &poll{table: table, basis: basis{Epoch: table.View.Epoch}, tallies: map[string]tally{}, disks: map[string]disk{}}
	edges := table.View.With(state.Live, state.Joining)
	for _, edge := range edges {
		t, err := k.tally.Call(ctx, edge, request)
		if err != nil {
			return nil, err
		}
		if t.Epoch != p.basis.Epoch || !t.Disk.Checked {
			return nil, fmt.Errorf("%s is still catching up with its farm", edge)
		}
		p.basis.Mishaps += t.Mishaps
		p.used = p.used || t.Used
		p.loneThrough = max(p.loneThrough, t.LoneThrough)
		p.disks[edge], p.tallies[edge] = t.Disk, t
	}
	for _, edge := range edges {
		if p.tallies[edge].Clean != p.basis {
			p.counting = append(p.counting, edge)
		}
	}
	return p, nil
}

// record tells the ledger what a poll shows, if that is news.
func (k *Keeper) record(ctx context.Context, p *poll) error {
	if len(p.counting) > 0 {
		return nil
	}
	next, ok := nextCensus(p)
	if !ok {
		return nil
	}
	if !next.Equal(p.table.Census) {
		return k.Commit(ctx, state.Command{Census: &next})
	}
	k.log.Mend(p.pairedAfter(k.Self), p.tallies[k.Self].Mishaps)
	return nil
}

// pairedAfter returns the time after which another log had all that one edge's has lost. It is for a poll that the ledger has recorded.
func (p *poll) pairedAfter(self string) sample.Time {
	after := doubtOf(p.table, p.disks).unpairedDamage
	for edge, t := range p.tallies {
		after = max(after, t.DroppedThrough)
		if edge != self && t.LoneThrough != 0 {
			after = max(after, t.LoneThrough+carryPause) // A damaged change would have stayed in force.
		}
	}
	return after
}
