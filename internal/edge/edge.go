package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/flow"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/prefix"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/edge/receivers"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/trending"
	"github.com/windsnap/windsnap/internal/edge/updater"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// The disk budgets where the settings give none, for a 32 GB disk. The log raises the first on a larger one, or if an hour takes more.
const (
	defaultHoldMB   = 16_000
	defaultOutboxMB = 12_000
)

// Options are an edge's settings and its view of the world.
type Options struct {
	Settings settings.Edge
	FS       vfs.FS
	Net      mtls.Network
	Dial     uplink.Dialer
	// Ingest takes gateways' connections: plain ones if Creds is set, or else ones that
	// Net has authenticated.
	Ingest net.Listener
	Creds  *trust.Credentials
	Web    net.Listener // If set, it is served in place of Settings.Web.
	Log    *slog.Logger
	// Protocols, if set, read turbines in place of the real OPC UA and Modbus.
	Protocols map[string]direct.Protocol
	// Yield, if set, stands in for the wait for a processor by which their readers know that the edge is busy.
	Yield func()
	// The size of the machine, against which headquarters admits rules. Zero means the usual one.
	Cores       int
	MemoryLimit int64
	// Scheduler is of those cores. The usual one doesn't look at Go's queues.
	Scheduler *sched.Scheduler
	// Used, if set, gives all the processor time that the process has had.
	Used func() time.Duration
	// Programs, if set, lets it take upgrades over the link.
	Programs *program.Store
	// Process, if set, gives the process's log and profiles, for a support bundle.
	Process func(context.Context) []records.BundleFile
}

// Edge is a running edge machine.
type Edge struct {
	opts    Options
	name    string
	boot    uint64
	started time.Time
	// hasCheckedClocks says that it has found whether the farm's are in doubt since its start.
	hasCheckedClocks atomic.Bool
	stop             context.CancelFunc
	work             sync.WaitGroup
	disk             *slowDisk

	farmSettings *farmSettings
	bundles      bundles
	restarting   chan struct{}
	deputy       atomic.Pointer[string] // The fellow that this edge last briefed.

	sched    *sched.Scheduler
	replica  *replica
	ledger   *ledger.Group
	log      *log.Log
	mesh     *mesh.Mesh
	presence *presence.Judge
	keeper   *keep.Keeper
	sources  *source.Stages
	prefixes *prefix.Stages
	runner   *flow.Runner
	notices  *notices
	uplink   *uplink.Uplink
	updater  *updater.Updater // Nil without Options.Programs.
	trends   *trending.Maker
	teller   *receivers.Teller
	accounts accounts
	web      *web.Server
	inputs   *field.Inputs
	parked   atomic.Pointer[field.Inputs] // The same, for what runs before those are made.
	readers  *direct.Readers
	counters ingest.Counters
	stalls   ingest.Stalls
	intake   intake
	holders  holders
	headroom headroom
	gate     *ingest.Gate
	holds    *ingest.Holds
	backlogs *mesh.Backlogs

	inspect     *mesh.Method[inspectionAsk, inspection]
	probe       *mesh.Method[records.Ask, []records.Probe]
	refusals    *mesh.Method[int, []records.Refusal]
	connections *mesh.Method[struct{}, []records.Connection]
	asking      chan struct{} // Full while the logs are read for somebody's question.
	control
}

func budget(mb *int64, standard int64) int64 {
	if mb != nil {
		standard = *mb
	}
	return min(standard, 1e12) * 1e6 // An exabyte stands for any more, so that no sum overflows.
}

// Start starts an edge, and returns without waiting for its farm.
// It runs by its farm's settings, over those of the options.
func Start(opts Options) (*Edge, error) {
	own := loadFarmSettings(opts)
	opts.Settings = own.effective
	e, err := start(opts, own)
	if err != nil && own.isOnTrial {
		own.file.Fail("it could not start: " + err.Error())
		return nil, errors.Join(ErrRestart, err)
	}
	return e, err
}

