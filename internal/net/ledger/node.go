package ledger

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader sends a heartbeat each tick. A follower stands after 5 to 9 without one.
	tick          = 100 * time.Millisecond
	electionTicks = 5
	// retryAfter is how long a request to the leader may go unanswered.
	retryAfter = 300 * time.Millisecond

	// maxBacklog bounds, each on its own, what waits for a leader, the disk and the Machine.
	maxBacklog = 64 << 20
	// entryWeight is what an entry costs beyond its data, in memory and in frames.
	entryWeight = 512

	slowAfter  = 300 * time.Millisecond // A member this far behind is no choice as leader,
	slowFor    = 5 * time.Second        // for so long.
	stuckAfter = 2 * time.Second        // A leader this far behind gives way.
)

// life is all that belongs to one identity in one run.
type life struct {
	self identity
	// saved says that self is on disk. Until then the member is silent.
	saved    bool
	founding uint64 // The incarnation of a group that this member is about to found.

	boot       uint64 // Tells this life from others of the same identity.
	began      time.Time
	bootSerial uint64 // The log's serial when it was read.
	serial     uint64 // That of this life's last fsync.
	seen       map[uint64]sighting
	introduced bool
	removed    bool
	spurious   string // A member of the group that this one was wrongly founded beside.

	node   *raft.RawNode
	store  *raft.MemoryStorage
	hard   *pb.HardState
	lead   uint64
	roster roster

	candidacy candidacy
	handover  handover
	deposal   deposal

	assigned      uint64 // To the Machine. The roster has got that far.
	applied       uint64 // By the Machine.
	ready         bool
	grown         int // The log's weight since the snapshot.
	snapshotBytes int
	snapshotting  bool
	snapshotDue   bool
	fullAt        time.Time // Since when the log has been long enough for a snapshot.

	reviewedAt, changedAt, slowAt, yieldedAt time.Time
}

func random() uint64 { return rand.Uint64()>>1 | 1 }

// check panics on an error that only a bug here can cause.
func check(err error) {
	if err != nil {
		panic(fmt.Errorf("ledger: %w", err))
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func weigh(entries []*pb.Entry) int {
	n := 0
	for _, e := range entries {
		n += len(e.Data) + entryWeight
	}
	return n
}

// renew begins a life with a new identity and an empty log.
func (g *Group) renew(self identity) {
	self.ID = random()
	check(g.begin(self, raft.NewMemoryStorage()))
}

func (g *Group) begin(self identity, store *raft.MemoryStorage) error {
	g.life = &life{self: self, boot: random(), began: time.Now(), seen: map[uint64]sighting{}, store: store}
	g.disk.entries, g.disk.promises, g.disk.bytes, g.disk.rewrite = nil, nil, 0, true
	g.disk.wake.ring()
	g.dropWork()
	g.requests.restart()
	for name := range g.links {
		g.unlink(name)
	}
	if snap := must(store.Snapshot()); !raft.IsEmptySnap(snap) {
		if err := g.install(snap); err != nil {
			return err
		}
	}
	g.startRaft()
	return nil
}

func (g *Group) startRaft() {
	g.hard, _, _ = g.store.InitialState()
	g.node = must(raft.NewRawNode(&raft.Config{
		ID: g.self.ID, Storage: g.store, Logger: newRaftLogger(g.log),
		HeartbeatTick: 1, ElectionTick: electionTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 16 << 20,
		MaxUncommittedEntriesSize: maxBacklog,
	}))
}

func (g *Group) leads() bool { return g.lead == g.self.ID }

// established reports whether this member leads and knows all that is committed.
func (g *Group) established() bool {
	term, err := g.store.Term(g.hard.GetCommit())
	return g.leads() && err == nil && term == g.hard.GetTerm()
}

// active reports whether this member may take part in Raft.
func (g *Group) active() bool { return g.saved && g.introduced && !g.removed }

func (g *Group) backedUp() bool { return g.disk.bytes > maxBacklog || g.work.bytes > maxBacklog }

// step ignores errors: they mean a dropped proposal or an unknown sender.
func (g *Group) step(m *pb.Message) { _ = g.node.Step(m) }

// deliver takes a message from another member.
func (g *Group) deliver(m *pb.Message) {
	switch t := m.GetType(); {
	case !g.active() || m.GetTo() != g.self.ID || g.passesOver(m):
	case t == pb.MsgHeartbeat && m.GetCommit() > must(g.store.LastIndex()):
		g.rejoin("the leader knows of entries that this log has lost")
	case g.backedUp() && (t == pb.MsgApp || t == pb.MsgSnap || t == pb.MsgProp):
	case t == pb.MsgReadIndex && !g.established():
		// A lone voter would answer from a commit index that a crash has set back.
	case t == pb.MsgVoteResp && m.GetReject() && m.GetTerm() == g.candidacy.term:
		g.candidacy.refused[m.GetFrom()] = true
		g.step(m)
	default:
		g.step(m)
	}
}

// advance hands out all the work that Raft has. Every event ends with it.
func (g *Group) advance() {
	for g.submit(); g.node.HasReady(); g.submit() {
		rd := g.node.Ready()
		if rd.SoftState != nil && rd.Lead != g.lead {
			g.lead = rd.Lead
			g.requests.leaderChanged()
			if g.leads() {
				g.elected.ring()
				g.log.Info("leading the ledger", "term", g.node.BasicStatus().GetTerm())
			}
		}
		for _, m := range rd.Messages {
			g.route(m)
		}
		for _, state := range rd.ReadStates {
			g.answered(state)
		}
	}
}

func (g *Group) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		g.enqueue(m)
	case raft.LocalApplyThread:
		g.commit(m.Entries)
		for _, r := range m.Responses {
			g.step(r)
		}
	case g.self.ID:
		g.step(m)
	default:
		if m.GetType() == pb.MsgVote {
			g.noteCandidacy(m.GetTerm())
		}
		if m.GetType() != pb.MsgPreVote || g.isDeposing() || !g.holdsBack() {
			g.send(m)
		}
	}
}

