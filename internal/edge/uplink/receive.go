package uplink

import (
	"context"
	"errors"
	"reflect"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// actionBytesACommand bounds people's actions in one entry of the ledger. Each may have a long note.
const actionBytesACommand = 1 << 20

func (s *session) receive(ctx context.Context) error {
	hearUpgrade, detach := s.lendToUpgrades()
	defer detach()
	for {
		message, err := s.conn.Receive(ctx)
		if err != nil {
			return err
		}
		var down records.Down
		if err := records.Unmarshal(message, &down); err != nil {
			return err
		}
		if ask := down.Ask; ask != nil {
			s.work.Go(func() error { return s.answer(ctx, ask) })
		}
		if down.Upgrade != nil {
			hearUpgrade(down.Upgrade)
		}
		s.recall(ctx, &down)
		s.passOnTrends(ctx, down.Trends)
		if err := s.takeWelcome(down.Welcome); err != nil {
			return err
		}
		s.take(&down)
		if err := s.sendDiffering(down.Differs); err != nil {
			return err
		}
	}
}

func (s *session) lendToUpgrades() (hear func(*records.UpgradeDown), detach func()) {
	if s.Upgrades == nil {
		return func(*records.UpgradeDown) {}, func() {}
	}
	return s.Upgrades(s.conn)
}

// sendDiffering acts on the checks and pieces whose digests have not matched.
func (s *session) sendDiffering(numbers []uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range numbers {
		meaning, _ := s.awaited.find(n)
		if meaning.instead == nil {
			continue
		}
		s.awaited.end(n, false)
		if err := meaning.instead(); err != nil {
			return err
		}
		chans.Signal(s.pump)
	}
	return nil
}

func (s *session) take(down *records.Down) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isReopened = s.isReopened || down.Reopened
	if down.Holdings != nil && s.scheduler != nil {
		s.scheduler.learn(down.Holdings)
		chans.Signal(s.pump)
	}
	if s.awaited.count() >= maxUnsaved || len(s.asked) > 0 || s.scheduler != nil && len(s.scheduler.updates) > 0 {
		chans.Signal(s.pump)
	}
	learnt := &s.learnt
	for _, n := range down.Saved {
		meaning := s.awaited.end(n, true)
		learnt.Sent = append(learnt.Sent, meaning.alerts...)
		if meaning.saved != nil {
			close(meaning.saved)
		}
		if meaning.piece != nil {
			s.scheduler.saved(meaning.piece, meaning.edition)
		}
		for _, part := range meaning.parts {
			s.scheduler.saved(part.piece, part.edition)
		}
	}
	s.learnConfig(down.Config)
	s.learnBudget(down.Budget)
	if sent := down.Settings; sent != nil && sent.Sent > s.settingsAt {
		learnt.Settings, s.settingsAt = &sent.Settings, sent.Sent
	}
	if down.Accounts != nil && s.Heard != nil {
		s.Heard(down.Accounts)
	}
	if down.Relay != nil && down.Relay.At > s.relayAt {
		learnt.Relay, s.relayAt = down.Relay, down.Relay.At
		s.asked = unanswered(down.Relay.Cuts)
		chans.Signal(s.pump)
	}
	learnt.Verdicts = append(learnt.Verdicts, down.Verdicts...)
	learnt.Actions = append(learnt.Actions, down.Actions...)
	learnt.Former = records.Former{Rules: append(learnt.Former.Rules, down.Former.Rules...), Catalogs: append(learnt.Former.Catalogs, down.Former.Catalogs...)}
	learnt.Ahead = append(learnt.Ahead, down.Ahead...)
	learnt.Shelves = append(learnt.Shelves, down.Shelves...)
	learnt.ByHand = append(learnt.ByHand, down.ByHand...)
	for i := range down.Pending {
		learnt.Notices = append(learnt.Notices, state.NoticeOf(&down.Pending[i]))
	}
	if !reflect.ValueOf(*learnt).IsZero() {
		chans.Signal(s.learn)
	}
}

// tellLedger commits what headquarters has said, so that every edge knows it.
func (s *session) tellLedger(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.learn:
		}
		s.mu.Lock()
		command := s.learnt
		command.Actions = records.First(command.Actions, actionBytesACommand)
		if s.learnt = (state.Command{Actions: s.learnt.Actions[len(command.Actions):]}); len(s.learnt.Actions) > 0 {
			chans.Signal(s.learn)
		} else {
			s.learnt.Actions = nil
		}
		s.mu.Unlock()
		if s.putsOff(command.Config) {
			if command.Config = nil; reflect.ValueOf(command).IsZero() {
				continue
			}
		}
		if relay := command.Relay; relay != nil {
			// Its time orders it only within its connection: an earlier one's clock may have been ahead.
			s.Farm.Read(func(farm *state.State) {
				command.TurnBack = isAhead(farm, relay.At)
				relay.At = max(relay.At, farm.RelayAt+1)
			})
		}
		news := state.Command{Former: command.Former}
		command.Notices, news.Notices = s.siftHere(command.Notices)
		if err := s.commit(ctx, command); err != nil {
			return err
		}
		if news.Notices != nil { // A slow edge's answer must hold up nothing else.
			s.work.Go(func() error { return s.commitNews(ctx, news) })
		}
		if err := s.decline(command.Notices); err != nil {
			return err
		}
	}
}

// commit tries again until another edge leads, since the link is of use without a quorum too. What it learns is safe to repeat.
func (s *session) commit(ctx context.Context, command state.Command) error {
	for {
		err := s.Farm.Commit(ctx, command)
		if !errors.Is(err, context.Canceled) || s.isDeposed() || !chans.Sleep(ctx, leaderEvery) {
			return err
		}
	}
}

func (s *session) answer(ctx context.Context, ask *records.Ask) error {
	answer := records.Answer{N: ask.N}
	var err error
	ctx, cancel := context.WithTimeout(ctx, records.AnswerWithin)
	defer cancel()
	switch {
	case ask.Bundle != nil:
		return s.answerBundle(ctx, ask.N, *ask.Bundle)
	case ask.Kinds != nil:
		answer.Readings = s.Farm.Readings(ctx, ask.Kinds)
	case ask.Rehearsal != nil:
		answer.Rehearsed, err = s.Farm.Rehearse(ctx, ask.Rehearsal)
	case ask.Recount != nil:
		answer.Receipts, answer.Courses, err = s.recount(ctx, ask.Recount)
	case ask.Version != 0:
		s.Farm.Read(func(farm *state.State) { answer.Rule, _ = farm.Rule(ask.Rule, ask.Version) })
	case ask.Catalog != 0:
		s.Farm.Read(func(farm *state.State) { answer.Catalog = farm.Catalogs[ask.Catalog] })
	case ask.Settings:
		s.Farm.Read(func(farm *state.State) { answer.Settings = new(farm.Settings) })
	case ask.Replace != "":
		answer.Objection = s.Farm.ObjectToReplacing(ctx, ask.Replace)
	case ask.Reception:
		answer.Reception, err = s.Farm.Reception(ctx, ask.Turbine)
	default:
		answer.Probes, err = s.Farm.Probe(ctx, ask.Rule, ask.Turbine)
	}
	if err != nil {
		answer.Error = err.Error()
	}
	return s.conn.Send(records.Pack(records.Up{Answer: &answer}), satlink.Bulk, 0)
}
