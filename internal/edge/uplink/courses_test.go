package uplink

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// courseFarm has one course to send, and counts the commands that say it was sent.
type courseFarm struct {
	Farm
	sent int
}

func (*courseFarm) Read(f func(*state.State)) {
	f(&state.State{
		Alerts:    map[records.AlertID]*state.Alert{1: {Course: &records.Course{Alert: 1, Rev: 5}}},
		Following: map[records.AlertID]state.Following{1: {Unsent: true}},
	})
}

func (f *courseFarm) Commit(_ context.Context, c state.Command) error {
	if c.Follow != nil {
		f.sent += len(c.Follow.Sent)
	}
	return nil
}

// lastMessage is a link that keeps what was last sent.
type lastMessage struct {
	satlink.Conn
	up records.Up
}

func (l *lastMessage) Send(data []byte, _ satlink.Class, _ int64) error {
	return records.Unmarshal(data, &l.up)
}

// Headquarters acknowledges a course whose alert it has lost, and keeps nothing of it.
func TestACourseThatCrossesWithWordOfALossIsSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(context.Context, *session) error
		sent      int
	}{
		"nothing": {func(context.Context, *session) error { return nil }, 1},
		"an unknown alert": {func(ctx context.Context, s *session) error {
			return s.resendCourses(ctx, []records.AlertID{1}, map[records.AlertID]int{1: -1})
		}, 0},
		"a recount": {func(ctx context.Context, s *session) error {
			_, _, err := s.recount(ctx, &records.Recount{Lost: []records.AlertID{1}})
			return err
		}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			farm, link := &courseFarm{}, &lastMessage{}
			s := New(Options{Farm: farm}).newSession(link, nil)
			done := make(chan error)
			go func() { done <- s.sendCoursesOf(t.Context(), []records.AlertID{1}) }()
			synctest.Wait()
			err := c.meanwhile(t.Context(), s)
			close(s.awaited.end(link.up.N, true).saved)
			if err = errors.Join(err, <-done); err != nil || farm.sent != c.sent {
				t.Errorf("after %s, it counts as sent %d times: %v", name, farm.sent, err)
			}
		})
	}
}
