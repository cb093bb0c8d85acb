package keep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// While one of a lane's holders is late, the other can get the lane's newest entries onto disks without it, for a window's end.
// A field gateway may send that end only once it has been answered. The late holder is still sent every entry.

const (
	// mostSearched is the most tickets that an edge looks through for that. More are a backlog, and so are over mostRescued of one lane.
	mostSearched, mostRescued = 4096, 64
	// rescuePatience is how long another edge is waited for. The caller then sees what it still lacks.
	rescuePatience = mesh.Beat
)

var errNoSecondDisk = errors.New("no other edge is on time")

// laneRequest names some kinds of one lane.
type laneRequest struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kinds   sample.Kinds
}

type bypassRequest struct {
	_      struct{} `cbor:",toarray"`
	From   string
	Copies [][]byte
}

// Rescue has the takers offer this edge what they have offered a lane's primary in vain. Those entries count as sent to the wrong edge.
func (k *Keeper) Rescue(ctx context.Context, turbine int, kinds sample.Kinds) {
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, edge := range k.edgesOnTime() {
		calls.Go(func() {
			offers, _ := k.divert.Call(ctx, edge, laneRequest{Turbine: turbine, Kinds: kinds})
			for _, offer := range offers {
				k.receiveOffer(edge, offer)
			}
		})
	}
}

// answerDivert leaves the tickets as they are, so that the first acknowledgement ends each.
func (k *Keeper) answerDivert(_ context.Context, lane laneRequest) (offers [][]byte, _ error) {
	found := k.ticketsOf(lane, func(t *ticket) bool { return t.held == nil })
	for _, number := range slices.Sorted(maps.Keys(found)) {
		offers = append(offers, found[number].appendOffer(nil, number))
	}
	return offers, nil
}

// ticketsOf returns a lane's that pass a test under k.mu, unless they are a backlog. No gateway waits for a carry.
func (k *Keeper) ticketsOf(lane laneRequest, test func(*ticket) bool) map[uint64]*ticket {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.tickets) > mostSearched {
		return nil
	}
	found := map[uint64]*ticket{}
	for number, t := range k.tickets {
		if e := &t.entry; e.Turbine == lane.Turbine && e.Kinds.Meets(lane.Kinds) && e.Flags&log.Carry == 0 && test(t) {
			found[number] = t
		}
	}
	if len(found) > mostRescued {
		return nil
	}
	return found
}

// Bypass finds other disks for a lane's entries whose copies wait for a holder that is late, and then acknowledges them.
func (k *Keeper) Bypass(ctx context.Context, turbine int, kinds sample.Kinds) {
	found := k.ticketsOf(laneRequest{Turbine: turbine, Kinds: kinds}, func(t *ticket) bool {
		return t.held != nil && !t.held.copied && k.Mesh.IsLate(t.to)
	})
	var copies [][]byte
	disks := 1
	for _, number := range slices.Sorted(maps.Keys(found)) {
		t := found[number]
		copies = append(copies, t.appendCopy(nil, number))
		// A standby vouches for having had every entry. It does so only if under a quorum of the logs are away, so it finds one that is on a quorum's disks.
		if table := k.table.Load(); laneOf(table, &t.entry).Standby != k.Self {
			disks = len(table.View.Edges) / 2
		}
	}
	others := k.othersOnTime(turbine)
	if len(copies) == 0 || len(others) < disks || !k.copyTo(ctx, others[:disks], copies) {
		return
	}
	var answers []answer
	k.mu.Lock()
	for _, t := range found {
		t.held.copied = true
		answers = k.settle(t.held, answers)
	}
	k.mu.Unlock()
	k.answer(answers)
}

// copyTo reports whether all of some edges have synced some copies.
func (k *Keeper) copyTo(ctx context.Context, edges []string, copies [][]byte) bool {
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	k.log.Hurry()
	errs := make([]error, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges {
		calls.Go(func() { _, errs[i] = k.bypass.Call(ctx, edge, bypassRequest{From: k.Self, Copies: copies}) })
	}
	calls.Wait()
	return len(edges) > 0 && errors.Join(errs...) == nil
}

// answerBypass audits each copy as a standby would.
func (k *Keeper) answerBypass(ctx context.Context, request bypassRequest) (struct{}, error) {
	for _, body := range request.Copies {
		e, first, _, ok := parseCopy(request.From, body)
		k.mu.Lock()
		k.lastTicket++
		nobody := sender{edge: k.Self, ticket: k.lastTicket}
		k.mu.Unlock()
		if e.Copied = true; !ok || !k.hold(&e, nobody, &first, eager) {
			return struct{}{}, errUnkept
		}
	}
	return struct{}{}, k.awaitSync(ctx, k.log.Last())
}

// Shelter returns once some kinds of some entries in this edge's log are on its disk, and on that of another that is on time.
func (k *Keeper) Shelter(ctx context.Context, entries []log.Entry, kinds sample.Kinds) error {
	if len(entries) == 0 {
		return nil
	}
	others := k.othersOnTime(entries[0].Turbine)
	if len(others) == 0 {
		return errNoSecondDisk
	}
	other := others[0]
	if primary := laneOf(k.table.Load(), &entries[0]).Primary; slices.Contains(others, primary) {
		other = primary // It has them already.
	}
	var encoded []byte
	for i := range entries {
		part := entries[i].Only(kinds)
		encoded = part.Append(encoded)
	}
	last := k.log.Last()
	k.log.Hurry()
	if _, err := k.give.Call(ctx, other, encoded); err != nil {
		return err
	}
	return k.awaitSync(ctx, last)
}

func (k *Keeper) edgesOnTime() []string {
	table := k.table.Load()
	if table == nil {
		return nil
	}
	return slices.DeleteFunc(table.View.With(state.Live), k.Mesh.IsLate)
}

// othersOnTime begins with another edge for each turbine.
func (k *Keeper) othersOnTime(turbine int) []string {
	others := slices.DeleteFunc(k.edgesOnTime(), func(edge string) bool { return edge == k.Self })
	first := turbine % max(1, len(others))
	return slices.Concat(others[first:], others[:first])
}
