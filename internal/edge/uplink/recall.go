package uplink

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Either end of the link can go back, as by a restore or a new ledger. This is the farm's part in finding that out.

// recital describes the configuration in force, if there is one.
func (s *session) recital() *records.Recital {
	var config *records.Config
	s.Farm.Read(func(farm *state.State) { config = farm.InForce() })
	if config == nil {
		return &records.Recital{}
	}
	return config.Recite()
}

func (s *session) recite(ctx context.Context) error {
	said := s.recital()
	if s.Accounts != nil {
		said.AccessVersion, said.Access = s.Accounts(ctx)
	}
	return s.conn.Send(records.Pack(records.Up{Recital: said}), satlink.Tail, 0)
}

// ShowAccounts returns once headquarters has compared some accounts with its own. They cross once for each connection.
func (u *Uplink) ShowAccounts(ctx context.Context, version int, access []byte) error {
	u.mu.Lock()
	s := u.session
	u.mu.Unlock()
	if s == nil {
		return errors.New("the link is down")
	}
	up := records.Up{Accounts: &records.Config{Version: version, Access: access}}
	saved, isSent := s.shownAccounts.LoadOrStore(sha256.Sum256(records.Marshal(up)), make(chan struct{}))
	if !isSent {
		up.N = s.awaited.add(unsaved{saved: saved.(chan struct{})})
		if err := s.conn.Send(records.Pack(up), satlink.Tail, 0); err != nil {
			return errors.Join(err, s.conn.Close())
		}
	}
	select {
	case <-saved.(chan struct{}):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recall starts on the answers that a message needs.
func (s *session) recall(ctx context.Context, down *records.Down) {
	if down.Recite {
		s.work.Go(func() error { return s.recite(ctx) })
	}
	if len(down.Offsets) > 0 {
		s.work.Go(func() error { return s.takeOffsets(ctx, down.Offsets) })
	}
	revs := maps.Collect(maps.All(down.Doubted))
	for _, id := range down.Unknown {
		revs[id] = -1
	}
	ids := slices.Sorted(maps.Keys(revs))
	if len(ids) > 0 {
		s.work.Go(func() error { return s.resend(ids, revs) })
		s.work.Go(func() error { return s.resendCourses(ctx, ids, revs) })
	}
	named := slices.Clone(ids)
	for _, action := range down.Actions {
		named = append(named, action.Alert)
	}
	if len(named) > 0 {
		s.work.Go(func() error { return s.disown(ctx, named) })
	}
}

// resend sends the alerts of which headquarters has an earlier Rev.
func (s *session) resend(ids []records.AlertID, revs map[records.AlertID]int) error {
	var alerts []*records.Alert
	s.Farm.Read(func(farm *state.State) {
		for _, id := range ids {
			if alert := farm.Alerts[id]; alert != nil && alert.Rev > revs[id] {
				alerts = append(alerts, &alert.Alert)
			}
		}
	})
	return s.sendList(alerts, satlink.Tail)
}

// disown tells headquarters which of some alerts the ledger lacks.
func (s *session) disown(ctx context.Context, ids []records.AlertID) error {
	dropKnown := func(farm *state.State) {
		ids = slices.DeleteFunc(ids, func(id records.AlertID) bool { return farm.Alerts[id] != nil })
	}
	if s.Farm.Read(dropKnown); len(ids) == 0 {
		return nil
	}
	// Once a command of its own has been applied, this edge has all that an earlier leader sent.
	if err := s.Farm.Commit(ctx, state.Command{}); err != nil {
		return err
	}
	if s.Farm.Read(dropKnown); len(ids) == 0 {
		return nil
	}
	return s.conn.Send(records.Pack(records.Up{Forgotten: ids}), satlink.Tail, 0)
}

// decline tells headquarters which of the pending alerts that it has handed back the ledger has turned down.
func (s *session) decline(offered []state.Notice) error {
	var declined []records.AlertID
	s.Farm.Read(func(farm *state.State) {
		for i := range offered {
			if id := offered[i].Alert.ID(); farm.Alerts[id] == nil && farm.Forgotten[id] != 0 {
				declined = append(declined, id)
			}
		}
	})
	if declined == nil {
		return nil
	}
	return s.conn.Send(records.Pack(records.Up{Declined: declined}), satlink.Tail, 0)
}

// takeOffsets commits the admins' offsets that the ledger has lost.
func (s *session) takeOffsets(ctx context.Context, offsets []records.Clock) error {
	for _, offset := range offsets {
		var lacks bool
		if s.Farm.Read(func(farm *state.State) { lacks = farm.LacksOffset(offset) }); !lacks {
			continue
		}
		if err := s.Farm.Commit(ctx, state.Command{Clock: &offset}); err != nil {
			return err
		}
	}
	return nil
}

// sendOffsets gives headquarters a copy of the admins' offsets, and again when they change.
func (s *session) sendOffsets(ctx context.Context) error {
	var told, offsets []records.Clock
	for ok := true; ok; ok = chans.Sleep(ctx, statusEvery) {
		if s.Farm.Read(func(farm *state.State) { offsets = farm.Offsets() }); reflect.DeepEqual(offsets, told) {
			continue
		}
		if err := s.conn.Send(records.Pack(records.Up{Offsets: offsets}), satlink.Tail, 0); err != nil {
			return err
		}
		told = offsets
	}
	return ctx.Err()
}

// isAhead reports whether the ledger's time is well ahead of a clock that headquarters' agrees with.
func isAhead(farm *state.State, atHQ sample.Time) bool {
	const agrees, ahead = 10 * sample.Second, 30 * sample.Second
	now := sample.Now()
	return max(now-atHQ, atHQ-now) < agrees && farm.Now > now+ahead
}