func start(opts Options, own *farmSettings) (*Edge, error) {
	var boot [8]byte
	_, _ = rand.Read(boot[:]) // It never fails.
	set := opts.Settings
	e := &Edge{opts: opts, name: set.Name, boot: binary.LittleEndian.Uint64(boot[:]), started: time.Now(), control: newControl()}
	e.farmSettings, e.restarting = own, make(chan struct{}, 1)
	if set.Faults {
		e.disk = &slowDisk{FS: opts.FS}
		e.opts.FS = e.disk
	}
	fs := e.opts.FS
	logOptions := log.Options{
		FS: fs, Dir: fs.PathJoin(set.Data, datadir.Log), Log: opts.Log, Synced: func(through log.Stamp) { e.keeper.Synced(through) },
		Budget: budget(set.HoldMB, defaultHoldMB), Grows: set.HoldMB == nil, PinBudget: budget(set.OutboxMB, defaultOutboxMB), Abridge: series.Abridge,
	}
	if err := e.upgradeFiles(logOptions); err != nil {
		return nil, fmt.Errorf("upgrade the data folder: %w", err)
	}
	var err error
	e.log, err = log.Open(logOptions)
	if err != nil {
		return nil, fmt.Errorf("open the log of samples: %w", err)
	}
	e.sched = cmp.Or(opts.Scheduler, sched.New(opts.Cores, nil))
	ctx, stop := context.WithCancel(sched.With(context.Background(), e.sched))
	e.stop = stop
	e.wire(ctx)
	if err := e.openTrends(); err != nil {
		stop()
		return nil, errors.Join(err, e.log.Close())
	}

	e.replica = newReplica(set.Farm, e.log, e.changed)
	e.ledger, err = ledger.Open(ledger.Config{
		Name: e.name, Peers: set.Peers, Join: set.Join, Dir: fs.PathJoin(set.Data, datadir.Ledger),
		FS: fs, Net: opts.Net, Machine: e.replica, Synced: e.replica.noteSynced, Burst: 5 * time.Second, Log: opts.Log,
	})
	if err != nil {
		stop()
		return nil, errors.Join(fmt.Errorf("open the ledger: %w", err), e.log.Close())
	}
	e.mesh.Gauges = mesh.Gauges{Sync: e.ledger.SyncTime, ProcessorTime: opts.Used, IsFull: e.sched.IsFull}
	e.replica.syncWith(e.ledger.SyncCommit)
	e.replica.showOld()
	e.loadEarlyAccounts()
	if err := e.notices.load(); err != nil {
		return nil, errors.Join(err, e.Close())
	}

	e.work.Go(func() { e.mesh.Run(ctx, e.addresses) })
	e.work.Go(func() { e.gate.Run(ctx) })
	e.work.Go(func() { e.runBacklogs(ctx) })
	e.work.Go(e.prefixes.Run)
	e.work.Go(e.runner.Run)
	for _, run := range []func(context.Context){
		e.log.Run, e.keeper.Run, e.sources.Run, e.notices.run, e.uplink.Run, e.trends.Run, e.keepReceipt,
		e.runLooks, e.runProofs, e.runAccounts, e.saveEarlyAccounts, e.shareEarlyAccounts, e.showEarlyAccounts,
		e.runDiary, e.runClockChecks, e.runControl, e.runTakingBack, e.runCuts, e.runHeadroom, e.followFaults, e.replica.runReleases, e.watchHolds, e.listHolds,
	} {
		e.work.Go(func() { run(ctx) })
	}
	e.work.Go(func() {
		defer e.stalls.Watch(ctx)()
		ingest.Serve(ctx, opts.Ingest, sink{e}, ingest.Options{Farm: set.Farm, Credentials: opts.Creds, Counters: &e.counters, Log: opts.Log, Stalls: &e.stalls, Gate: e.gate, SlowSince: e.slowSince})
	})
	if err := e.startField(ctx); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.web, err = web.Start(web.Options{
		Backend: backend{e}, Node: set.Node, Farm: set.Farm, Faults: set.Faults, FS: fs, Creds: opts.Creds, Listener: opts.Web, Log: opts.Log,
	})
	if err != nil {
		return nil, errors.Join(err, e.Close())
	}
	if err := e.startTelling(ctx); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.work.Go(func() { e.followSettings(ctx) })
	if e.updater != nil {
		e.work.Go(func() { e.updater.Run(ctx) })
	}
	e.work.Go(func() { e.runBundles(ctx) })
	return e, nil
}

