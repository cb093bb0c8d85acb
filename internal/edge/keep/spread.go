package keep

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// One call asks about mostAsked entries, or gives about mostGiven bytes, so that it holds up no alert's.
	mostAsked, mostGiven = 2048, 256 << 10
	// One edge's census sends so many bytes a second, which leaves the disks to live samples.
	askRate, giveRate = 2 << 20, 4 << 20
	// adoptedFor is how long an entry that a census has brought is told from those that came the usual way.
	adoptedFor = time.Minute
)

var errNoRoom = errors.New("its disk has no room")

// spread sees to it that another disk has some entries of one turbine.
func (k *Keeper) spread(ctx context.Context, table *route.Table, p *pass, headers []log.Header) error {
	byLane := map[int][]log.Header{}
	lanes := table.Lanes[headers[0].Turbine]
	for _, h := range headers {
		lane := slices.IndexFunc(lanes, func(lane route.Lane) bool { return lane.Kinds.Meets(h.Kinds) })
		byLane[max(0, lane)] = append(byLane[max(0, lane)], h)
	}
	spreadLane := k.spreadLane
	if p.isHandover {
		spreadLane = k.handLane
	}
	for lane := range max(1, len(lanes)) {
		if len(byLane[lane]) == 0 {
			continue
		}
		if err := spreadLane(ctx, p, k.others(table, laneOf(table, &byLane[lane][0].Entry)), byLane[lane]); err != nil {
			return err
		}
	}
	return nil
}

// others lists the other live edges, a lane's holders first.
func (k *Keeper) others(table *route.Table, lane route.Lane) (edges []string) {
	live := table.View.With(state.Live)
	for _, edge := range slices.Concat([]string{lane.Primary, lane.Standby}, live) {
		if edge != k.Self && slices.Contains(live, edge) && !slices.Contains(edges, edge) {
			edges = append(edges, edge)
		}
	}
	return edges
}

// spreadLane asks the edges in turn, and gives what none has to the first with room on its disk.
// What is too old for that one's budget has had its time.
func (k *Keeper) spreadLane(ctx context.Context, p *pass, edges []string, lone []log.Header) error {
	var home string
	for _, edge := range edges {
		holding, err := k.askAbout(ctx, p, edge, lone)
		if err != nil {
			return err
		}
		if home == "" && !holding.Short && !slices.Contains(p.short, edge) {
			home = edge
		}
		for i := range lone {
			lone[i].Kinds = holding.Lacks[i]
			if edge == home && holding.Expired[i] != "" {
				lone[i].Kinds = lone[i].Kinds.Minus(holding.Expired[i])
				p.expiredThrough = max(p.expiredThrough, lone[i].Span.To+carryPause)
			}
		}
		lone = slices.DeleteFunc(lone, func(h log.Header) bool { return h.Kinds == "" })
		if len(lone) == 0 {
			return nil
		}
	}
	k.mu.Lock()
	k.count.copying = true
	k.mu.Unlock()
	if home == "" {
		p.stuck = true
		return nil
	}
	err := k.giveTo(ctx, p, home, k.log.Load(lone))
	if err != nil {
		p.short = append(p.short, home)
	}
	return err
}

func (k *Keeper) askAbout(ctx context.Context, p *pass, edge string, headers []log.Header) (log.Holding, error) {
	var encoded []byte
	for i := range headers {
		encoded = headers[i].Append(encoded)
	}
	defer p.pace(ctx, len(encoded), askRate)
	if p.isHandover {
		return k.prove.Call(ctx, edge, encoded)
	}
	return k.ask.Call(ctx, edge, encoded)
}

func (k *Keeper) giveTo(ctx context.Context, p *pass, edge string, entries []log.Header) error {
	for len(entries) > 0 {
		var encoded []byte
		n := 0
		for ; n < len(entries) && len(encoded) < mostGiven; n++ {
			encoded = entries[n].Append(encoded)
		}
		if _, err := k.give.Call(ctx, edge, encoded); err != nil {
			return err
		}
		k.mu.Lock()
		k.audit.lone.given(entries[:n])
		k.mu.Unlock()
		entries = entries[n:]
		p.pace(ctx, len(encoded), giveRate)
	}
	return nil
}

func (p *pass) pace(ctx context.Context, bytes int, rate time.Duration) {
	if p.isHandover || p.isAwaited {
		rate *= handoverHaste
	}
	chans.Sleep(ctx, time.Duration(bytes)*time.Second/rate)
}

// answerAsk names only entries that survive a power cut.
func (k *Keeper) answerAsk(ctx context.Context, encoded []byte) (log.Holding, error) {
	var holding log.Holding
	sched.Do(ctx, func() { holding = k.log.Holds(appendParsed(nil, encoded)) })
	return holding, k.awaitSync(ctx, holding.Newest)
}

// answerGive logs those of one turbine's entries that this edge lacks. Their first holders have audited them.
func (k *Keeper) answerGive(ctx context.Context, encoded []byte) (struct{}, error) {
	entries := appendParsed(nil, encoded)
	holding := k.log.Holds(entries)
	if holding.Short {
		return struct{}{}, errNoRoom
	}
	for i := range entries {
		if holding.Lacks[i] == "" {
			continue
		}
		k.mu.Lock()
		k.adopted.add(entries[i].ID)
		k.mu.Unlock()
		entries[i].Copied = true
		if _, err := k.log.Append(entries[i].Only(holding.Lacks[i])); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, k.awaitSync(ctx, k.log.Last())
}

func (k *Keeper) awaitSync(ctx context.Context, stamp log.Stamp) error {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		k.mu.Lock()
		if k.log.Synced() >= stamp {
			k.mu.Unlock()
			return nil
		}
		synced := k.hurrySync()
		k.mu.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-synced:
		}
	}
}

// adopted is the entries that a census has brought here, in the last one or two times adoptedFor that it brought any.
type adopted struct {
	older, newer map[log.ID]bool
	since        sample.Time
}

func (a *adopted) add(id log.ID) {
	if now := sample.Now(); now-a.since > sample.Time(adoptedFor) {
		a.older, a.newer, a.since = a.newer, map[log.ID]bool{}, now
	}
	a.newer[id] = true
}

func (k *Keeper) adoptedAmong(entries []log.Entry) (ids []log.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if sample.Now()-k.adopted.since > 2*sample.Time(adoptedFor) {
		k.adopted = adopted{}
		return nil
	}
	for i := range entries {
		if id := entries[i].ID; k.adopted.older[id] || k.adopted.newer[id] {
			ids = append(ids, id)
		}
	}
	return ids
}
