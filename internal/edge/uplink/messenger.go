package uplink

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// messengerPause follows a messenger's connection that failed.
const messengerPause = 2 * time.Second

var errLed = errors.New("the farm has a leader again")

// hasNews reports whether this edge shows an alert that headquarters may lack, or may be holding a silence back.
// Headquarters counts an alert's five minutes from the connection's start, so the connection must not wait for that.
func (u *Uplink) hasNews() (news bool) {
	u.Farm.Read(func(farm *state.State) { news = len(farm.Unsent) > 0 || testsSilence(farm) })
	return news || u.Farm.HasPending()
}

func testsSilence(farm *state.State) bool {
	isSilent := func(test plan.Test) bool { return test.Check == plan.Silent }
	return farm.Config != nil && slices.ContainsFunc(farm.Config.Rules, func(rule records.Rule) bool {
		return slices.ContainsFunc(rule.Plan.Tests, isSilent)
	})
}

// carryNews tells headquarters of alerts while the farm has no leader, and of that. The connection carries nothing else,
// and replaces no other, since this edge may only be cut off from a farm that is well. It moves last on to the machine that it reaches.
func (u *Uplink) carryNews(ctx context.Context, last *string) error {
	needed := func() bool { return u.Farm.Stranded() && (u.Farm.LongUnled() || u.hasNews()) }
	conn := u.dialSites(ctx, *last, needed, func(error) { u.Farm.SetUnrouted(true) })
	u.Farm.SetUnrouted(false)
	if conn == nil {
		return nil
	}
	defer conn.Close()
	*last = conn.addr
	u.Log.Info("the farm has no leader, so this edge takes its alerts to headquarters", "machine", conn.Peer().Name)
	if err := conn.Send(records.Pack(records.Up{Hello: &records.Hello{Messenger: true}}), satlink.Urgent, 0); err != nil {
		return err
	}
	work, ctx := errgroup.WithContext(ctx)
	s := u.newSession(conn, work)
	u.connected(s)
	defer u.disconnected(s)
	work.Go(func() error { return s.receive(ctx) })
	work.Go(func() error { return s.sendAlerts(ctx) })
	work.Go(func() error { return s.sendNoted(ctx) })
	work.Go(func() error { return s.sendUnled(ctx) })
	work.Go(func() error {
		for u.Farm.Stranded() && chans.Sleep(ctx, leaderEvery) {
		}
		return errLed
	})
	if err := work.Wait(); !errors.Is(err, errLed) {
		return err
	}
	return nil
}

// sendUnled lets headquarters tell a lost quorum from a lost link.
func (s *session) sendUnled(ctx context.Context) error {
	for chans.Sleep(ctx, records.UnledEvery) {
		if !s.Farm.LongUnled() {
			continue
		}
		if err := s.conn.Send(records.Pack(records.Up{Unled: true}), satlink.Tail, 0); err != nil {
			return err
		}
	}
	return ctx.Err()
}
