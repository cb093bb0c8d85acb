package hook

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/api"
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
