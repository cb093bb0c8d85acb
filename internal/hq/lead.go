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
)

const (
	// watchEvery is how often a machine looks at who leads.
	watchEvery = 100 * time.Millisecond
	// leaderlessLimit is how long a machine keeps its farms while it can store nothing.
	// It is longer than an election, and after it they try another machine.
	leaderlessLimit = 2500 * time.Millisecond
)

var (
	errCatchingUp = errors.New("this headquarters machine is still catching up with the others")
	errNoMajority = errors.New("this headquarters machine cannot reach most of the others")
)

// Ready says why the machine can't do its work, or returns nil.
func (h *HQ) Ready() error {
	switch {
	case h.view() == nil:
		return errCatchingUp
	case h.archive.Leader() == "":
		return errNoMajority
	}
	return nil
}

// watch does the leader's work while this machine leads.
func (h *HQ) watch() {
	var resign func()
	led := time.Now()
	for ok := true; ok; ok = chans.Sleep(h.ctx, watchEvery) {
		leader := h.archive.Leader()
		if leader != "" {
			led = time.Now()
		} else if time.Since(led) > leaderlessLimit {
			h.dropSessions(errNoMajority)
		}
		switch leads := leader == h.opts.Settings.Name && h.view() != nil; {
		case leads && resign == nil:
			resign = h.lead()
		case !leads && resign != nil:
			resign()
			resign = nil
		}
	}
	if resign != nil {
		resign()
	}
}

// lead starts the leader's work, and returns a function that ends it.
func (h *HQ) lead() (resign func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var work sync.WaitGroup
	work.Go(func() { h.judgeWhileLeading(ctx) })
	work.Go(func() { h.tidy(ctx) })
	work.Go(func() { h.followShelves(ctx) })
	work.Go(func() {
		hook.Deliver(ctx, hook.Config{
			Archive: h.archive, Policy: h.Policy, Describe: h.server.Describe, Queued: h.hookEvents,
			Site: h.server.Site(), Transport: h.opts.Hooks, Log: h.log,
		})
	})
	return func() {
		cancel()
		work.Wait()
	}
}

func (h *HQ) judgeWhileLeading(ctx context.Context) {
	for ok := true; ok; ok = chans.Sleep(ctx, watchEvery) {
		j := judge.New(ctx, judge.Config{
			Archive: h.archive, Scope: h.scope, Explain: h.explain, CPU: h.cpu, Cores: workCores(), Log: h.log,
			Saving: func(b *archive.Batch, rows []*index.Row) { hook.QueueSaved(b, h.Policy(), rows) },
		})
		h.judge.Store(j)
		err := j.Run()
		h.judge.Store(nil)
		if ctx.Err() == nil {
			h.log.Warn("judging snapshots afresh", "error", err)
		}
	}
}
