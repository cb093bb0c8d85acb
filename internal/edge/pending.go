package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/task"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

const (
	// adoptAfter is how many seconds with a leader an alert's own edge gets to commit it.
	adoptAfter = 3
	saveRetry  = 250 * time.Millisecond
	shownFile  = "shown-alerts"
)

// pending is an alert that is shown here, and that the ledger has not committed.
type pending struct {
	web.Alert
	event  state.Event
	waited int // Seconds.
}

// showPending announces alerts that the ledger has not committed.
func (r *replica) showPending(alerts []task.Shown) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shown := range alerts {
		if id := shown.Alert.ID(); r.pending[id] == nil && r.State.Alerts[id] == nil {
			r.pending[id] = &pending{Alert: web.Alert{Alert: shown.Alert}, event: shown.Event}
			r.feed.Publish(nil, r.pending[id].Alert)
			chans.Signal(r.pendingChanged)
		}
	}
}

// pendingAlerts returns all that is shown here and not committed.
func (r *replica) pendingAlerts() (alerts []task.Shown) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, p := range r.pending {
		alerts = append(alerts, task.Shown{Alert: p.Alert.Alert, Event: p.event})
	}
	return alerts
}

// notePending shows alerts here, and keeps this edge's tasks from raising them again.
func (e *Edge) notePending(alerts []task.Shown) {
	e.replica.showPending(alerts)
	e.uplink.Changed()
	e.runner.NoteShown(alerts)
}

// showPending tells every edge in reach, since a person may be watching any of them.
func (e *Edge) showPending(alerts []task.Shown) {
	e.notePending(alerts)
	for name := range e.mesh.Statuses() {
		if name != e.name {
			e.mesh.SendRecord(name, kindPending, alerts)
		}
	}
}

func (e *Edge) receivePending(_ string, body []byte) {
	var alerts []task.Shown
	if records.Unmarshal(body, &alerts) == nil {
		e.notePending(alerts)
	}
}

func (e *Edge) shownPath() string { return e.opts.FS.PathJoin(e.opts.Settings.Data, shownFile) }

// loadShown shows again what was pending before a restart, and still is.
func (e *Edge) loadShown() error {
	var alerts []task.Shown
	data, err := durable.Read(e.opts.FS, e.shownPath())
	if err == nil {
		err = records.Unmarshal(data, &alerts)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", shownFile, err)
	}
	e.notePending(alerts)
	return nil
}

// runSaves keeps the pending alerts on this edge's disk too. An alert is often pending
// just because its own edge's disk is slow. A write that fails is tried until it works.
func (e *Edge) runSaves(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-e.replica.pendingChanged:
		}
		file, err := durable.Replace(e.opts.FS, e.shownPath(), records.Marshal(e.replica.pendingAlerts()))
		if err == nil {
			err = file.Close()
		}
		if err == nil {
			retry = nil
			continue
		}
		if retry == nil {
			e.opts.Log.Error("pending alerts could not be written to disk", "error", err)
		}
		retry = time.After(saveRetry)
	}
}

// runAdoptions commits the alerts that stay pending although the farm has a leader. The
// edge that raised them may be gone for good, and with it the data to raise them again.
func (e *Edge) runAdoptions(ctx context.Context) {
	ticks := chans.Every(ctx, time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !e.led.Load() {
			continue
		}
		progress := &state.Progress{Edge: e.name, Events: e.replica.orphans()}
		for len(progress.Events) > 0 && e.Commit(ctx, state.Command{Progress: progress}) != nil && ctx.Err() == nil {
			time.Sleep(time.Second)
		}
	}
}

// runTellings has a goroutine of its own, since an adoption waits for as long as the farm
// has no quorum. That is when a pending alert most needs more copies.
func (e *Edge) runTellings(ctx context.Context) {
	ticks := chans.Every(ctx, time.Second)
	var told map[string]mesh.Status
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			told = e.tellNewcomers(told)
		}
	}
}

// tellNewcomers gives the pending alerts to each edge that has started or come into
// reach since the last call, whose result it takes. That edge may get their tasks.
func (e *Edge) tellNewcomers(told map[string]mesh.Status) map[string]mesh.Status {
	statuses := e.mesh.Statuses()
	for name, status := range statuses {
		if name == e.name || told[name].Boot == status.Boot {
			continue
		}
		if alerts := e.replica.pendingAlerts(); len(alerts) > 0 {
			e.mesh.SendRecord(name, kindPending, alerts)
		}
	}
	return statuses
}

// orphans counts a second against each pending alert, and returns the events of those
// whose time is now up.
func (r *replica) orphans() (events []state.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pending {
		if p.waited++; p.waited == adoptAfter {
			events = append(events, p.event)
		}
	}
	slices.SortFunc(events, func(a, b state.Event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}
