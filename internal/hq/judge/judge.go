// Package judge decides when each alert's snapshot is complete or partial, and
// writes that record. It runs on the archive's leader, and learns of alerts and
// pieces only from batches that are already durable, so no verdict is early.
//
// All its state is rebuilt from the archive when it starts. A record is written on
// condition that the alert's row is unchanged, so even two judges at once cannot
// give one revision two meanings.
//
// One goroutine owns the alerts and blocks. Reading, recomputing and writing run
// beside it, and hand their results back as functions.
package judge

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// maxBehind is how many rows and pieces may wait. A judge that is further behind starts afresh.
	maxBehind = 1 << 20
	// The pause after the archive fails grows by retryAfter with each failure in a row, up to longestRetry.
	retryAfter, longestRetry = 100 * time.Millisecond, 5 * time.Second
	// crowdAbove is how many of one farm's blocks or alerts can need work at once before they are a crowd.
	crowdAbove = 8
	// grain is what waking times are rounded up to, which bounds how often all alerts are scanned.
	grain = 250 * sample.Millisecond
)

// ErrBehind ends Run when the judge has missed batches. A new one must take over.
var ErrBehind = errors.New("the judge has fallen behind the archive")

// Config is what a Judge works with.
type Config struct {
	Archive *archive.Archive
	// Scope fails only if the archive does.
	Scope   func(*records.Alert) (*assemble.Scope, error)
	Explain assemble.Explain
	// Saving may add to a batch that saves records of these rows.
	Saving func(*archive.Batch, []*index.Row)
	CPU    *semaphore.Weighted // One unit for each running piece of work.
	Cores  int64               // The size of CPU.
	Log    *slog.Logger
}

// Judge is one run of judging.
type Judge struct {
	Config

	mu     sync.Mutex
	inbox  []func()
	behind int
	wake   chan struct{}

	ctx      context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup
	failures atomic.Int64
	source   assemble.Source
	crowd    *semaphore.Weighted

	jobs       map[records.AlertID]*job
	unrecorded int                  // How many of jobs have no record.
	blocks     map[string][]*block  // By picture.AppendBlock and catalogue version.
	byTurbine  map[turbine][]*block // For finding the blocks that want a piece.
	dirty      map[*block]struct{}  // Those whose tracks have changed.
	damaged    map[*block]struct{}  // Those with a mendAt.
	touched    map[*job]struct{}    // Those to consider in this round.
	next       sample.Time          // The earliest of the jobs' waking times, or before it.
}

type turbine struct{ farm, id int }

// New returns a judge that takes in batches from now on, and acts once it is Run.
func New(ctx context.Context, c Config) *Judge {
	j := &Judge{
		Config: c, wake: make(chan struct{}, 1), next: sample.Forever, crowd: semaphore.NewWeighted(c.Cores),
		jobs: map[records.AlertID]*job{}, blocks: map[string][]*block{}, byTurbine: map[turbine][]*block{},
		dirty: map[*block]struct{}{}, damaged: map[*block]struct{}{}, touched: map[*job]struct{}{},
	}
	j.ctx, j.stop = context.WithCancelCause(ctx)
	j.source = index.Source(j.ctx, c.Archive)
	return j
}

// Applied tells the judge of a durable batch. It never blocks.
func (j *Judge) Applied(changes []index.Change, pieces []archive.FarmPiece) {
	if len(changes)+len(pieces) == 0 {
		return
	}
	heads := make([]arrival, len(pieces)) // Without the samples, which would be held in memory.
	for i := range pieces {
		p := &pieces[i]
		heads[i] = arrival{assemble.Place{Farm: p.Farm, Group: p.Piece.Group}, p.Piece.Span, string(p.Summary)}
	}
	j.post(len(changes)+len(pieces), func() {
		for _, c := range changes {
			j.row(c.After)
		}
		for _, a := range heads {
			j.piece(a)
		}
	})
}

// Skipped tells the judge that it has missed batches.
func (j *Judge) Skipped() { j.stop(ErrBehind) }

