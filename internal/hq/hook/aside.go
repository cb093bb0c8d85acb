package hook

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// A receiver may refuse one message for what it says, and take all others. Such a message is set
// aside and tried on its own, and so is each later one about the same alerts, which must not overtake it.

// mostAside bounds a webhook's. Beyond it, the next one holds up the rest.
const mostAside = 64

var errBehind = errors.New("an earlier message about the same alerts was refused")

func asideKey(hookID string) []byte { return index.HookPosts.Named(hookID + "/aside") }

func (c *Config) readAside(hookID string) (stored index.Record[[]post], posts []post, err error) {
	if stored, err = index.Get[[]post](c.Archive, asideKey(hookID)); stored.Value != nil {
		posts = *stored.Value
	}
	return stored, posts, err
}

func putAside(b *archive.Batch, stored index.Record[[]post], posts []post) {
	b.If = append(b.If, stored.Unchanged())
	if len(posts) == 0 {
		b.Delete = append(b.Delete, stored.Key)
		return
	}
	index.Set(b, stored.Key, posts)
}

// sendOrSetAside returns nil if the queue may go on once the batch is written.
func (c *Config) sendOrSetAside(ctx context.Context, b *archive.Batch, hook model.Webhook, message *post) error {
	stored, aside, err := c.readAside(hook.ID)
	if err != nil {
		return err
	}
	err = c.sendAfter(ctx, hook, aside, message)
	if !staysAside(err) || len(aside) >= mostAside {
		return err
	}
	c.Log.Warn("set a webhook's message aside", "webhook", hook.ID, "message", message.ID, "error", err)
	putAside(b, stored, append(aside, *message))
	return nil
}

func staysAside(err error) bool {
	return errors.Is(err, notify.ErrContent) || errors.Is(err, errBehind)
}

// sendAfter sends a message, unless it would overtake one of some that wait. Nil says that it is done with.
func (c *Config) sendAfter(ctx context.Context, hook model.Webhook, waiting []post, message *post) error {
	if isStale, err := c.isStale(message); err != nil {
		return err
	} else if isStale {
		c.Log.Error("gave up a webhook's message after a day", "webhook", hook.ID, "message", message.ID)
		return nil
	}
	if slices.ContainsFunc(waiting, message.sharesSubject) {
		return errBehind
	}
	return c.attempt(ctx, hook, message)
}

// sharesSubject reports whether two messages tell of one link, or list one alert.
func (p *post) sharesSubject(other post) bool {
	var x, y api.Delivery
	if json.Unmarshal(p.Body, &x) != nil || json.Unmarshal(other.Body, &y) != nil {
		return true
	}
	return x.Incident.ID != "" && x.Incident.ID == y.Incident.ID || x.Farm != 0 && x.Farm == y.Farm || slices.ContainsFunc(x.Alerts, func(a api.Alert) bool {
		return slices.ContainsFunc(y.Alerts, func(b api.Alert) bool { return a.ID == b.ID })
	})
}

// asidePace says when a webhook's messages that are set aside have their next try.
type asidePace struct {
	due   time.Time
	pause time.Duration
}

// tendAside tries those messages if that is due, and reports whether some may still wait.
func (c *Config) tendAside(ctx context.Context, hook model.Webhook, pace *asidePace) (someWait bool) {
	if time.Now().Before(pace.due) {
		return true
	}
	left, err := c.retryAside(ctx, hook)
	if left == 0 && err == nil {
		*pace = asidePace{}
		return false
	}
	pace.pause = min(max(2*pace.pause, notify.FirstRetry), notify.LastRetry)
	pace.due = time.Now().Add(pace.pause)
	if ctx.Err() == nil {
		c.Log.Warn("some of a webhook's messages are still set aside", "webhook", hook.ID, "retry", pace.pause, "error", err)
	}
	return true
}

// retryAside tries each in its order, and returns how many it has had to leave.
func (c *Config) retryAside(ctx context.Context, hook model.Webhook) (left int, err error) {
	for {
		stored, aside, err := c.readAside(hook.ID)
		if err != nil || left >= len(aside) {
			return left, err
		}
		if err = c.sendAfter(ctx, hook, aside[:left], &aside[left]); staysAside(err) {
			left++
			continue
		}
		if err != nil {
			return left, err
		}
		b := archive.Batch{Vital: true}
		putAside(&b, stored, slices.Delete(aside, left, left+1))
		if _, err := c.Archive.Write(ctx, &b); err != nil {
			return left, err
		}
	}
}