// wire makes the parts that samples and alerts pass through, in that order.
func (e *Edge) wire(ctx context.Context) {
	logger := e.opts.Log
	e.presence = presence.New(e.name, e.boot, time.Now(), &e.stalls.Freezes, e.loadDiary())
	e.mesh = mesh.New(e.name, e.boot, e.opts.Net, logger)
	e.keeper = keep.New(keep.Options{
		Self: e.name, Boot: e.boot, Mesh: e.mesh, Cores: e.opts.Cores, Scheduler: e.sched, Arrived: e.arrived,
		Listed: func(ctx context.Context, turbines []int) (uint64, error) { return e.sources.AwaitReport(ctx, turbines) },
		Read:   e.Read, Commit: e.Commit, Pin: e.pinNow,
	}, e.log)
	e.backlogs = mesh.NewBacklogs(e.mesh, func(ctx context.Context) { e.runner.AwaitPushes(ctx) })
	e.gate = ingest.NewGate(e.opts.Cores, e.backlogs.WorkedOff)
	e.holds = ingest.NewHolds(&e.stalls)
	e.gate.NoteWaitsIn(e.holds)
	e.readers = e.newReaders()
	e.sources = source.New(source.Options{
		Self: e.name, Mesh: e.mesh, Backlogs: e.backlogs, Keeper: e.keeper, Ledger: e, Presence: e.presence, Unlisted: e.tellUnlisted,
		Gaps: e.explainedGaps, LoggedThrough: e.loggedThrough, Orphaned: e.readers.Orphaned,
	})
	e.runner = flow.NewRunner(ctx, e.name, flowFarm{e})
	e.prefixes = prefix.New(ctx, prefix.Options{Self: e.name, Mesh: e.mesh, Farm: flowFarm{e}, Tasks: e.runner})
	e.runner.SetPrefixes(e.prefixes)
	e.sources.SetReader(e.prefixes)
	e.sources.Lull, e.runner.EndLull = flowFarm{e}.lull, e.sources.EndLull
	e.notices = newNotices(ctx, e)
	e.mesh.Handle(mesh.Unlisted, e.receiveUnlisted)
	e.mesh.Handle(mesh.Parked, e.receiveParked)
	e.updater = e.newUpdater()
	e.uplink = newUplink(e)
	e.teller = e.newTeller()
	e.serveAccounts()
	e.serveBundles()
	e.inspect = mesh.NewMethod(e.mesh, mesh.Inspect, e.answerInspect)
	e.probe = mesh.NewMethod(e.mesh, mesh.Probe, e.answerProbe)
	e.refusals = mesh.NewMethod(e.mesh, mesh.Refusals, e.answerRefusals)
	e.asking = make(chan struct{}, 1)
}

// Web returns the edge's API server.
func (e *Edge) Web() *web.Server { return e.web }

// Close stops the edge and all its goroutines.
func (e *Edge) Close() error {
	if e.web != nil {
		e.web.Close()
	}
	e.stop()
	e.work.Wait()
	e.runner.Wait()
	return errors.Join(e.log.Close(), e.ledger.Close())
}

// addresses returns where the farm's edges listen.
func (e *Edge) addresses() map[string]string {
	addrs := map[string]string{}
	for _, m := range e.ledger.Members() {
		addrs[m.Name] = m.Addr
	}
	return addrs
}