func (g *Group) runClock() {
	clock := clock{due: time.Now().Add(1 + rand.N(tick))}
	timer := time.NewTimer(time.Until(clock.due))
	defer timer.Stop()
	var early <-chan time.Time
	onEarly := func() {
		if wait := g.standEarly(); wait > 0 {
			early = time.After(wait)
		}
	}
	onTick := func() {
		onEarly()
		g.tick()
		timer.Reset(clock.next(time.Now(), g.unled()))
	}
	for event := g.review; ; {
		g.mu.Lock()
		event()
		g.advance()
		g.mu.Unlock()
		select {
		case <-timer.C:
			event = onTick
		case <-early:
			event = onEarly
		case <-g.wake:
			event = func() {}
		case <-g.ctx.Done():
			return
		}
	}
}

// unled returns for how long this member has heard nothing from a leader, or forever if it knows none.
func (g *Group) unled() time.Duration {
	if g.leads() {
		return 0
	}
	if s := g.roster.byID(g.lead); s != nil && g.contacts[s.Name] != nil {
		return time.Since(g.contacts[s.Name].stepped)
	}
	return forever
}

func age(t time.Time) time.Duration {
	if t.IsZero() {
		return 0
	}
	return time.Since(t)
}

func (g *Group) tick() {
	behind := max(age(g.disk.since), age(g.work.since))
	if g.disk.err != nil || g.work.err != nil || g.strained {
		behind = stuckAfter
	}
	if behind >= slowAfter {
		g.slowAt = time.Now()
	}
	g.syncCommit()
	// An election needs an fsync on each side. Time spent waiting for one does not
	// count, or slow disks would start one election after another.
	if g.active() && (g.leads() || age(g.disk.since) < tick && g.disk.err == nil && !g.awaitsSlowVote()) {
		g.node.Tick()
		g.renewOffer()
		g.standForHeir()
	}
	if g.leads() && behind >= stuckAfter && time.Since(g.yieldedAt) > stuckAfter {
		g.yield()
	}
	if !g.ready || time.Since(g.reviewedAt) > reviewEvery-tick/2 {
		g.review()
	}
}

// yield hands the lead to the healthy voter that has the most.
func (g *Group) yield() {
	var best, most uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		s := g.roster.byID(id)
		if id != g.self.ID && s.Voter && g.present(*s) && !g.contacts[s.Name].card.Slow && pr.Match >= most {
			best, most = id, pr.Match
		}
	})
	if best != raft.None {
		g.log.Warn("handing over the lead, as this machine is not keeping up", "to", g.roster.byID(best).Name)
		g.yieldedAt = time.Now()
		g.node.TransferLeader(best)
	}
}

// newRaftLogger keeps the library's running commentary at debug level.
func newRaftLogger(log *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(log.Handler(), slog.LevelDebug)}
}
