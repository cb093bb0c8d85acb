package hook

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// refusalsPerRound bounds what a receiver gets again if it refuses everything. The next round goes on from there.
const refusalsPerRound = 64

var errBehind = errors.New("an earlier message about the same alerts has not been taken")

// server sends one queue's messages. Those that are aside are tried again in rounds, and take turns with new ones.
type server struct {
	*Config
	hook    model.Webhook
	courier notify.Courier[awaited]

	tried    uint64 // The number of the last that has had its turn.
	refusals int    // In this round.
	due      time.Time
	pause    time.Duration
}

// awaited is a message whose attempt goes on.
type awaited struct {
	place
	id string
}

func staysAside(err error) bool {
	return errors.Is(err, notify.ErrContent) || errors.Is(err, notify.ErrUnanswered) || errors.Is(err, errBehind) || errors.Is(err, errOffDuty)
}

// sendOrSetAside returns nil if the queue may go on once the batch is written.
func (s *server) sendOrSetAside(ctx context.Context, b *archive.Batch, message *post) error {
	number, err := s.nextAside(s.hook.ID)
	if err != nil {
		return err
	}
	if err = s.send(ctx, place{number, message.At}, message); !staysAside(err) {
		return err
	}
	s.Log.Warn("set a webhook's message aside", "webhook", s.hook.ID, "message", message.ID, "error", err)
	message.setAside(b, s.hook.ID, number)
	return nil
}

// send sends a message, unless it would overtake one that is aside. Nil says that it is done with.
func (s *server) send(ctx context.Context, at place, message *post) error {
	if slices.ContainsFunc(s.courier.Unanswered(), func(u awaited) bool { return u.id == message.ID }) {
		return notify.ErrUnanswered
	}
	if isStale, err := s.isStale(s.hook.ID, message); isStale || err != nil {
		return err
	}
	if isNeedless, err := s.isNeedless(s.hook, message); isNeedless || err != nil {
		return err
	}
	if isBehind, err := s.isBehind(s.hook.ID, at.Number, message.subjects()...); err != nil {
		return err
	} else if isBehind {
		return errBehind
	}
	if err := s.mayAttempt(ctx, s.hook.ID); err != nil {
		return err
	}
	hook, began := s.hook, sample.Now()
	err := s.courier.Send(ctx, awaited{at, message.ID}, func(ctx context.Context) error { return s.Sender.Send(ctx, hook, message.Body) })
	if errors.Is(err, notify.ErrUnanswered) {
		return err
	}
	return s.noteOutcome(ctx, hook.ID, began, err)
}

// tendAside gives one message that is aside its turn, if that is due, and returns the time until the next one's.
func (s *server) tendAside(ctx context.Context) (pause time.Duration, someWait bool) {
	err := s.collect(ctx)
	if err == nil && time.Now().Before(s.due) {
		return time.Until(s.due), true
	}
	next, readErr := s.asideAfter(s.hook.ID, s.tried)
	switch err = errors.Join(err, readErr); {
	case err != nil:
	case next != nil:
		if err = s.retry(ctx, *next); (err == nil || staysAside(err)) && s.refusals < refusalsPerRound {
			return 0, true
		}
	default:
		s.tried = 0
		if next, err = s.asideAfter(s.hook.ID, 0); next == nil && err == nil {
			s.refusals, s.pause = 0, 0
			return 0, false
		}
	}
	s.refusals, s.pause = 0, min(max(2*s.pause, notify.FirstRetry), notify.LastRetry)
	s.due = time.Now().Add(s.pause)
	if err = errors.Join(err, s.dropStale(ctx)); ctx.Err() == nil {
		s.Log.Warn("some of a webhook's messages are still set aside", "webhook", s.hook.ID, "retry", s.pause, "error", err)
	}
	return s.pause, true
}

func (s *server) retry(ctx context.Context, at place) error {
	s.tried = at.Number
	stored, err := index.Get[post](s.Archive, at.postKey(s.hook.ID))
	if stored.Value == nil {
		return err
	}
	if err = s.send(ctx, at, stored.Value); errors.Is(err, notify.ErrContent) {
		s.refusals++
	}
	if err != nil {
		return err
	}
	return s.removeAside(ctx, s.hook.ID, at, stored)
}

// collect takes the outcome of an attempt that was left to go on, and begins a round for what has waited behind it.
func (s *server) collect(ctx context.Context) error {
	ended, found, outcome := s.courier.Collect()
	if !found {
		return nil
	}
	if err := s.noteOutcome(ctx, s.hook.ID, ended.At, outcome); err != nil {
		return err
	}
	s.tried, s.pause, s.due = 0, 0, time.Time{}
	stored, err := index.Get[post](s.Archive, ended.postKey(s.hook.ID))
	if stored.Value == nil || stored.Value.ID != ended.id { // It could not be set aside, and so is sent again.
		return err
	}
	return s.removeAside(ctx, s.hook.ID, ended.place, stored)
}

// dropStale keeps the store to a day's messages, even if more come than the rounds get through.
func (s *server) dropStale(ctx context.Context) error {
	at, err := s.asideAfter(s.hook.ID, 0)
	for ; at != nil && sample.Now()-at.At > giveUp; at, err = s.asideAfter(s.hook.ID, at.Number) {
		stored, err := index.Get[post](s.Archive, at.postKey(s.hook.ID))
		if stored.Value == nil {
			return err
		}
		isStale, err := s.isStale(s.hook.ID, stored.Value)
		if isStale {
			err = s.removeAside(ctx, s.hook.ID, *at, stored)
		}
		if err != nil {
			return err
		}
	}
	return err
}
