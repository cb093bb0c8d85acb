package edge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	noticesFile = datadir.Notices
	// adoptAfter is how long a task gets to commit its own alert, while the farm has a leader.
	adoptAfter = 2 * time.Second
	adoptMost  = 20_000
	// More notices at once than stormAbove are a storm's. They wait for the ledger's backlog, for at most backlogPatience.
	stormAbove      = 100
	backlogPatience = 10 * time.Second
)

// notices looks after the alerts and ends that are shown before the ledger has them, as when the farm has no quorum.
// Such an alert must never vanish, so every edge in reach keeps it on disk, and any of them commits it.
// The ledger takes it as provisional, and has its task judge that time again.
type notices struct {
	*Edge

	file  noticeFile
	share *mesh.Method[[]state.Notice, struct{}]
	ctx   context.Context

	mu      sync.Mutex
	unshown []*unshown
}

func newNotices(ctx context.Context, e *Edge) *notices {
	n := &notices{Edge: e, ctx: ctx}
	n.file.disk, n.file.path = e.opts.FS, n.path()
	n.share = mesh.NewMethod(e.mesh, mesh.KeepNotices, n.keepForAnother)
	e.mesh.Handle(mesh.Notices, n.receive)
	return n
}

func (n *notices) path() string { return n.opts.FS.PathJoin(n.opts.Settings.Data, noticesFile) }

// load shows again what was pending before a restart, and still is.
func (n *notices) load() error {
	data, err := durable.Read(n.opts.FS, n.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", noticesFile, err)
	}
	stored, err := decodeNotices(data)
	if err != nil { // The edges that were in reach have them too, and their tasks find them again in the logs.
		n.opts.Log.Error("the file of pending alerts is damaged, so it is left out", "file", n.path(), "error", err)
	}
	n.show(stored)
	return nil
}

// raise announces what this edge's tasks have found: here, and on the other edges.
func (n *notices) raise(list []state.Notice) {
	list = n.replica.afterBacklog(list, n.ledger.Applying)
	if len(list) > 0 {
		n.showOnceKept(n.ctx, list, n.others())
	}
}

// others lists the farm's other edges. One that seems out of reach may yet get a message.
func (n *notices) others() []string {
	table := n.table.Load()
	if table == nil {
		return nil
	}
	return slices.DeleteFunc(table.Edges(), func(name string) bool { return name == n.name })
}

func (n *notices) receive(_ string, body []byte) {
	var list []state.Notice
	if records.Unmarshal(body, &list) == nil {
		n.show(list)
	}
}

func (n *notices) show(list []state.Notice) {
	n.replica.showPending(list)
	n.uplink.Changed()
}

func (n *notices) run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { n.runSaves(ctx) })
	work.Go(func() { n.runAdoptions(ctx) })
	work.Go(func() { n.commitKeptShelves(ctx) })
	work.Go(func() { n.commitWholeLog(ctx) })
	work.Go(func() {
		for told := map[string]listener(nil); chans.Sleep(ctx, chans.UntilNext(mesh.Beat)); { // A starved edge is in reach only for moments.
			told = n.tellNewcomers(told)
		}
	})
	for chans.Sleep(ctx, chans.UntilNext(time.Second)) {
		if note, isDue := n.replica.explanation(n.name); isDue {
			sink{n.Edge}.Note(note)
		}
	}
}

// runAdoptions commits the alerts that stay pending although the farm has a leader.
// After a lost quorum that comes before the link is up again, so headquarters never sees an end undone.
func (n *notices) runAdoptions(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(2*mesh.Beat)) {
		if !n.Led() || n.ledger.Applying() || !n.replica.hasNoticeOlderThan(adoptAfter) {
			continue
		}
		orphans := n.replica.orphans()
		if len(orphans) > 0 {
			_ = n.Commit(ctx, state.Command{Notices: orphans[:min(len(orphans), adoptMost)]}) // What is left is tried again.
		}
	}
}

// listener changes whenever an edge may have missed a message.
type listener struct{ boot, generation uint64 }

// tellNewcomers gives the notices to each edge that may have missed them since the last call, whose result it takes.
func (n *notices) tellNewcomers(told map[string]listener) map[string]listener {
	listeners, statuses := map[string]listener{}, n.mesh.Statuses()
	for _, name := range n.others() {
		listeners[name] = listener{statuses[name].Boot, n.mesh.Generation(name)}
		if _, inReach := statuses[name]; !inReach || told[name] == listeners[name] { // One that returns is another listener.
			continue
		}
		if list, _ := n.replica.noticesSince(new(state.NewsCursor)); len(list) > 0 {
			n.mesh.SendRecord(name, mesh.Notices, list)
		}
	}
	return listeners
}
