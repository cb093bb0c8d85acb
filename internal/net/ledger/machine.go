package ledger

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// spareTail is how much of the log before a snapshot is kept while no member lacks any.
const spareTail = 8 << 20

// snapshot is the data of a Raft snapshot.
type snapshot struct {
	Roster  roster
	Machine []byte
}

// workQueue is what the Machine has yet to do.
type workQueue struct {
	wake  bell
	jobs  []job
	bytes int
	since time.Time // When the job that is under way began.
	err   error
}

// job is one call to the Machine or, with no run, only a step of the applied index.
type job struct {
	index  uint64
	bytes  int
	run    func() error
	then   func() // Called with the mutex held.
	waiter *proposal
}

func (g *Group) assign(j job) {
	j.bytes += entryWeight
	g.assigned = max(g.assigned, j.index)
	g.work.jobs = append(g.work.jobs, j)
	g.work.bytes += j.bytes
	g.work.wake.ring()
}

func (g *Group) dropWork() {
	for _, j := range g.work.jobs {
		j.waiter.finish(ErrUnknown)
	}
	g.work.jobs, g.work.bytes = nil, 0
}

// commit applies entries to the roster now, and queues their commands for the Machine.
func (g *Group) commit(entries []*pb.Entry) {
	for _, e := range entries {
		j := job{index: e.GetIndex()}
		if e.GetType() == pb.EntryConfChange {
			g.applyChange(e)
		} else if id, n, cmd, ok := parseProposal(e.Data); ok && g.roster.take(id, n) {
			if id == g.requests.session {
				j.waiter = g.requests.reached(n)
			}
			if cmd != nil {
				j.bytes, j.run = len(cmd), func() error { g.cfg.Machine.Apply(e.GetIndex(), cmd); return nil }
			}
		}
		g.assign(j)
	}
	g.grown += weigh(entries)
	g.snapshotIfDue()
}

func parseChange(e *pb.Entry) change {
	var cc pb.ConfChange
	var c change
	check(proto.Unmarshal(e.Data, &cc))
	check(records.Unmarshal(cc.Context, &c))
	return c
}

func (g *Group) applyChange(e *pb.Entry) {
	c := parseChange(e)
	for _, step := range g.roster.apply(c) {
		g.node.ApplyConfChange(step)
		// A new member takes only a snapshot that lists it.
		g.snapshotDue = g.snapshotDue || c.Op == admit
	}
	for id := range g.roster.Gone {
		delete(g.seen, id)
	}
	g.changedAt, g.reviewedAt = time.Time{}, time.Time{}
	// A voter that forgot its promotion in a crash would never stand for election.
	g.disk.sync = true
	g.disk.wake.ring()
}

// capture asks the Machine for its state after the jobs that are queued now. then is called with the mutex held.
func (g *Group) capture(r roster, then func(encode func() []byte)) {
	var encode func() []byte
	g.assign(job{
		run: func() error {
			encode = g.cfg.Machine.Snapshot()
			return nil
		},
		then: func() { then(func() []byte { return records.Marshal(snapshot{r, encode()}) }) },
	})
}

// wantsSnapshot reports whether it is time to shorten the log. That fills in a burst, and for all members at once.
// So each lets the burst pass, and then the members before it, unless the log grows much further.
func (g *Group) wantsSnapshot() bool {
	excess := g.grown - max(g.cfg.LogBytes, g.snapshotBytes)
	if g.snapshotting || excess <= 0 {
		g.fullAt = time.Time{}
		return false
	}
	if g.fullAt.IsZero() {
		g.fullAt = time.Now()
	}
	place := slices.IndexFunc(g.roster.Seats, func(s seat) bool { return s.ID == g.self.ID })
	turn := g.cfg.Burst * time.Duration(place) / time.Duration(len(g.roster.Seats))
	return time.Since(g.fullAt) >= g.cfg.Burst+turn || excess > min(4*g.cfg.LogBytes, spareTail)
}

