package direct

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/spool"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// lookEvery is how often an edge looks at its routing, and asks the others for their statuses.
const lookEvery = 150 * time.Millisecond

// Options describe one edge machine.
type Options struct {
	Inputs *field.Inputs
	Ledger Ledger
	Holds  *ingest.Holds // It may be nil.
	// Boot is the process's, by which its entries go.
	Boot uint64
	// Spool is that folder's path on FS.
	FS    vfs.FS
	Spool string
	// Table gives the routing, or nil before there is any.
	Table     func() *route.Table
	Protocols map[string]Protocol
	// Cores is how many processors the edge has. Yield, if set, returns once the work that waits for one has had a turn.
	Cores int
	Yield func()
	// IsClockFarOff, if set, reports whether the other edges' clocks show that.
	IsClockFarOff func() bool
	// Ask returns another edge's Statuses.
	Ask func(ctx context.Context, edge string) (map[ID]Status, error)
}

// Readers are one edge's connections to turbines. They are safe for concurrent use.
type Readers struct {
	Options
	spool      *spool.Spool
	work       sync.WaitGroup
	hasDevices atomic.Bool
	load       load
	// epoch is that of the last view which had this edge. A reader's samples rank by it, once that has followed the last import.
	epoch atomic.Uint64

	importing sync.Mutex // Guards sheets.
	sheets    *sheets

	mu      sync.Mutex
	readers map[ID]*reader
	// outdated has, newest first, those that go on from before an import until they are relieved.
	outdated map[ID][]*reader
	// relieved has what the last few of those had read. An edge that has been away all the while may yet ask.
	relieved map[ID][]Status
	peers    map[string]*peer
	gaps     map[ID]gaps // Of all edges' connections.
	// unsettled is Status.Unsettled for what has been written of an earlier process's messages, or of one that has gone.
	unsettled map[ID]sample.Time
}

// peer is what another edge last said.
type peer struct {
	statuses map[ID]Status
	asked    sample.Time // When it was asked for those.
	isAsked  bool
	// isInReach says that it has not been asked in vain since, and is still of the farm.
	isInReach bool
}

// New returns readers that do nothing until they are run.
func New(options Options) *Readers {
	all := &Readers{
		Options: options, readers: map[ID]*reader{}, outdated: map[ID][]*reader{}, relieved: map[ID][]Status{},
		peers: map[string]*peer{}, gaps: map[ID]gaps{}, unsettled: map[ID]sample.Time{},
	}
	all.load.mostHeld, all.load.woke = int64(max(2, options.Cores))*heldPerCore, func() sample.Time { return all.Inputs.Stalls.Woke() }
	return all
}

// Run reads the devices that are placed on this edge, until ctx ends.
func (all *Readers) Run(ctx context.Context) {
	left, closeSpool := all.openSpool(ctx)
	defer closeSpool()
	defer all.work.Wait()
	keepGaps := sync.OnceFunc(func() { all.work.Go(func() { all.keepGaps(ctx) }) })
	for all.load.awaitLook(ctx, all.Yield) {
		table := all.Table()
		if table == nil {
			continue
		}
		if table.View.Edges[table.Self].Role != state.Down {
			all.epoch.Store(table.View.Epoch)
		}
		now := all.sheetsOf(table)
		for _, d := range now.devices {
			if slices.Contains(d.placed(table), table.Self) {
				all.start(ctx, d, now.Catalog)
			}
		}
		if len(now.devices) > 0 {
			keepGaps()
			all.noteHolds()
			all.learnGaps(all.Statuses())
			all.askPeers(ctx, table)
		}
		for ; len(left) > 0; left = left[1:] {
			stream := left[0]
			all.work.Go(func() { all.recover(ctx, stream) })
		}
	}
}

