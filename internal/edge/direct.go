package edge

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/modbus"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// newReaders makes the connections by which this edge reads turbines itself. They get their inputs from startField.
func (e *Edge) newReaders() *direct.Readers {
	statuses := mesh.NewMethod(e.mesh, mesh.Readers, func(context.Context, struct{}) (map[direct.ID]direct.Status, error) {
		return e.readers.Statuses(), nil
	})
	e.connections = mesh.NewMethod(e.mesh, mesh.Connections, func(context.Context, struct{}) ([]records.Connection, error) {
		return e.readers.Connections(), nil
	})
	client := &opcua.Client{Folder: opcua.FolderIn(e.opts.Settings.Data)}
	client.Servers = func() (hosts []string) {
		for _, d := range direct.Devices(e.table.Load()) {
			if d.Protocol == catalog.OPCUA {
				hosts = append(hosts, d.Address.Host)
			}
		}
		return hosts
	}
	protocols := e.opts.Protocols
	if protocols == nil {
		protocols = map[string]direct.Protocol{catalog.OPCUA: client.Subscribe, catalog.Modbus: modbus.Poll}
	}
	yield := e.opts.Yield
	if yield == nil {
		yield = runtime.Gosched
	}
	return direct.New(direct.Options{
		Ledger:        e,
		FS:            e.opts.FS,
		Spool:         e.opts.FS.PathJoin(e.opts.Settings.Data, datadir.Spool),
		Table:         e.table.Load,
		Protocols:     protocols,
		Cores:         e.opts.Cores,
		Yield:         yield,
		IsClockFarOff: e.mesh.IsClockFarOff,
		Boot:          e.boot,
		Holds:         e.holds,
		Ask: func(ctx context.Context, edge string) (map[direct.ID]direct.Status, error) {
			return statuses.Call(ctx, edge, struct{}{})
		},
	})
}

// gatherConnections asks every edge in reach for its own, and sorts them.
func (e *Edge) gatherConnections(ctx context.Context) []records.Connection {
	if !e.readers.HasDevices() {
		return nil
	}
	edges := e.table.Load().Edges()
	lists := make([][]records.Connection, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges {
		calls.Go(func() { lists[i], _ = e.connections.Call(ctx, edge, struct{}{}) }) // One that is away shows as that.
	}
	calls.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(a, b records.Connection) int {
		return cmp.Or(cmp.Compare(a.Turbine, b.Turbine), cmp.Compare(a.Address, b.Address), cmp.Compare(a.Edge, b.Edge))
	})
}

// troubles picks a few connections that have one, since health crosses the link whenever it changes.
func troubles(connections []records.Connection) *records.Troubles {
	var out records.Troubles
	for _, isFailure := range []bool{true, false} {
		for _, c := range connections {
			hasOne := isFailure && c.Problem != "" || !isFailure && len(c.Warnings) > 0
			if !hasOne || slices.Contains(out.Turbines, c.Turbine) {
				continue
			}
			if out.Turbines = append(out.Turbines, c.Turbine); len(out.Examples) < 3 {
				c.Warnings = c.Warnings[:min(1, len(c.Warnings))]
				out.Examples = append(out.Examples, c)
			}
		}
	}
	if out.Turbines == nil {
		return nil
	}
	slices.Sort(out.Turbines)
	return &out
}
