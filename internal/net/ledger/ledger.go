// Package ledger keeps one ordered list of commands on a small group of machines,
// with Raft: a farm's edges, or headquarters.
//
// A command that was applied anywhere is fsynced on a majority, and is applied at
// most once, in the same place, on every member.
//
// A member is a name with a random identity, which belongs to its log. A machine
// whose log is missing, damaged or older than others remember takes a new identity,
// and so has no vote until it has caught up.
//
// One mutex guards a Group, and nothing waits while holding it. The disk, the
// Machine and each connection have a goroutine of their own, so none delays another.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

// MaxCommand is the limit on a command's size.
const MaxCommand = 48 << 20

// Errors that callers act on.
var (
	ErrClosed = errors.New("the ledger is closed")
	// ErrBusy means that too much is waiting already. The command was not taken.
	ErrBusy = errors.New("too many changes are waiting to be recorded")
	// ErrUnknown means that this machine fell too far behind to learn a command's fate.
	ErrUnknown = errors.New("the change may or may not have been recorded")
	// ErrTooFew means that Remove was refused.
	ErrTooFew = errors.New("too few machines would be running to go on")
)

// Machine is the state that the commands build. Its methods are called one at a
// time. They may call any method of the Group that takes no context, except Close.
type Machine interface {
	// Apply must be deterministic. It may keep cmd, but not change it. Indexes rise, with gaps.
	Apply(index uint64, cmd []byte)
	// Snapshot returns a function that encodes the whole state as it is now. Later commands don't wait for that.
	Snapshot() func() []byte
	// Restore replaces the whole state. After an error it is called again.
	Restore([]byte) error
}

// Config describes one member.
type Config struct {
	Name string
	// Peers has the address of every founder, this machine included. A new group
	// starts once they have all met, without those that Join. With Join, it has this machine and any members.
	Peers map[string]string
	// Join asks an existing group to add this name.
	Join    bool
	Dir     string
	FS      vfs.FS
	Net     mtls.Network
	Machine Machine
	Log     *slog.Logger

	// Synced, if set, is told how far this disk has the commit index. Only so much is applied after a power cut, until there is a quorum.
	Synced func(commit uint64)
	// LogBytes is how far the log grows between snapshots; 2 MiB if zero. Up to four times
	// as much stays in memory, for members that are away or behind.
	LogBytes int
	// Spare is how many bytes of the disk the log sets aside beyond its end, so that it can go on for a while if that fills.
	Spare int
	// Burst is how long a full log waits for a burst of commands to pass. Members then take their snapshots in turn, over as long again.
	Burst time.Duration
	// Lazy lets Open return before the Machine has been replayed.
	Lazy bool
	// Seeded says that the Machine has state of its own, as after a restore. If a
	// group is to be founded, it starts from that state.
	Seeded bool
	// Mixed lets members of earlier releases take part, and open this one's log. The Machine must then keep them from harm.
	Mixed bool
}

// Member is one machine of the group.
type Member struct {
	Name, Addr string
	Voter      bool   // False while it catches up.
	ID         uint64 // Random. A machine that takes the name over has another.
}

// Group is this machine's part in the group. It is safe for concurrent use.
type Group struct {
	cfg     Config
	log     *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	lock    io.Closer
	wake    bell
	elected bell

	mu sync.Mutex
	*life
	contacts map[string]*contact
	earlier  map[string]time.Time // When each member of an earlier release last called.
	links    map[string]*link
	requests requests
	strained bool
	favour   favour
	cold     coldStart
	disk     diskQueue
	work     workQueue
}

