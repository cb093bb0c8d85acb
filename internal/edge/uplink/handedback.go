package uplink

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
)

// Headquarters hands back the alerts, and the ends, that stay pending there. One that no working edge knows of shows that an edge
// which is away was at work. The rest were merely slow to be committed.

// Knows reports, for each of some notices, whether this edge has it.
func (u *Uplink) Knows(offered []state.Notice) []bool {
	knows := make([]bool, len(offered))
	pending, _ := u.Farm.Pending(new(state.NewsCursor)) // First, so that one which is committed meanwhile is in one or the other.
	u.Farm.Read(func(farm *state.State) {
		for i := range offered {
			n := &offered[i]
			shown := pending[n.Alert.ID()]
			knows[i] = farm.Has(n) || shown != nil && (shown.Cleared != 0 || n.Finding.Ended == 0)
		}
	})
	return knows
}

// sift parts some notices by the answer to Knows.
func sift(offered []state.Notice, knows []bool) (known, news []state.Notice) {
	for i, n := range offered {
		if i < len(knows) && knows[i] {
			known = append(known, n)
		} else {
			news = append(news, n)
		}
	}
	return known, news
}

// siftHere leaves as news only what the other edges must be asked about.
func (s *session) siftHere(offered []state.Notice) (rest, news []state.Notice) {
	if len(offered) == 0 {
		return nil, nil
	}
	knows := s.Knows(offered)
	s.Farm.Read(func(farm *state.State) {
		for i := range offered {
			knows[i] = knows[i] || offered[i].Finding.Last() < farm.Started
		}
	})
	return sift(offered, knows)
}

// commitNews commits notices that this edge lacks, once each of the others has been asked about them, or is down.
func (s *session) commitNews(ctx context.Context, command state.Command) error {
	known, news := []state.Notice(nil), command.Notices
	for asked := []string{s.Self}; len(news) > 0; {
		var others []string
		s.Farm.Read(func(farm *state.State) { others = farm.View.With(state.Live, state.Joining) })
		if others = slices.DeleteFunc(others, func(edge string) bool { return slices.Contains(asked, edge) }); len(others) == 0 {
			break
		}
		if knows, err := s.Farm.AskKnows(ctx, others[0], news); err == nil {
			more, rest := sift(news, knows)
			known, news, asked = append(known, more...), rest, append(asked, others[0])
		} else if !chans.Sleep(ctx, leaderEvery) {
			return ctx.Err()
		}
	}
	for _, part := range []state.Command{{Notices: known}, state.HandBack(news)} {
		if part.Former = command.Former; len(part.Notices) > 0 {
			if err := s.commit(ctx, part); err != nil {
				return err
			}
		}
	}
	return s.decline(command.Notices)
}
