package hook

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// failure is stored for a queue from a failed attempt until its receiver next answers, so that every machine can tell of it.
type failure struct {
	Since     sample.Time
	Reason    string
	NotBefore sample.Time `cbor:",omitempty"` // The receiver has asked for a pause until then.
}

func failureKey(hookID string) []byte { return index.HookPosts.Named(hookID + "/failure") }

// attempt sends a message, unless its receiver has asked for a pause, and stores how that went.
func (c *Config) attempt(ctx context.Context, hook model.Webhook, message *post) error {
	stored, err := index.Get[failure](c.Archive, failureKey(hook.ID))
	if err != nil {
		return err
	}
	next := failure{Since: sample.Now()}
	if last := stored.Value; last != nil {
		if sample.Now() < last.NotBefore {
			return notify.PauseError{Cause: errors.New("it has asked for a pause"), Until: last.NotBefore.UTC()}
		}
		next.Since = last.Since
	}
	if err := c.Leads(ctx); err != nil { // A leader that wakes from a freeze has a message that is long done with.
		return err
	}
	b := archive.Batch{Vital: true}
	switch err = c.Sender.Send(ctx, hook, message.Body); {
	case err != nil && !errors.Is(err, notify.ErrContent):
		next.Reason = fmt.Sprintf("%.300s", notify.ForAdmins(err))
		if pause, ok := errors.AsType[notify.PauseError](err); ok {
			next.NotBefore = sample.At(pause.Until)
		}
		index.Set(&b, stored.Key, next)
	case stored.Value != nil:
		b.Delete = append(b.Delete, stored.Key)
	default:
		return err
	}
	if _, writeErr := c.Archive.Write(ctx, &b); writeErr != nil {
		return writeErr
	}
	return err
}

// rest waits before a queue's next attempt, unless a test shows meanwhile that its failure is over.
func (c *Config) rest(ctx context.Context, hookID string, pause time.Duration) {
	hasFailed := func() bool {
		stored, err := index.Get[failure](c.Archive, failureKey(hookID))
		return err != nil || stored.Value != nil
	}
	until, hadFailed := time.Now().Add(pause), pause > time.Second && hasFailed()
	for chans.Sleep(ctx, min(time.Until(until), time.Second)) && time.Now().Before(until) {
		if hadFailed && !hasFailed() {
			return
		}
	}
}

// forgetFailure has a queue's next attempt made at once, by whichever machine leads. If that can't be stored, it comes when it is due.
func (c *Config) forgetFailure(ctx context.Context, hookID string) {
	if stored, _ := index.Get[failure](c.Archive, failureKey(hookID)); stored.Value != nil {
		_, _ = c.Archive.Write(ctx, &archive.Batch{Vital: true, Delete: [][]byte{stored.Key}})
	}
}

// Undelivered lists the receivers that their messages are not reaching.
func Undelivered(from *archive.Archive, hooks []model.Webhook) (all []model.Undelivered, err error) {
	c := Config{Archive: from}
	for _, hook := range hooks {
		for _, queue := range queuesOf(hook) {
			stored, err := index.Get[failure](from, failureKey(queue.ID))
			_, aside, asideErr := c.readAside(queue.ID)
			found := model.Undelivered{Webhook: hook.ID, To: queue.To}
			switch {
			case err != nil || asideErr != nil:
				return nil, errors.Join(err, asideErr)
			case stored.Value != nil:
				found.Since, found.Reason = stored.Value.Since, stored.Value.Reason
			case len(aside) > 0:
				found.Since, found.Reason = aside[0].At, fmt.Sprintf("it refuses what a message says, which holds back %s", api.Count(len(aside), "message"))
			default:
				continue
			}
			all = append(all, found)
		}
	}
	return all, nil
}
