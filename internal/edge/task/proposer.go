package task

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// showAfter is how long an alert waits for the ledger before it is announced anyway.
	showAfter = 500 * sample.Millisecond
	// diskPatience is how much longer it waits to be on this machine's disk.
	diskPatience = 300 * time.Millisecond
	// maxEvents bounds one ledger entry. The rest follow in the next.
	maxEvents   = 50_000
	pendingFile = "pending-alerts"
)

// pending is an event that the ledger has not committed.
type pending struct {
	state.Event
	Alert *records.Alert `cbor:",omitempty"` // Set if it rings.
}

// Shown is an alert that has been announced with its snapshot id pending, and the
// event with which any edge can commit it.
type Shown struct {
	Alert records.Alert
	Event state.Event
}

// ProposerOptions configure a Proposer.
type ProposerOptions struct {
	Self string
	FS   vfs.FS
	Dir  string
	// Commit returns once the ledger has applied the progress.
	Commit func(context.Context, *state.Progress) error
	// Show announces alerts whose snapshot ids are pending. It is given each again and again.
	Show func([]Shown)
	Log  *slog.Logger
}

// Proposer takes one edge's events, seals and waivers to the ledger, in order and one
// entry at a time, so a storm is a few entries. It is safe for concurrent use.
type Proposer struct {
	opts        ProposerOptions
	wake, watch chan struct{}

	mu      sync.Mutex
	as      state.Member
	fences  int
	clears  int // See farm.Progress.
	events  []pending
	shown   int // How many events, from the first, are marked as shown.
	changes int // Rises when those change.
	seals   map[records.AlertID]state.Seals
	waivers map[slot]state.Waiver
}

// NewProposer loads the alerts that were shown but not committed before a restart.
func NewProposer(opts ProposerOptions) (*Proposer, error) {
	p := &Proposer{
		opts: opts, wake: make(chan struct{}, 1), watch: make(chan struct{}, 1),
		seals: map[records.AlertID]state.Seals{}, waivers: map[slot]state.Waiver{},
	}
	data, err := durable.Read(opts.FS, opts.FS.PathJoin(opts.Dir, pendingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return p, nil
	}
	if err == nil {
		err = records.Unmarshal(data, &p.events)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", pendingFile, err)
	}
	p.shown = len(p.events)
	chans.Signal(p.wake)
	chans.Signal(p.watch)
	return p, nil
}

// fence drops what tasks found under an earlier standing, unless it has been shown.
func (p *Proposer) fence(as state.Member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.as, p.events = as, p.events[:p.shown]
	p.fences++
	clear(p.seals)
	clear(p.waivers)
}

// noteClears drops the waivers that were made before a clear by hand.
func (p *Proposer) noteClears(clears int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if clears != p.clears {
		p.clears = clears
		clear(p.waivers)
	}
}

func (p *Proposer) addEvents(events []pending) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.events = append(p.events, events...)
	chans.Signal(p.wake)
	chans.Signal(p.watch)
}

func (p *Proposer) addSeals(seals []state.Seals) {
	if len(seals) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range seals {
		p.seals[s.Alert] = s
	}
	chans.Signal(p.wake)
}

func (p *Proposer) addWaivers(waivers []state.Waiver) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range waivers {
		p.waivers[slot{w.Watch, w.Turbine}] = w
		chans.Signal(p.wake)
	}
}

// Run works until ctx ends.
func (p *Proposer) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { p.showLate(ctx, &work) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		}
		p.propose(ctx)
	}
}

func (p *Proposer) propose(ctx context.Context) {
	p.mu.Lock()
	count, fences := min(len(p.events), maxEvents), p.fences
	shown := min(p.shown, count)
	progress := &state.Progress{Edge: p.opts.Self, As: p.as, Clears: p.clears, Seals: slices.Collect(maps.Values(p.seals))}
	for _, e := range p.events[:count] {
		progress.Events = append(progress.Events, e.Event)
	}
	if count == len(p.events) {
		progress.Waivers = slices.Collect(maps.Values(p.waivers))
		clear(p.waivers)
	}
	clear(p.seals)
	p.mu.Unlock()
	if count+len(progress.Seals)+len(progress.Waivers) == 0 {
		return
	}

	for p.opts.Commit(ctx, progress) != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(50 * time.Millisecond):
		}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	// Events that were shown meanwhile go again, marked so: this edge may have been fenced.
	if p.fences != fences || p.shown > shown {
		count = shown
	}
	if shown > 0 {
		p.changes++
		chans.Signal(p.watch)
	}
	p.events, p.shown = slices.Delete(p.events, 0, count), p.shown-shown
	if len(p.events) > 0 {
		chans.Signal(p.wake)
	}
}

// showLate announces the alerts that the ledger is slow to commit, once they are on disk.
func (p *Proposer) showLate(ctx context.Context, work *sync.WaitGroup) {
	saved, saving := 0, make(chan struct{})
	close(saving)
	var again <-chan time.Time
	var shownAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.watch:
		case <-again:
		}
		p.mu.Lock()
		rings := func(e pending) bool { return e.Alert != nil }
		if i := slices.IndexFunc(p.events[p.shown:], rings); i >= 0 && sample.Now()-p.events[p.shown+i].Found >= showAfter {
			for ; p.shown < len(p.events); p.shown++ {
				p.events[p.shown].Shown = true
			}
			p.changes, shownAt = p.changes+1, time.Time{}
		}
		shown, changes, waiting := slices.Clone(p.events[:p.shown]), p.changes, len(p.events) > 0
		p.mu.Unlock()

		select {
		case <-saving:
			if changes != saved {
				done := make(chan struct{})
				saved, saving = changes, done
				work.Go(func() {
					defer close(done)
					if err := p.save(shown); err != nil {
						p.opts.Log.Error("pending alerts could not be written to disk", "error", err)
					}
				})
				select {
				case <-done:
				case <-time.After(diskPatience):
				}
			}
		default:
		}
		if len(shown) > 0 && time.Since(shownAt) > 2*time.Second {
			var alerts []Shown
			for _, e := range shown {
				if e.Alert != nil {
					alerts = append(alerts, Shown{*e.Alert, e.Event})
				}
			}
			p.opts.Show(alerts)
			shownAt = time.Now()
		}
		if again = nil; waiting || changes != saved {
			again = time.After(50 * time.Millisecond)
		}
	}
}

func (p *Proposer) save(events []pending) error {
	file, err := durable.Replace(p.opts.FS, p.opts.FS.PathJoin(p.opts.Dir, pendingFile), records.Marshal(events))
	if err != nil {
		return err
	}
	return file.Close()
}
