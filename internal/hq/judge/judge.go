// Package judge decides when each alert's snapshot is complete or partial, and
// writes that record. It runs on the archive's leader, and learns of alerts and
// pieces only from batches that are already durable, so no verdict is early.
//
// All its state is rebuilt from the archive when it starts. A record is written on
// condition that the alert's row is unchanged, so even two judges at once cannot
// give one revision two meanings.
//
// Each farm's alerts have a judge, whose one goroutine owns them and their blocks. Reading,
// recomputing and writing run beside it, and hand their results back as functions.
package judge

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// The pause after the archive fails grows by retryAfter with each failure in a row, up to longestRetry.
	retryAfter, longestRetry = 100 * time.Millisecond, 5 * time.Second
	// crowdAbove is how many of one farm's blocks or alerts can need work at once before they are a crowd.
	crowdAbove = 8
	// grain is what waking times are rounded up to, which bounds how often all alerts are scanned.
	grain = 250 * sample.Millisecond
)

// judge has the alerts of one farm.
type judge struct {
	*Panel
	farm string // For claims.

	inboxMu sync.Mutex
	inbox   []func()
	waiting int // The rows and pieces in inbox.
	wake    chan struct{}

	failures atomic.Int64
	// inherited is the alerts that were open as the panel began.
	inherited []records.AlertID

	jobs      map[records.AlertID]*job
	blocks    map[string][]*block  // By picture.AppendBlock and catalogue version.
	byTurbine map[turbine][]*block // For finding the blocks that want a piece.
	dirty     map[*block]struct{}  // Those whose tracks have changed.
	damaged   map[*block]struct{}  // Those with a mendAt.
	touched   map[*job]struct{}    // Those to consider in this round.
	next      sample.Time          // The earliest of the jobs' waking times, or before it.
	restedAt  sample.Time

	unanswered map[share]*records.Cut
}

type turbine struct{ farm, id int }

func newJudge(p *Panel, farm int) *judge {
	return &judge{
		Panel: p, farm: strconv.Itoa(farm), wake: make(chan struct{}, 1), next: sample.Forever,
		jobs: map[records.AlertID]*job{}, blocks: map[string][]*block{}, byTurbine: map[turbine][]*block{},
		dirty: map[*block]struct{}{}, damaged: map[*block]struct{}{}, touched: map[*job]struct{}{}, unanswered: map[share]*records.Cut{},
	}
}

// post has the judge's goroutine run f, which takes in some rows or pieces.
func (j *judge) post(size int, f func()) {
	if j.behind.Add(int64(size)) > maxBehind {
		j.stop(ErrBehind)
		return
	}
	j.inboxMu.Lock()
	defer j.inboxMu.Unlock()
	j.inbox, j.waiting = append(j.inbox, f), j.waiting+size
	chans.Signal(j.wake)
}

func (j *judge) takeInbox() []func() {
	j.inboxMu.Lock()
	defer j.inboxMu.Unlock()
	inbox := j.inbox
	j.behind.Add(-int64(j.waiting))
	j.inbox, j.waiting = nil, 0
	return inbox
}

// inherit reads those alerts, in turns, so that a farm with few waits for no other's.
func (j *judge) inherit() error {
	defer func() { j.inherited = nil }()
	for ids := range slices.Chunk(j.inherited, batchRecords) {
		if err := j.rounds.Do(j.ctx, j.claim(len(j.inherited) > batchRecords), func() error {
			rows, err := index.GetRows(j.Archive, ids)
			for _, row := range rows {
				j.row(row)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// run judges until the panel stops.
func (j *judge) run() {
	if err := j.inherit(); err != nil {
		j.stop(err)
		return
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		leave, err := j.rounds.Enter(j.ctx, j.claim(len(j.jobs) > batchRecords))
		if err != nil {
			return
		}
		for _, f := range j.takeInbox() {
			f()
		}
		next := j.round(sample.Now())
		leave()
		// Waking at least once a minute bounds the harm of a step in the wall clock.
		timer.Reset(time.Duration(min(next-sample.Now(), sample.Minute)))
		select {
		case <-j.wake:
		case <-timer.C:
		case <-j.ctx.Done():
		}
	}
}

// round acts on all that has changed since the last one, and returns when the next is due.
func (j *judge) round(now sample.Time) sample.Time {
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
			j.rest(b, now) // A new panel would otherwise hold the tracks of all that wait.
		}
	}
	j.restAll(now)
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
		waiting := int(j.unrecorded.Load())
		next, at := job.decide(now, waiting)
		if job.deriving != 0 {
			next, at = job.decideUnchecked(now, waiting)
		}
		switch next {
		case deriveSteps:
			job.recordNext, job.deriving, derive = at <= now, now, append(derive, job)
			j.wakeAt(job, job.lastCall(waiting))
		case saveRecord:
			save = append(save, job)
		case wait:
			j.wakeAt(job, at)
		}
	}
	if len(j.touched) > 0 {
		j.touched = map[*job]struct{}{} // Clearing would keep a storm's buckets, and walk them every round.
	}
	j.derive(derive)
	j.save(save, now)
	return min(j.next, putOff)
}

func (j *judge) wakeAt(job *job, at sample.Time) {
	job.wake = (at + grain - 1) / grain * grain
	j.next = min(j.next, job.wake)
}

// start runs work beside the judge, and then done in it. After a failure it pauses first.
func (j *judge) start(what string, work func() error, done func(error)) {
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

// claim is the judge's place in a queue. Work that came in a crowd, as a storm's does,
// queues apart, so that a lone alert's waits for one turn and not for them all.
func (j *judge) claim(crowd bool) fair.Claim {
	if crowd {
		return fair.Claim{Group: "judging a crowd", Member: j.farm}
	}
	return fair.Claim{Group: "judging", Member: j.farm}
}

// compute runs f when a processor is free.
func (j *judge) compute(crowd bool, f func() error) error { return j.CPU.Do(j.ctx, j.claim(crowd), f) }
