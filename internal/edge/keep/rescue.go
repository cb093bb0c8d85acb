package keep

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// While one of a lane's holders is late, the other can get a few batches onto two disks without it. That answers
// no gateway, and ends no ticket: every entry still goes its usual way too.

// mostSearched is the most tickets that an edge looks through for that. More are a backlog.
const mostSearched = 4096

var errNoSecondDisk = errors.New("no other edge is on time")

// Rescuer is one edge's part in that.
type Rescuer struct {
	*Keeper
	unanswered *mesh.Method[log.Query, []byte]
}

// NewRescuer registers one with a keeper's mesh.
func NewRescuer(k *Keeper) *Rescuer {
	return &Rescuer{k, mesh.NewMethod(k.Mesh, mesh.KeepUnanswered, k.answerUnanswered)}
}

// Rescue logs here the batches that their takers have offered to a primary in vain. They count as sent to the wrong edge.
func (k *Rescuer) Rescue(ctx context.Context, q log.Query) {
	ctx, cancel := context.WithTimeout(ctx, mesh.Beat/2)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, edge := range k.edgesOnTime() {
		calls.Go(func() {
			encoded, _ := k.unanswered.Call(ctx, edge, q) // The caller sees what it still lacks.
			for _, e := range appendParsed(nil, encoded) {
				k.mu.Lock()
				k.lastTicket++
				nobody := sender{edge: k.Self, ticket: k.lastTicket}
				k.mu.Unlock()
				k.hold(&e, nobody, nil, eager)
			}
		})
	}
}

func (k *Keeper) answerUnanswered(_ context.Context, q log.Query) (encoded []byte, _ error) {
	var found []log.Entry
	k.mu.Lock()
	if len(k.tickets) <= mostSearched {
		for _, t := range k.tickets {
			e := &t.entry
			if t.held == nil && e.Turbine == q.Turbine && e.Form == log.Batch && e.Kinds.Meets(q.Kinds) && !e.Span.Clip(q.Span).Empty() {
				found = append(found, *e)
			}
		}
	}
	k.mu.Unlock()
	for i := range found {
		encoded = found[i].Append(encoded)
	}
	return encoded, nil
}

// Shelter returns once some kinds of some entries in this edge's log are on its disk, and on that of another that is on time.
func (k *Rescuer) Shelter(ctx context.Context, entries []log.Entry, kinds sample.Kinds) error {
	if len(entries) == 0 {
		return nil
	}
	others := slices.DeleteFunc(k.edgesOnTime(), func(edge string) bool { return edge == k.Self })
	if len(others) == 0 {
		return errNoSecondDisk
	}
	other := others[entries[0].Turbine%len(others)]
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
