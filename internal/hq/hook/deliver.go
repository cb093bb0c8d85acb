package hook

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

const (
	// A message is made once no event has come for quiet, or gatherLimit after its first.
	quiet, gatherLimit = notify.FloodGap, notify.LongestFlood
	// eventsPerMessage bounds the batches of alerts that one message gathers.
	eventsPerMessage = 4096
	// giveUp is how long an event is worth delivering, unless its alert still needs somebody.
	giveUp = 24 * sample.Hour
)

// Config is what delivery works with.
type Config struct {
	Archive  *archive.Archive
	Policy   func() model.Policy
	Describe func(*model.Alert) api.Alert
	States   notify.States
	HasFarm  func(id int) bool
	Restored func() sample.Time // When headquarters last was, or zero.
	// Leads returns nil once it has shown that this machine still leads, and has every change.
	Leads  func(context.Context) error
	Site   string          // Where people reach the pages, with no final slash.
	Queued <-chan struct{} // Signalled when events are stored, or the policy changes.
	Sender *notify.Sender
	Log    *slog.Logger
}

// Deliver posts every webhook's messages until ctx ends. A slow one delays no other.
func Deliver(ctx context.Context, c Config) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { c.page(ctx) })
	work.Go(func() { c.showStates(ctx) })
	type shift struct {
		queue model.Webhook
		end   context.CancelFunc
		again bool // Events have come since it began, or it was cut short.
	}
	serving := map[string]*shift{}
	idle := make(chan string)
	startAll := func(only string) {
		for _, queue := range queuesOf(c.Policy().Webhooks...) {
			switch s := serving[queue.ID]; {
			case only != "" && only != queue.ID:
			case s == nil:
				own, end := context.WithCancel(ctx)
				serving[queue.ID] = &shift{queue: queue, end: end}
				work.Go(func() {
					c.drain(own, queue.ID)
					end()
					select {
					case idle <- queue.ID:
					case <-ctx.Done():
					}
				})
			case !s.queue.GoesAs(&queue): // No pause or attempt for the old address holds up the new one.
				s.end()
				fallthrough
			default:
				s.again = true
			}
		}
	}
	for startAll(""); ; {
		select {
		case <-c.Queued:
			startAll("")
		case id := <-idle:
			ended := serving[id]
			if delete(serving, id); ended.again {
				startAll(id)
			}
		case <-ctx.Done():
			return
		}
	}
}

// drain returns once a webhook has nothing waiting, or has been removed.
func (c *Config) drain(ctx context.Context, id string) {
	retry := notify.FirstRetry
	s := server{Config: c}
	for {
		hooks := queuesOf(c.Policy().Webhooks...)
		i := slices.IndexFunc(hooks, func(w model.Webhook) bool { return w.ID == id })
		if i < 0 {
			return
		}
		s.hook = hooks[i]
		pause, done, err := s.advance(ctx)
		if next, someWait := s.tendAside(ctx); someWait && done {
			pause, done = min(next, time.Duration(quiet)), false
		} else if someWait {
			pause = min(pause, next)
		}
		switch {
		case done || ctx.Err() != nil:
			return
		case err != nil && !errors.Is(err, archive.ErrConflict):
			c.Log.Warn("could not deliver a webhook", "webhook", id, "retry", retry, "error", err)
			pause, retry = retry, min(2*retry, notify.LastRetry)
			if asked, ok := errors.AsType[notify.PauseError](err); ok {
				pause = time.Until(asked.Until)
			}
		default:
			retry = notify.FirstRetry
		}
		c.rest(ctx, id, pause)
	}
}

// advance posts the stored message, or else makes the next one.
func (s *server) advance(ctx context.Context) (pause time.Duration, done bool, err error) {
	if err := s.convertAside(ctx, s.hook.ID); err != nil {
		return 0, false, err
	}
	stored, err := index.Get[post](s.Archive, index.HookPosts.Named(s.hook.ID))
	if err != nil {
		return 0, false, err
	}
	b := archive.Batch{If: []archive.Condition{stored.Unchanged()}}
	if stored.Value == nil {
		if pause, done, err = s.gather(&b, s.hook); pause > 0 || done || err != nil {
			return pause, done, err
		}
	} else {
		if err := s.sendOrSetAside(ctx, &b, stored.Value); err != nil {
			return 0, false, err
		}
		b.Delete = append(b.Delete, stored.Key)
	}
	_, err = s.Archive.Write(ctx, &b)
	return 0, false, err
}

// gather moves waiting events of the oldest one's type into a message, as many as notify.Load lets share one.
// None overtakes an earlier event of its incident or of one of its alerts, and each change of a link is a message of its own.
func (c *Config) gather(b *archive.Batch, hook model.Webhook) (pause time.Duration, done bool, err error) {
	hookID := hook.ID
	var first event
	var taken []index.Record[event]
	var load notify.Load
	var failed error
	var passedIncident bool
	passed := map[records.AlertID]bool{}
	err = c.Archive.Scan(archive.Prefix(eventsOf(hookID)), func(key, value []byte) bool {
		var e event
		if failed = records.Unmarshal(value, &e); failed != nil {
			return false
		}
		if first.Type == "" {
			first = e
			b.If = append(b.If, archive.Condition{Key: slices.Clone(key), Value: slices.Clone(value)})
		}
		overtakes := passedIncident || slices.ContainsFunc(e.Alerts, func(id records.AlertID) bool { return passed[id] })
		switch {
		case e.Type == first.Type && e.Repeat == first.Repeat && e.IsReminder == first.IsReminder && e.Incident == first.Incident && !overtakes && (e.Farm == 0 || taken == nil):
			taken = append(taken, index.Record[event]{Key: slices.Clone(key), Value: &e})
			return load.Add(cmp.Or(e.Came, e.At), e.Alerts...) && len(taken) < eventsPerMessage
		default:
			passedIncident = passedIncident || e.Incident.ID != "" && e.Incident.ID == first.Incident.ID
			for _, id := range e.Alerts {
				passed[id] = true
			}
		}
		return true
	})
	if err = errors.Join(err, failed); err != nil || first.Type == "" {
		return 0, err == nil, err
	}
	var last event
	for _, stored := range taken[:load.Len()] {
		e := *stored.Value
		e.Alerts, e.Turns = append(last.Alerts, e.Alerts...), last.Turns+e.Turns
		last, b.Delete = e, append(b.Delete, stored.Key)
	}
	if wait := min(last.At+quiet, first.At+gatherLimit) - sample.Now(); wait > 0 {
		return time.Duration(min(wait, quiet)), false, nil
	}
	if isDropped, err := c.dropUntried(b, hookID, first); isDropped || err != nil {
		return 0, false, err
	}
	if isPage := hook.IsPager() && last.Incident.ID != "" || last.IsReminder; !isPage {
		if isSplit, err := c.split(b, &hook, taken[0].Key, last); isSplit || err != nil {
			return 0, false, err
		}
	}
	message, err := c.compose(hookID, last)
	if message != nil {
		index.Set(b, index.HookPosts.Named(hookID), message)
	}
	return 0, false, err
}
