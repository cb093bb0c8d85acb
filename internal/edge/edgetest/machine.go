package edgetest

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Machine is one process of an edge, as far as its keeper, on a disk and a network in memory.
type Machine struct {
	Disk     *vfs.MemFS
	Log      *log.Log
	Mesh     *mesh.Mesh
	Keeper   *keep.Keeper
	Presence *presence.Judge
	// Arrived, if set before Start, is given each entry that the machine logs.
	Arrived func(*log.Entry)
	// Commit, if set before Start, is given its keeper's commands.
	Commit func(context.Context, state.Command) error
	// Led, if set before Start, says whether it has a leader.
	Led func() bool
	// SyncTakes is how many nanoseconds each sync of its disk takes.
	SyncTakes atomic.Int64
	// Syncs counts those.
	Syncs atomic.Int64

	read  atomic.Pointer[func(func(*state.State))]
	sched *sched.Scheduler
	clogs atomic.Int64
	host  *memnet.Host
	stop  func()
}

// NewMachine opens a machine's log. Its boot is that of Live.
func NewMachine(t *testing.T, world *memnet.World, name string, disk *vfs.MemFS) *Machine {
	return NewMachineWithBudget(t, world, name, disk, 1<<30)
}

// NewMachineWithBudget is NewMachine for a log that keeps only so many bytes.
func NewMachineWithBudget(t *testing.T, world *memnet.World, name string, disk *vfs.MemFS, budget int64) *Machine {
	m := &Machine{Disk: disk, Arrived: func(*log.Entry) {}, host: world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name})}
	m.Commit = func(context.Context, state.Command) error { return nil }
	m.sched = sched.New(1, m.crowd)
	m.Led = func() bool { return true }
	quiet, boot := slog.New(slog.DiscardHandler), Live(name).Boot
	var err error
	m.Log, err = log.Open(log.Options{
		FS: errorfs.Wrap(disk, errorfs.InjectorFunc(m.delaySync)), Dir: "log", Budget: budget, PinBudget: 1 << 30, Log: quiet,
		Synced: func(through log.Stamp) { m.Keeper.Synced(through) }, Abridge: series.Abridge,
	})
	if err != nil {
		t.Fatal(err)
	}
	m.Presence = presence.New(name, boot, time.Now(), new(presence.Freezes), nil)
	m.Mesh = mesh.New(name, boot, m.host, quiet)
	m.Keeper = keep.New(keep.Options{
		Self: name, Boot: boot, Mesh: m.Mesh, Arrived: func(e *log.Entry) { m.Arrived(e) },
		Listed: func(context.Context, []int) (uint64, error) { return 0, nil },
		Commit: func(ctx context.Context, c state.Command) error { return m.Commit(ctx, c) },
		Read: func(f func(*state.State)) {
			if read := m.read.Load(); read != nil {
				(*read)(f)
			}
		},
		Pin: func(context.Context) error { return nil },
	}, m.Log)
	return m
}

// ReadFrom gives its keeper a ledger, also while it runs. Until then it has none.
func (m *Machine) ReadFrom(read func(func(*state.State))) { m.read.Store(&read) }

// Clog has work of some class keep the machine's one processor busy, until it is freed.
func (m *Machine) Clog(t *testing.T, class sched.Class) (free func()) {
	turn, err := sched.Take(sched.As(sched.With(t.Context(), m.sched), class))
	if err != nil {
		t.Fatal(err)
	}
	m.clogs.Add(1)
	return func() {
		m.clogs.Add(-1)
		turn.Leave()
	}
}

func (m *Machine) crowd() int {
	if m.clogs.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return int(m.clogs.Load())
}

func (m *Machine) delaySync(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		m.Syncs.Add(1)
		time.Sleep(time.Duration(m.SyncTakes.Load()))
	}
	return nil
}

// Start runs the machine and some more of its parts, among a farm's edges, until Stop or the test's end.
func (m *Machine) Start(t *testing.T, edges []string, parts ...func(context.Context)) {
	addresses := map[string]string{}
	for _, edge := range edges {
		addresses[edge] = edge
	}
	ctx, cancel := context.WithCancel(sched.With(t.Context(), m.sched))
	var work sync.WaitGroup
	work.Go(func() { m.Mesh.Run(ctx, func() map[string]string { return addresses }) })
	for _, run := range append(parts, m.Log.Run, m.Keeper.Run, m.runLooks) {
		work.Go(func() { run(ctx) })
	}
	m.stop = sync.OnceFunc(func() {
		cancel()
		work.Wait()
		m.host.Close()
		if err := m.Log.Close(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(m.stop)
}

func (m *Machine) runLooks(ctx context.Context) {
	for beat := true; beat; beat = chans.Sleep(ctx, mesh.Beat) {
		sight := presence.Sight{Beat: true, Ready: true, InReach: m.Mesh.Statuses(), HearsPeer: m.Mesh.HearsAPeer()}
		if m.Led() {
			sight.Leader = m.Keeper.Self
		}
		m.Presence.Step(time.Now(), sight)
	}
}

// Stop ends the process, and returns what a power cut would have left of its disk.
func (m *Machine) Stop() *vfs.MemFS {
	left := m.Disk.CrashClone(vfs.CrashCloneCfg{})
	m.stop()
	return left
}
