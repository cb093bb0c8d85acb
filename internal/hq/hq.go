// Package hq is one headquarters machine. It takes farms' connections, stores what
// they send, gives them their rules, and serves the API.
//
// Every machine does all of that by itself, through the replicated archive, and
// acknowledges nothing before the archive has it. Machines learn of one another's
// work only from the archive's batches. The archive's leader also judges snapshots,
// delivers webhooks and applies retention; it keeps nothing that its successor
// cannot read back.
package hq

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/crowd"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/setback"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/judge"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
)

// writeLimit is how long a write may wait for the other machines.
const writeLimit = 15 * time.Second

// GCPercent is for the program to give the collector. Storms on 100 farms keep about 1 GiB
// in use, which Go's default would double.
const GCPercent = 40

// Options is what a machine runs on.
type Options struct {
	Settings settings.HQ
	FS       vfs.FS
	Net      mtls.Network     // Reaches the other headquarters machines.
	Listener satlink.Listener // Accepts farms. The HQ closes it.
	Log      *slog.Logger

	// Creds and WebListener are as in web.Options, and may be nil.
	Creds       *trust.Credentials
	WebListener net.Listener
	// Hooks carries webhooks. Nil uses the real network.
	Hooks http.RoundTripper
	// Used, if set, gives all the processor time that the process has had. It tells a busy machine from a slow one.
	Used func() time.Duration
}

// HQ is a running machine. It implements model.Backend and model.Headquarters.
type HQ struct {
	lastWords  sync.Map // Each farm's lastWord.
	messengers sync.Map // Its keys are their sessions.
	coverage   sync.Map // Each farm's record of that, as last decoded.

	opts    Options
	log     *slog.Logger
	archive *archive.Archive
	server  *web.Server
	feed    *model.Feed
	backups *backup.Schedule // Nil if this machine takes none.
	started sample.Time
	queues
	pieceWriter pieceWriter
	lists       fleetLists
	trends      trends
	slowness    slowness

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mirror mirror
	rules  ruleCache
	live   liveCache
	judge  atomic.Pointer[judge.Panel] // Nil unless this machine leads.
	// currentAt is the latest moment at which this machine is known to have had every change.
	currentAt atomic.Pointer[time.Time]
	// hasSaidRelease is set once the others can read which release this process is of.
	hasSaidRelease atomic.Bool
	// hasLeave says that this machine is being retired, and that the others have its data.
	hasLeave atomic.Bool
	// misshelved says that an active alert may be out of step with the shelves.
	misshelved atomic.Bool
	// misread has the leader's problems with rules that still run as an earlier release read them.
	misread atomic.Pointer[[]string]
	// hookEvents wakes the delivery of webhooks.
	hookEvents chan struct{}

	mu       sync.Mutex
	sessions map[int]*session // By farm.
	received map[int]int64    // Bytes, by farm.
	unled    map[int]unled    // By farm.
	asks     map[question]chan *records.Answer
}

// Run runs a machine on the real disk and network until ctx ends.
func Run(ctx context.Context, s settings.HQ) error {
	return runWithRoom(ctx, web.Options{Node: s.Node, FS: vfs.Default, Log: slog.Default()}, func() error {
		return setback.Rerun(ctx, func(ctx context.Context) error { return runOnce(ctx, s) })
	})
}

func runOnce(ctx context.Context, s settings.HQ) error {
	creds, err := trust.Load(s.Data)
	if err != nil {
		return err
	}
	if id := creds.Identity(); id.Role != trust.HQ || id.Name != s.Name {
		return fmt.Errorf("the credentials in %s are for %s, and not for headquarters machine %s", s.Data, id, s.Name)
	}
	if restored, err := archive.Restored(vfs.Default, filepath.Join(s.Data, datadir.Archive)); err != nil {
		return err
	} else if restored {
		enrol.BeginAgain(&s.Node, creds)
	} else if err := enrol.Recall(&s.Node, creds); err != nil {
		return err
	}
	network, err := mtls.NewTLS(s.Listen, creds)
	if err != nil {
		return err
	}
	defer network.Close()
	listener, err := satlink.Listen(s.Listen, creds)
	if err != nil {
		return err
	}
	guard := enrol.Guard{Creds: creds}
	h, err := Start(Options{
		Settings: s, FS: vfs.Default, Net: guard.Network(network), Listener: guard.Listener(listener), Creds: creds, Log: slog.Default(), Used: crowd.Used,
	})
	if err != nil {
		return err
	}
	return errors.Join(h.keepCredentials(ctx), h.Close())
}