// Open reads the log, replays it into the Machine as far as it is known to be
// committed, and starts to take part.
func Open(cfg Config) (*Group, error) {
	if cfg.Peers[cfg.Name] == "" && (len(cfg.Peers) > 0 || cfg.Join) {
		return nil, fmt.Errorf("the list of peers lacks this machine, %q", cfg.Name)
	}
	if cfg.LogBytes == 0 {
		cfg.LogBytes = 2 << 20
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if err := durable.MakeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, fmt.Errorf("make the ledger's folder: %w", err)
	}
	lock, err := cfg.FS.Lock(cfg.FS.PathJoin(cfg.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", cfg.Dir, err)
	}
	g := &Group{
		cfg: cfg, log: cfg.Log, lock: lock, wake: newBell(), elected: newBell(),
		contacts: map[string]*contact{}, earlier: map[string]time.Time{}, links: map[string]*link{},
		requests: requests{session: random()},
		disk:     diskQueue{wake: newBell()}, work: workQueue{wake: newBell()},
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	if err = g.load(); err == nil && !cfg.Lazy {
		err = g.drain()
	}
	if err != nil {
		g.cancel()
		return nil, errors.Join(err, lock.Close())
	}
	listener := cfg.Net.Listen(service(cfg.protocol()))
	g.running.Go(func() { mtls.Serve(g.ctx, listener, g.receive) })
	for protocol := uint32(firstProtocol); protocol < cfg.protocol(); protocol++ {
		earlier := cfg.Net.Listen(service(protocol))
		g.running.Go(func() { mtls.Serve(g.ctx, earlier, g.turnAway) })
	}
	g.running.Go(g.runDisk)
	g.running.Go(g.runMachine)
	g.running.Go(g.runClock)
	return g, nil
}

// Close ends every goroutine. It waits for a call to the Machine that is under way.
func (g *Group) Close() error {
	g.mu.Lock()
	lock := g.lock
	g.lock = nil
	g.cancel()
	g.mu.Unlock()
	g.running.Wait()
	if lock == nil {
		return nil
	}
	return lock.Close()
}

// Context ends when Close is called. From then on a Machine may give up its work
// halfway, as the Group ignores the results.
func (g *Group) Context() context.Context { return g.ctx }

// Leader returns the leader's name, or "" if none was heard from in the last second.
// A leader that has not heard from a majority in that time returns "" too.
func (g *Group) Leader() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	lately := func(s seat) bool {
		c := g.contacts[s.Name]
		return s.ID == g.self.ID || c != nil && time.Since(c.stepped) < time.Second
	}
	leader := g.roster.byID(g.lead)
	if leader == nil || g.removed || !lately(*leader) || g.leads() && !g.roster.majority(lately, raft.None) {
		return ""
	}
	return leader.Name
}

// Ready reports whether the Machine has caught up with a leader since this machine
// started, or last took a new identity.
func (g *Group) Ready() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ready && !g.removed
}

// Retired reports whether this machine knows that it has been taken out of its group.
func (g *Group) Retired() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.removed
}

// Incarnation is a random number that the group drew when it was founded. It is
// zero until this machine belongs to one.
func (g *Group) Incarnation() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.self.Group | g.founding
}

// Members lists the group by name. It is empty until this machine belongs to one.
func (g *Group) Members() []Member {
	g.mu.Lock()
	defer g.mu.Unlock()
	var members []Member
	for _, s := range g.roster.Seats {
		members = append(members, Member{Name: s.Name, Addr: s.Addr, Voter: s.Voter, ID: s.ID})
	}
	return members
}

// Problem says in plain words what a person needs to put right, or is "".
func (g *Group) Problem() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.disk.err != nil:
		return "the ledger cannot be written to disk: " + g.disk.err.Error()
	case g.work.err != nil:
		return "the ledger's snapshot cannot be loaded: " + g.work.err.Error()
	}
	return cmp.Or(g.releaseProblem(), g.membershipProblem())
}

// HungAfter is how long a write takes, before its disk counts as hanging.
const HungAfter = 8 * time.Second

// Stalled reports whether this machine's disk fails or hangs. Since it acknowledges
// nothing, the leader soon stops sending to it, and its Machine falls behind.
func (g *Group) Stalled() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.disk.err != nil || !g.disk.since.IsZero() && time.Since(g.disk.since) > HungAfter
}

// Applying reports whether the Machine is working through commands that are committed.
func (g *Group) Applying() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.work.jobs) > 0 && g.work.err == nil && g.ctx.Err() == nil
}

// Strain says whether this machine is a poor choice as leader. If so, it leads only
// while no other will do.
func (g *Group) Strain(strained bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.strained = strained
}

// Remove retires a name. It refuses if those who remain could not go on.
func (g *Group) Remove(ctx context.Context, name string) error {
	if err := g.Barrier(ctx); err != nil {
		return err
	}
	for first := true; ; first = false {
		if done, err := g.tryRemove(name, first); done || err != nil {
			return err
		}
		select {
		case <-time.After(tick):
		case <-ctx.Done():
			return ctx.Err()
		case <-g.ctx.Done():
			return ErrClosed
		}
	}
}

func (g *Group) tryRemove(name string, first bool) (done bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.roster.byName(name)
	switch {
	case s == nil && first:
		return false, fmt.Errorf("no machine is named %q", name)
	case s == nil, g.removed && name == g.cfg.Name:
		return true, nil
	case !g.roster.majority(g.present, s.ID):
		return false, fmt.Errorf("without %s, %w", name, ErrTooFew)
	}
	g.proposeChange(change{Op: retire, Name: name, ID: s.ID})
	g.advance()
	return false, nil
}

// bell wakes one goroutine, and never blocks the ringer.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	chans.Signal(b)
}

// wait reports false once ctx has ended.
func (b bell) wait(ctx context.Context) bool {
	select {
	case <-b:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(t T) bool { return t == item })
}
