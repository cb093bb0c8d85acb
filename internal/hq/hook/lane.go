package hook

import (
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// lanesOf returns the queues into which a webhook's events go, each as a webhook of its own. Every recipient
// of mail has one, since a server may refuse any of them, for a while or for good.
func lanesOf(hook model.Webhook) (lanes []model.Webhook) {
	for i, number := range hook.LaneNumbers() {
		lane := hook
		if number != 0 {
			lane.ID = fmt.Sprintf("%s#%d", hook.ID, number)
		}
		if len(hook.To) > 0 {
			lane.To = hook.To[i : i+1]
		}
		lanes = append(lanes, lane)
	}
	return lanes
}

// queuesOf returns all the queues in which some webhooks may have events. Releases up to 0.2.0 had one for all recipients.
func queuesOf(hooks ...model.Webhook) (queues []model.Webhook) {
	for _, hook := range hooks {
		if !slices.Contains(hook.LaneNumbers(), 0) {
			queues = append(queues, hook)
		}
		queues = append(queues, lanesOf(hook)...)
	}
	return queues
}

// passOnLanes gives each new recipient what waits for one who has gone: of several, for the one who is furthest behind.
func passOnLanes(from *archive.Archive, b *archive.Batch, old, hook model.Webhook) error {
	gone, come := lanesOnlyIn(old, hook), lanesOnlyIn(hook, old)
	var source backlog
	for _, lane := range gone {
		waiting, err := backlogOf(from, lane.ID)
		if err != nil {
			return err
		}
		if source.lane == "" || slices.Compare(waiting.oldest(), source.oldest()) < 0 {
			source = waiting
		}
		b.If = append(b.If, waiting.next.Unchanged())
	}
	for _, lane := range gone {
		if lane.ID != source.lane || !slices.ContainsFunc(come, func(w model.Webhook) bool { return w.ID == lane.ID }) {
			emptyLane(b, lane.ID)
		}
	}
	for _, lane := range come {
		if lane.ID != source.lane {
			source.copyTo(b, lane.ID)
		}
	}
	return nil
}

func lanesOnlyIn(one, other model.Webhook) []model.Webhook {
	others := lanesOf(other)
	return slices.DeleteFunc(lanesOf(one), func(lane model.Webhook) bool {
		return slices.ContainsFunc(others, func(w model.Webhook) bool { return w.ID == lane.ID && slices.Equal(w.To, lane.To) })
	})
}

func emptyLane(b *archive.Batch, lane string) {
	b.Clear = append(b.Clear, archive.Prefix(eventsOf(lane)), archive.Prefix(asideOf(lane)))
	b.Delete = append(b.Delete, index.HookPosts.Named(lane), oldAsideKey(lane), failureKey(lane))
}

// backlog is all that waits in one queue.
type backlog struct {
	lane   string
	next   index.Record[post]
	events []index.Record[event]
	aside  []index.Record[post]
}

// backlogOf reads the next message first, since nothing moves on while that is unchanged.
func backlogOf(from *archive.Archive, lane string) (backlog, error) {
	next, nextErr := index.Get[post](from, index.HookPosts.Named(lane))
	events, eventsErr := index.All[event](from, archive.Prefix(eventsOf(lane)))
	aside, asideErr := index.All[post](from, archive.Prefix(postsAside(lane)))
	return backlog{lane, next, events, aside}, errors.Join(nextErr, eventsErr, asideErr)
}

// oldest gives the times of the first that waits in line, and of the first that is aside.
func (q backlog) oldest() []sample.Time {
	inLine, aside := sample.Forever, sample.Forever
	if q.next.Value != nil {
		inLine = q.next.Value.At
	} else if q.events != nil {
		inLine = q.events[0].Value.At
	}
	if q.aside != nil {
		aside = q.aside[0].Value.At
	}
	return []sample.Time{inLine, aside}
}

func (q backlog) copyTo(b *archive.Batch, lane string) {
	if q.next.Value != nil {
		index.Set(b, index.HookPosts.Named(lane), q.next.Value)
	}
	for _, e := range q.events {
		index.Set(b, append(eventsOf(lane), e.Key[len(eventsOf(q.lane)):]...), e.Value)
	}
	for i, message := range q.aside {
		message.Value.storeAside(b, lane, place{uint64(i + 1), message.Value.At})
	}
}
