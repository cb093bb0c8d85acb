// Package edge wires one edge machine together: its ledger, store, mesh, tasks,
// uplink, ingest and API. The logic is in those packages.
package edge

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/task"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// The disk budgets where the settings give none, for a 32 GB disk.
const (
	defaultHoldMB   = 8_000
	defaultOutboxMB = 12_000
)

// The kinds of message and call that edges add to pubsub's.
const (
	kindPending = pubsub.NextKind + iota
	kindInspect
	kindProbe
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
}

// Edge is a running edge machine.
type Edge struct {
	opts    Options
	name    string
	boot    uint64
	started time.Time
	stop    context.CancelFunc
	work    sync.WaitGroup
	disk    *slowDisk

	replica  *replica
	ledger   *ledger.Group
	store    *history.Store
	mesh     *mesh.Mesh
	node     *pubsub.Node
	runner   *task.Runner
	uplink   *uplink.Uplink
	web      *web.Server
	inputs   *field.Inputs
	counters ingest.Counters
	intake   intake

	inspect *mesh.Method[struct{}, inspection]
	probe   *mesh.Method[records.Ask, []records.Probe]
	control
}

func budget(mb *int64, standard int64) int64 {
	if mb != nil {
		standard = *mb
	}
	return standard * 1e6
}

// Start starts an edge, and returns without waiting for its farm.
func Start(opts Options) (*Edge, error) {
	var boot [8]byte
	_, _ = rand.Read(boot[:]) // It never fails.
	set := opts.Settings
	e := &Edge{opts: opts, name: set.Name, boot: binary.LittleEndian.Uint64(boot[:]), started: time.Now(), control: newControl()}
	if set.Faults {
		e.disk = &slowDisk{FS: opts.FS}
		e.opts.FS = e.disk
	}
	fs := e.opts.FS
	var err error
	e.store, err = history.Open(history.Options{
		FS: fs, Dir: fs.PathJoin(set.Data, "samples"), Log: opts.Log,
		HoldBudget: budget(set.HoldMB, defaultHoldMB), OutboxBudget: budget(set.OutboxMB, defaultOutboxMB),
	})
	if err != nil {
		return nil, fmt.Errorf("open the stored samples: %w", err)
	}
	proposer, err := task.NewProposer(task.ProposerOptions{
		Self: e.name, FS: fs, Dir: set.Data, Log: opts.Log, Show: e.showPending,
		Commit: func(ctx context.Context, p *state.Progress) error { return e.Commit(ctx, state.Command{Progress: p}) },
	})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	e.stop = stop
	e.mesh = mesh.New(e.name, e.boot, opts.Net, opts.Log)
	e.node = pubsub.New(pubsub.Options{Self: e.name, Mesh: e.mesh, Store: e.store, Led: e.led.Load, Started: e.started, Log: opts.Log})
	e.runner = task.NewRunner(ctx, e.node, proposer)
	e.node.Subscribe(e.runner)
	e.uplink = uplink.New(uplink.Options{Self: e.name, HQ: set.HQ, Dial: opts.Dial, Farm: uplinkFarm{e}, Log: opts.Log})
	e.mesh.Handle(kindPending, e.receivePending)
	e.inspect = mesh.NewMethod(e.mesh, kindInspect, e.answerInspect)
	e.probe = mesh.NewMethod(e.mesh, kindProbe, e.answerProbe)

	e.replica = newReplica(set.Farm, e.changed)
	e.ledger, err = ledger.Open(ledger.Config{
		Name: e.name, Peers: set.Peers, Join: set.Join, Dir: fs.PathJoin(set.Data, "ledger"),
		FS: fs, Net: opts.Net, Machine: e.replica, Log: opts.Log,
	})
	if err != nil {
		stop()
		return nil, fmt.Errorf("open the ledger: %w", err)
	}
	if err := e.loadShown(); err != nil {
		return nil, errors.Join(err, e.Close())
	}

	e.work.Go(func() { e.mesh.Run(ctx, e.addresses) })
	for _, run := range []func(context.Context){e.node.Run, proposer.Run, e.uplink.Run, e.runControl, e.runSweeps, e.runFlushes, e.runSaves, e.runAdoptions, e.runTellings} {
		e.work.Go(func() { run(ctx) })
	}
	e.work.Go(func() {
		ingest.Serve(ctx, opts.Ingest, sink{e}, ingest.Options{Farm: set.Farm, Credentials: opts.Creds, Counters: &e.counters, Log: opts.Log})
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
	return e, nil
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
	e.store.Close()
	return e.ledger.Close()
}

// addresses returns where the farm's edges listen.
func (e *Edge) addresses() map[string]string {
	addrs := map[string]string{}
	for _, m := range e.ledger.Members() {
		addrs[m.Name] = m.Addr
	}
	return addrs
}