func (j *Judge) post(size int, f func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.behind += size; j.behind > maxBehind {
		j.stop(ErrBehind)
		return
	}
	j.inbox = append(j.inbox, f)
	chans.Signal(j.wake)
}

// Run judges until the context ends or the judge fails, and returns why.
func (j *Judge) Run() error {
	defer j.workers.Wait()
	if err := index.Each(j.Archive, index.Open, sample.Forever, func(rows []index.Record[index.Row]) error {
		for _, row := range rows {
			j.row(row)
		}
		return j.ctx.Err()
	}); err != nil {
		j.stop(err)
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for j.ctx.Err() == nil {
		j.mu.Lock()
		inbox := j.inbox
		j.inbox, j.behind = nil, 0
		j.mu.Unlock()
		for _, f := range inbox {
			f()
		}
		next := j.round(sample.Now())
		// Waking at least once a minute bounds the harm of a step in the wall clock.
		timer.Reset(time.Duration(min(next-sample.Now(), sample.Minute)))
		select {
		case <-j.wake:
		case <-timer.C:
		case <-j.ctx.Done():
		}
	}
	return context.Cause(j.ctx)
}

// round acts on all that has changed since the last one, and returns when the next is due.
func (j *Judge) round(now sample.Time) sample.Time {
	putOff := sample.Forever
	for b := range j.damaged {
		if now < b.mendAt {
			putOff = min(putOff, b.mendAt)
			continue
		}
		delete(j.damaged, b)
		j.dirty[b] = struct{}{}
	}
	unread := map[int]int{} // By farm.
	for b := range j.dirty {
		if !b.reading && len(b.unread) > 0 {
			unread[b.part.Farm]++
		}
	}
	for b := range j.dirty {
		if again := j.refresh(b, now, unread[b.part.Farm] > crowdAbove); again < sample.Forever {
			putOff = min(putOff, again)
		} else {
			delete(j.dirty, b)
		}
	}
	if now >= j.next {
		j.next = sample.Forever
		for _, job := range j.jobs {
			if job.wake <= now {
				j.touched[job] = struct{}{}
			} else {
				j.next = min(j.next, job.wake)
			}
		}
	}
	var derive, save []*job
	for job := range j.touched {
		if job.wake = sample.Forever; job.busy {
			continue
		}
		switch next, at := job.decide(now, j.unrecorded); next {
		case deriveSteps:
			job.recordNext, derive = at <= now, append(derive, job)
		case saveRecord:
			save = append(save, job)
		case wait:
			job.wake = (at + grain - 1) / grain * grain
			j.next = min(j.next, job.wake)
		}
	}
	if len(j.touched) > 0 {
		j.touched = map[*job]struct{}{} // Clearing would keep a storm's buckets, and walk them every round.
	}
	j.derive(derive)
	j.save(save, now)
	return min(j.next, putOff)
}

// start runs work beside the judge, and then done in it. After a failure it pauses first.
func (j *Judge) start(what string, work func() error, done func(error)) {
	j.workers.Go(func() {
		err := work()
		if err == nil {
			j.failures.Store(0)
		} else if !errors.Is(err, archive.ErrConflict) && j.ctx.Err() == nil {
			j.Log.Warn("could not "+what+"; trying again", "error", err)
			select {
			case <-time.After(min(time.Duration(j.failures.Add(1))*retryAfter, longestRetry)):
			case <-j.ctx.Done():
			}
		}
		j.post(0, func() { done(err) })
	})
}

// compute runs f when a processor is free. Work that came in a crowd, as a storm's does,
// first queues apart, so that a lone alert's waits for one turn and not for them all.
func (j *Judge) compute(crowd bool, f func() error) error {
	if crowd {
		if err := j.crowd.Acquire(j.ctx, 1); err != nil {
			return err
		}
		defer j.crowd.Release(1)
	}
	if err := j.CPU.Acquire(j.ctx, 1); err != nil {
		return err
	}
	defer j.CPU.Release(1)
	return f()
}