// start does nothing if the device has a reader. That ends by itself once other edges have taken its place.
func (all *Readers) start(ctx context.Context, d *Device, cat *catalog.Catalog) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.readers[d.ID] != nil {
		return
	}
	r := newReader(ctx, all, d)
	r.version.Store(uint32(cat.Version))
	r.kinds = cat.Kinds
	if outdated := all.outdated[d.ID]; len(outdated) > 0 && outdated[0].digest == r.digest {
		r.earlier = outdated[0].earlier
	}
	all.readers[d.ID] = r
	all.work.Go(func() { r.line.run(all.Protocols[d.Protocol]) })
	all.work.Go(func() {
		r.run(ctx)
		all.forget(r)
	})
}

func (all *Readers) forget(r *reader) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.readers[r.ID] == r {
		delete(all.readers, r.ID)
	}
	if i := slices.Index(all.outdated[r.ID], r); i >= 0 {
		s, before := r.status(), all.relieved[r.ID]
		last := Status{Read: s.Read, Watched: s.Watched, Unread: s.Unread, Secured: s.Secured, Digest: s.Digest, UnreadBefore: s.UnreadBefore}
		all.outdated[r.ID] = slices.Delete(all.outdated[r.ID], i, i+1)
		all.relieved[r.ID] = append([]Status{last}, before[:min(len(before), mostEditions-1)]...)
	}
}

// askPeers waits for none of them.
func (all *Readers) askPeers(ctx context.Context, table *route.Table) {
	all.mu.Lock()
	defer all.mu.Unlock()
	edges := table.Edges()
	for edge, p := range all.peers {
		p.isInReach = p.isInReach && slices.Contains(edges, edge)
	}
	for _, edge := range edges {
		if all.peers[edge] == nil {
			all.peers[edge] = new(peer)
		}
		p := all.peers[edge]
		if p.isAsked || edge == table.Self {
			continue
		}
		p.isAsked = true
		all.work.Go(func() {
			asked := sample.Now()
			statuses, err := all.Ask(ctx, edge)
			all.learnGaps(statuses)
			all.mu.Lock()
			defer all.mu.Unlock()
			if p.isAsked, p.isInReach = false, err == nil; err == nil {
				p.statuses, p.asked = statuses, asked
			}
		})
	}
}

// LoggedThrough returns the present or, if a connection's messages have waited for over a second, since when. Nobody knows that a sensor was silent after that.
func (all *Readers) LoggedThrough() sample.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := sample.Now()
	through := now
	for _, r := range slices.AppendSeq(slices.Concat(slices.Collect(maps.Values(all.outdated))...), maps.Values(all.readers)) {
		if attended := sample.Time(r.attended.Load()); now-attended > sample.Second {
			through = min(through, attended-copyAfter)
		}
	}
	return through
}

// HasDevices reports whether the farm reads any turbine itself.
func (all *Readers) HasDevices() bool { return all.hasDevices.Load() }

// Statuses returns this edge's, for the others.
func (all *Readers) Statuses() map[ID]Status {
	all.mu.Lock()
	defer all.mu.Unlock()
	statuses := map[ID]Status{}
	for id, r := range all.readers {
		statuses[id] = r.status()
	}
	for id, outdated := range all.outdated {
		s := statuses[id]
		for _, r := range outdated {
			s.Outdated = append(s.Outdated, r.status())
		}
		s.Outdated = append(s.Outdated, all.relieved[id]...)
		statuses[id] = s
	}
	for id, at := range all.unsettled {
		s := statuses[id]
		s.Unsettled = max(s.Unsettled, at)
		statuses[id] = s
	}
	return statuses
}

// Connections describes this edge's, for people.
func (all *Readers) Connections() (list []records.Connection) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.readers {
		c := records.Connection{Turbine: r.Turbine, Address: r.Address.String(), Edge: all.Table().Self, Writing: r.isInUse() || slices.ContainsFunc(all.outdated[r.ID], (*reader).isInUse)}
		r.line.mu.Lock()
		c.Connected, c.Problem, c.Warnings = r.line.connected != 0 && r.line.problem == "", r.line.problem, r.line.warnings
		r.line.mu.Unlock()
		list = append(list, c)
	}
	return list
}