// Start starts a machine, and returns without waiting for the others.
func Start(o Options) (*HQ, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	h := &HQ{
		opts: o, log: o.Log, feed: model.NewFeed(), started: sample.Now(), hookEvents: make(chan struct{}, 1),
		queues: newQueues(), lists: newFleetLists(),
		sessions: map[int]*session{}, received: map[int]int64{}, unled: map[int]unled{}, asks: map[question]chan *records.Answer{},
	}
	if err := h.openTrends(); err != nil {
		return nil, errors.Join(err, o.Listener.Close())
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	node := o.Settings.Node
	opened := make(chan struct{})
	var err error
	h.archive, err = archive.Open(archive.Config{
		Name: node.Name, Peers: node.Peers, Join: node.Join, Dir: filepath.Join(node.Data, datadir.Archive),
		FS: o.FS, Net: o.Net, Log: o.Log,
		OnApply: func(a archive.Applied) { <-opened; h.applied(a) },
	})
	close(opened)
	if err != nil {
		h.stop()
		return nil, errors.Join(err, o.Listener.Close())
	}
	h.backups = h.newSchedule()
	h.server, err = web.Start(web.Options{Backend: h, Fellows: h, Node: node, FS: o.FS, Creds: o.Creds, Listener: o.WebListener, Log: o.Log})
	if err != nil {
		h.stop()
		return nil, errors.Join(err, o.Listener.Close(), h.archive.Close())
	}
	h.work.Go(h.watch)
	h.work.Go(h.watchPace)
	h.work.Go(h.proveCurrent)
	h.work.Go(h.accept)
	h.work.Go(h.heartbeat)
	h.work.Go(h.keepReceipt)
	if h.backups != nil {
		h.work.Go(func() { h.backups.Run(h.ctx) })
	}
	h.runTrends()
	return h, nil
}

// Handler returns the machine's API, for use without a socket.
func (h *HQ) Handler() http.Handler { return h.server.Handler() }

// Close stops the machine, and returns when all its goroutines have ended.
func (h *HQ) Close() error {
	h.stop()
	err := errors.Join(h.server.Close(), h.opts.Listener.Close())
	h.work.Wait()
	return errors.Join(err, h.archive.Close())
}

// write stores a batch, unless it is empty.
func (h *HQ) write(ctx context.Context, b *archive.Batch) error {
	if len(b.Set)+len(b.Delete)+len(b.Clear)+len(b.Drop)+len(b.Pieces)+len(b.Note) == 0 {
		return nil
	}
	// The API's own records are sessions, and the audit log itself. A file's parts change nothing until a case lists it.
	unaudited := []index.Table{index.Web, index.Uploads, index.Files}
	if slices.ContainsFunc(b.Set, func(p archive.Pair) bool { return !slices.Contains(unaudited, index.Table(p.Key[0])) }) {
		for _, entry := range model.AuditOf(ctx) {
			b.Set = append(b.Set, archive.Pair{Key: index.Web.Named(entry.Key), Value: entry.Value})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, writeLimit)
	defer cancel()
	if admission, isRequest := model.AdmissionOf(ctx); isRequest {
		return h.writeAdmitted(ctx, b, admission)
	}
	_, err := h.archive.Write(ctx, b)
	return err
}

// update builds a batch from what it reads, and again each time that has changed
// before the batch could be stored.
func (h *HQ) update(ctx context.Context, build func(*archive.Batch) error) error {
	for {
		var b archive.Batch
		if err := build(&b); err != nil {
			return err
		}
		if err := h.write(ctx, &b); !errors.Is(err, archive.ErrConflict) {
			return err
		}
	}
}
