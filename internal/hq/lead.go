package hq

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/judge"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

const (
	// watchEvery is how often a machine looks at who leads.
	watchEvery = 100 * time.Millisecond
	// unreadyLimit is how long a machine keeps its farms while it can store nothing.
	// It is longer than an election, and after it they try another machine.
	unreadyLimit = 2500 * time.Millisecond
)

// watch does the leader's work while this machine leads.
func (h *HQ) watch() {
	var resign func()
	ready, away := time.Now(), sample.Now()
	for ok := true; ok; ok = h.awaitWatch() {
		leader := h.archive.Leader()
		h.nameSuccessor(leader)
		trouble := h.Ready()
		if trouble == nil {
			ready = time.Now()
		} else if time.Since(ready) > unreadyLimit || h.slowness.isCutOff.Load() { // No election can help then.
			h.dropSessions(trouble)
			away = sample.Now()
		}
		switch leads := leader == h.opts.Settings.Name && h.view() != nil; {
		case leads && resign == nil:
			resign = h.lead(away)
		case !leads && resign != nil:
			resign()
			resign = nil
		}
	}
	if resign != nil {
		resign()
	}
}

// awaitWatch returns early if this machine is elected meanwhile.
func (h *HQ) awaitWatch() bool {
	select {
	case <-h.archive.Elected():
	case <-time.After(watchEvery):
	case <-h.ctx.Done():
	}
	return h.ctx.Err() == nil
}

// nameSuccessor has elections favour the first machine that doesn't lead and is not slow, so that they take the least time.
func (h *HQ) nameSuccessor(leader string) {
	for _, m := range h.archive.Members() {
		if leader != "" && m.Voter && m.Name != leader && !h.slowness.isSpared(m.Name) {
			h.archive.SetEager(m.Name == h.opts.Settings.Name)
			return
		}
	}
}

// lead starts the leader's work, and returns a function that ends it. The machine last had no place for farms at the time away.
func (h *HQ) lead(away sample.Time) (resign func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var work sync.WaitGroup
	work.Go(func() { h.judgeWhileLeading(ctx) })
	work.Go(func() { h.tidy(ctx) })
	work.Go(func() { h.listBacklog(ctx, index.Unjudged, func() bool { return !h.archive.Outdated() }) })
	work.Go(func() { h.listBacklog(ctx, index.Subjects, h.archive.Upgraded) })
	work.Go(func() { h.tendConfig(ctx) })
	work.Go(func() { h.followLinks(ctx, away) })
	work.Go(func() { h.followShelves(ctx) })
	work.Go(func() { hook.Deliver(ctx, h.hookConfig()) })
	return func() {
		cancel()
		work.Wait()
	}
}

func (h *HQ) hookConfig() hook.Config {
	return hook.Config{
		Archive: h.archive, Policy: h.Policy, Describe: h.server.Describe, Queued: h.hookEvents, Restored: h.restoredAt, HasFarm: h.hasFarm, Leads: h.proveLead,
		Site: h.server.Site(), Sender: notify.NewSender(h.farmName, h.opts.Hooks), States: h.server.States(), Log: h.log,
	}
}

func (h *HQ) proveLead(ctx context.Context) error {
	if err := h.archive.Barrier(ctx); err != nil || h.archive.Leader() == h.opts.Settings.Name {
		return err
	}
	return errors.New("another machine leads headquarters")
}

// TestWebhook implements model.Headquarters.
func (h *HQ) TestWebhook(ctx context.Context, w model.Webhook) error {
	return hook.SendTest(ctx, h.hookConfig(), w)
}

// tendConfig makes the changes of the configuration that no person does, until ctx ends.
func (h *HQ) tendConfig(ctx context.Context) {
	defer h.misread.Store(nil)
	known := readings{}
	for chans.Sleep(ctx, 2*time.Second) { // What fails is tried again.
		_ = h.removeOldTests(ctx)
		_ = h.rereadRules(ctx, known)
		_ = h.finishRetirements(ctx)
		_ = h.desk().Advance(ctx)
	}
}

// listBacklog fills some lists, once no machine of a release that lacks them can add to the archive. What fails is tried again.
func (h *HQ) listBacklog(ctx context.Context, backlog index.Backlog, isFinal func() bool) {
	for isDone, pause := false, time.Minute; !isDone && chans.Sleep(ctx, pause); {
		step := func(b *archive.Batch) (err error) {
			isDone, err = backlog.List(h.archive, b)
			return err
		}
		if pause = watchEvery; !isFinal() || h.update(ctx, step) != nil {
			isDone, pause = false, time.Minute
		}
	}
}

func (h *HQ) judgeWhileLeading(ctx context.Context) {
	for ok := true; ok; ok = chans.Sleep(ctx, watchEvery) {
		j := judge.New(ctx, judge.Config{
			Archive: h.archive, Scope: h.scope, Explain: h.explain, CPU: h.cpu, Log: h.log, TakeSnapshot: h.TakeSnapshot, Trends: h.trendsOf,
			Connection: h.latestConnection,
			Saving:     func(b *archive.Batch, rows []*index.Row) { hook.QueueSaved(b, h.audience(), rows) },
		})
		h.judge.Store(j)
		err := j.Run()
		h.judge.Store(nil)
		if ctx.Err() == nil {
			h.log.Warn("judging snapshots afresh", "error", err)
		}
	}
}
