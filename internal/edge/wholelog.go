package edge

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
)

// wholeLogsPatience is how long a new ledger waits for the last one's other edges. It then starts as if their disks were lost.
const wholeLogsPatience = time.Minute

// declareWholeLog keeps the site's word that this edge, one of so many, has lost nothing but its ledger. Zero takes that back.
func declareWholeLog(disk vfs.FS, data string, edges int) error {
	path := disk.PathJoin(data, datadir.WholeLog)
	if edges == 0 {
		if err := disk.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return durable.SyncDir(disk, data)
	}
	file, err := durable.Replace(disk, path, marshalSummed(nil, edges))
	if err != nil {
		return err
	}
	return file.Close()
}

// declaredEdges returns that count, or zero.
func (e *Edge) declaredEdges() (edges int) {
	data, err := durable.Read(e.opts.FS, e.opts.FS.PathJoin(e.opts.Settings.Data, datadir.WholeLog))
	if err != nil || unmarshalSummed(data, &edges) != nil {
		return 0
	}
	return edges
}

// commitWholeLog passes that word to the next ledger, and deletes it once that has started.
func (e *Edge) commitWholeLog(ctx context.Context) {
	said := state.WholeLog{Edge: e.name, Boot: e.boot, Edges: e.declaredEdges()}
	for said.Edges > 0 && chans.Sleep(ctx, mesh.Beat) {
		var hasStarted, isKnown bool
		e.Read(func(farm *state.State) {
			hasStarted, isKnown = farm.Started != 0, slices.Contains(farm.WholeLogs, said)
		})
		switch {
		case hasStarted && declareWholeLog(e.opts.FS, e.opts.Settings.Data, 0) == nil:
			return
		case !hasStarted && !isKnown && e.Led():
			_ = e.Commit(ctx, state.Command{WholeLog: &said}) // It is tried again.
		}
	}
}

// Commit holds a new ledger's first configuration back, while edges with whole logs may be about to join.
func (f uplinkFarm) Commit(ctx context.Context, c state.Command) error {
	isAwaited := func() (yes bool) {
		f.Read(func(farm *state.State) { yes = farm.Config == nil && !farm.HasWholeLogs() })
		return yes
	}
	if c.Config != nil && isAwaited() && f.declaredEdges() > 0 {
		for isAwaited() && time.Since(f.started) < wholeLogsPatience && chans.Sleep(ctx, mesh.Beat) {
		}
	}
	return f.Edge.Commit(ctx, c)
}