func (g *Group) snapshotIfDue() {
	if !g.wantsSnapshot() && !g.snapshotDue {
		return
	}
	g.snapshotting, g.snapshotDue, g.grown = true, false, 0
	life, index, conf := g.life, g.assigned, g.roster.confState()
	g.capture(g.roster.clone(), func(encode func() []byte) {
		g.running.Go(func() {
			data := encode()
			g.mu.Lock()
			defer g.mu.Unlock()
			if life == g.life && g.ctx.Err() == nil {
				g.compact(index, conf, data)
				g.snapshotIfDue()
			}
		})
	})
}

func (g *Group) compact(index uint64, conf *pb.ConfState, data []byte) {
	g.snapshotting = false
	if _, err := g.store.CreateSnapshot(index, conf, data); err != nil {
		return // The leader has sent a newer one.
	}
	g.snapshotBytes = len(data)
	g.disk.rewrite = true
	g.disk.wake.ring()

	first := must(g.store.FirstIndex())
	old := g.entriesAfter(first - 1)[:index+1-first]
	for excess := weigh(old) - g.tailBytes(old); excess > 0; old = old[1:] {
		excess -= weigh(old[:1])
	}
	if through := index - uint64(len(old)); through >= first {
		check(g.store.Compact(through))
	}
}

// tailBytes is how much of the entries before a snapshot stays in memory. Only a member
// that is away or behind can need more than the last of them.
func (g *Group) tailBytes(old []*pb.Entry) int {
	most, lacking := 4*g.cfg.LogBytes, 0
	for _, s := range g.roster.Seats {
		if s.ID != g.self.ID && (!g.present(s) || g.contacts[s.Name].card.Slow) {
			return most
		}
	}
	if g.leads() {
		g.node.WithProgress(func(_ uint64, _ raft.ProgressType, pr tracker.Progress) {
			has := sort.Search(len(old), func(i int) bool { return old[i].GetIndex() > pr.Match })
			lacking = max(lacking, weigh(old[has:]))
		})
	}
	return min(most, lacking+spareTail)
}

// install takes the roster from a snapshot now, and queues the rest for the Machine.
func (g *Group) install(snap *pb.Snapshot) error {
	var s snapshot
	if err := records.Unmarshal(snap.Data, &s); err != nil {
		return err
	}
	g.roster, g.self.Group = s.Roster, s.Roster.Incarnation
	g.grown, g.snapshotBytes = 0, len(snap.Data)
	g.requests.skipped(&g.roster)
	g.assign(job{
		index: snap.GetMetadata().GetIndex(), bytes: len(s.Machine),
		run: func() error { return g.cfg.Machine.Restore(s.Machine) },
	})
	return nil
}

func (g *Group) runMachine() {
	for g.work.wake.wait(g.ctx) {
		for g.drain() != nil && chans.Sleep(g.ctx, time.Second) {
		}
	}
}

// drain does the queued jobs. One that fails stays at the head of the queue.
func (g *Group) drain() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.work.jobs) > 0 {
		j, life := g.work.jobs[0], g.life
		if j.run != nil {
			g.work.since = time.Now()
			g.mu.Unlock()
			err := j.run()
			g.mu.Lock()
			if g.ctx.Err() != nil {
				return nil
			}
			if err != nil && g.work.err == nil {
				g.log.Error("the ledger's snapshot cannot be loaded", "error", err)
			}
			if g.work.since, g.work.err = (time.Time{}), err; err != nil {
				return fmt.Errorf("load the ledger's snapshot: %w", err)
			}
			if life != g.life {
				continue
			}
		}
		g.work.jobs[0] = job{}
		g.work.jobs, g.work.bytes = g.work.jobs[1:], g.work.bytes-j.bytes
		g.applied = max(g.applied, j.index)
		j.waiter.finish(nil)
		g.release()
		if j.then != nil {
			j.then()
		}
	}
	return nil
}
