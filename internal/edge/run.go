package edge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/windsnap/windsnap/internal/base/crowd"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/setback"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/base/version"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/support"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Run runs an edge on this machine's disk and network until ctx ends, or programs, which may be nil, has chosen another.
func Run(ctx context.Context, set settings.Edge, programs *program.Store) (err error) {
	logbook := support.OpenLogbook(filepath.Join(set.Data, datadir.Messages))
	defer logbook.Close()
	log := slog.New(slog.NewMultiHandler(slog.Default().Handler(), slog.NewTextHandler(logbook, nil)))
	kept := slog.New(slog.NewTextHandler(logbook, nil)) // For what the caller logs in its own way.
	kept.Info("starting", "version", version.String())
	defer func() { kept.Info("stopped", "error", err) }()
	return setback.Rerun(ctx, func(ctx context.Context) error {
		for {
			err := runOnce(ctx, set, programs, log, logbook)
			if programs != nil && programs.HasSwitched() {
				return errors.Join(program.ErrSwitch, err)
			} else if !errors.Is(err, ErrRestart) {
				return err
			} else if ctx.Err() != nil {
				return nil
			}
			log.Info("starting again", "why", err)
		}
	})
}

func runOnce(ctx context.Context, set settings.Edge, programs *program.Store, log *slog.Logger, logbook *support.Logbook) error {
	creds, err := trust.Load(set.Data)
	if err != nil {
		return err
	}
	if id := creds.Identity(); id.Role != trust.Edge || id.Farm != set.Farm || id.Name != set.Name {
		return fmt.Errorf("the certificate in %s is for %v, but the settings are for edge %s of farm %d", set.Data, id, set.Name, set.Farm)
	}
	if err := enrol.Recall(&set.Node, creds); err != nil {
		return err
	}
	network, err := mtls.NewTLS(set.Listen, creds)
	if err != nil {
		return err
	}
	defer network.Close()
	gateways, err := net.Listen("tcp", set.Ingest)
	if err != nil {
		return err
	}
	defer gateways.Close()
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return fmt.Errorf("find how much memory this machine has: %w", err)
	}
	guard := enrol.Guard{Creds: creds}
	e, err := Start(Options{
		Settings: set, FS: durable.Disk, Net: guard.Network(network), Ingest: gateways, Creds: creds, Log: log, Process: logbook.Files, Programs: programs,
		Cores: runtime.GOMAXPROCS(0), MemoryLimit: int64(memory), Scheduler: sched.New(runtime.GOMAXPROCS(0), crowd.Wait), Used: crowd.Used,
		Dial: func(ctx context.Context, addr string, opts satlink.Options) (satlink.Conn, error) {
			return guard.Link(satlink.Dial(ctx, addr, creds, opts))
		},
	})
	if err != nil {
		return err
	}
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		select {
		case <-e.Restarting():
			end(ErrRestart)
		case <-life.Done():
		}
	}()
	e.keepCredentials(life)
	if err := e.Close(); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(life)
}
