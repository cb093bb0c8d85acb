package hook

import (
	"cmp"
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

// mayAttempt refuses while the receiver has asked for a pause.
func (c *Config) mayAttempt(ctx context.Context, hookID string) error {
	stored, err := index.Get[failure](c.Archive, failureKey(hookID))
	if err != nil {
		return err
	}
	if last := stored.Value; last != nil && sample.Now() < last.NotBefore {
		return notify.PauseError{Cause: errors.New("it has asked for a pause"), Until: last.NotBefore.UTC()}
	}
	return c.Leads(ctx) // A leader that wakes from a freeze has a message that is long done with.
}

// noteOutcome stores how an attempt went, and returns its error.
func (c *Config) noteOutcome(ctx context.Context, hookID string, began sample.Time, err error) error {
	stored, readErr := index.Get[failure](c.Archive, failureKey(hookID))
	if readErr != nil || ctx.Err() != nil { // An attempt that was cut short says nothing of the receiver.
		return cmp.Or(readErr, err)
	}
	next := failure{Since: began}
	if stored.Value != nil {
		next.Since = stored.Value.Since
	}
	b := archive.Batch{Vital: true}
	switch {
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
		queues := queuesOf(hook)
		if hook.Format == api.FormatMQTT {
			queues = append(queues, model.Webhook{ID: statesOf(hook.ID)})
		}
		for _, queue := range queues {
			stored, err := index.Get[failure](from, failureKey(queue.ID))
			aside, since, asideErr := c.countAside(queue.ID)
			found := model.Undelivered{Webhook: hook.ID, To: queue.To, Label: hook.Label(), Farms: hook.Farms, Rules: hook.Rules}
			switch {
			case err != nil || asideErr != nil:
				return nil, errors.Join(err, asideErr)
			case stored.Value != nil:
				found.Since, found.Reason = stored.Value.Since, stored.Value.Reason
			case aside > 0 && !hook.Hours.Has(sample.Now()):
				found.Since, found.Reason = since, fmt.Sprintf("it had not taken a message when its hours ended, which holds back %s", api.Count(aside, "message"))
			case aside > 0:
				found.Since, found.Reason = since, fmt.Sprintf("it refuses what a message says, or has yet to take one, which holds back %s", api.Count(aside, "message"))
			default:
				continue
			}
			all = append(all, found)
			if hook.Format == api.FormatMQTT { // Its events and its states have one broker.
				break
			}
		}
	}
	return all, nil
}
