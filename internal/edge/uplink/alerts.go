package uplink

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A message ends with the alert that takes it to either limit. Bytes are counted before compression.
	alertsAMessage, alertBytesAMessage = 2000, 4 << 20
	// plainAlertBytes is what an alert counts for if it has no lists or notes.
	plainAlertBytes = 1 << 10
	// An alert with more than longNotes bytes of people's notes is noted. Those can be a thousand times
	// the size of others, so they go behind them, and one message at a time.
	longNotes = 512
)

// ruleSizes part the rules by how many alerts they have to send, so that none waits behind a flood of far more.
var ruleSizes = [...]int{records.StormAbove, alertsAMessage, 32 * alertsAMessage}

// sendAlerts sends each alert as soon as the farm shows it, and again when it changes.
func (s *session) sendAlerts(ctx context.Context) error {
	var pending pendingTold
	var cursor state.NewsCursor
	for hasStarted := false; ; {
		if !hasStarted {
			if s.Farm.Read(func(farm *state.State) { hasStarted = farm.Started != 0 }); hasStarted {
				pending = pendingTold{} // Those from before the ledger must go again, as such.
			}
		}
		var shelves []records.Shelf
		// The pending ones come first, so that an end which is committed meanwhile is in one or the other.
		fresh, revised := pending.takeNews(s.Farm)
		s.Farm.Read(func(state *state.State) {
			ids, isKnown := state.UnsentSince(&cursor)
			if !isKnown {
				ids = slices.AppendSeq(slices.Collect(maps.Keys(s.sent)), maps.Keys(state.Unsent))
			}
			for _, id := range ids {
				if !state.Unsent[id] {
					delete(s.sent, id)
					continue
				}
				alert := state.Alerts[id]
				rev, onItsWay := s.sent[id]
				if onItsWay && rev == alert.Rev {
					continue
				}
				shown := &alert.Alert
				if shown.Cleared == 0 && pending.ends[id] != 0 { // Otherwise headquarters would show it as active again.
					shown = new(*shown)
					shown.Cleared, shown.Unchecked = pending.ends[id], false
				}
				switch {
				case !onItsWay && !alert.AtHQ:
					fresh = append(fresh, shown)
				case !onItsWay || rev < alert.Rev:
					revised = append(revised, shown)
				}
				s.sent[id] = alert.Rev
			}
			for _, shelf := range state.Shelves {
				if s.shelves[shelf.ID] != shelf.Changed {
					s.shelves[shelf.ID], shelves = shelf.Changed, append(shelves, shelf)
				}
			}
			s.newCuts.Store(true)
		})
		err := errors.Join(s.sendList(fresh, satlink.Urgent), s.sendList(revised, satlink.Tail))
		if err == nil && len(shelves) > 0 {
			err = s.conn.Send(records.Pack(records.Up{Shelves: shelves}), satlink.Tail, 0)
		}
		if err != nil {
			return err
		}
		chans.Signal(s.pump)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.changed:
		}
	}
}

// pendingTold is the pending alerts that a session has sent.
type pendingTold struct {
	ends   map[records.AlertID]sample.Time
	cursor state.NewsCursor
}

// takeNews returns those that are to be sent: for the first time, and again.
func (p *pendingTold) takeNews(farm Farm) (fresh, revised []*records.Alert) {
	alerts, isAll := farm.Pending(&p.cursor)
	told := p.ends
	if isAll {
		p.ends = make(map[records.AlertID]sample.Time, len(alerts))
	}
	for id, alert := range alerts {
		end, sent := told[id]
		switch {
		case alert == nil:
			delete(p.ends, id)
			continue
		case !sent && alert.Snapshot == "":
			fresh = append(fresh, alert)
		case end != alert.Cleared, !sent:
			revised = append(revised, alert)
		}
		p.ends[id] = alert.Cleared
	}
	return fresh, revised
}

// sendList sends alerts at once, but for the noted ones.
func (s *session) sendList(alerts []*records.Alert, class satlink.Class) error {
	s.notedMu.Lock()
	alerts = slices.DeleteFunc(alerts, func(a *records.Alert) bool {
		if noteBytes(a) <= longNotes {
			return false
		}
		if waiting, ok := s.noted[a.ID()]; !ok || waiting.Rev <= a.Rev {
			s.noted[a.ID()] = *a
		}
		chans.Signal(s.notes)
		return true
	})
	s.notedMu.Unlock()
	ofRule := map[int]int{}
	for _, a := range alerts {
		ofRule[a.Rule]++
	}
	var bySize [len(ruleSizes) + 1][]*records.Alert
	for _, a := range alerts {
		size, _ := slices.BinarySearch(ruleSizes[:], ofRule[a.Rule])
		bySize[size] = append(bySize[size], a)
	}
	for _, alike := range bySize {
		if err := s.sendByUrgency(alike, class); err != nil {
			return err
		}
	}
	return nil
}

// sendByUrgency ranks some alerts by their number, so a lone one overtakes a storm's, or a backlog's.
// Of many, those that are active go first, by falling severity, and count none that follow them.
func (s *session) sendByUrgency(alerts []*records.Alert, class satlink.Class) error {
	var tiers [plan.Critical + 1][]*records.Alert
	for _, a := range alerts {
		tier := max(0, min(a.Severity, plan.Critical))
		if a.Cleared != 0 || len(alerts) <= records.StormAbove {
			tier = 0
		}
		tiers[tier] = append(tiers[tier], a)
	}
	rank := 0
	for _, tier := range slices.Backward(tiers[:]) {
		rank += len(tier)
		if err := s.sendTogether(tier, class, int64(rank)); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) sendTogether(alerts []*records.Alert, class satlink.Class, rank int64) error {
	slices.SortFunc(alerts, records.CompareAlerts)
	for rest := alerts; len(rest) > 0; {
		batch := firstMessage(rest)
		if err := s.sendBatch(batch, class, rank, nil); err != nil {
			return err
		}
		rest = rest[len(batch):]
	}
	return nil
}

// sendNoted sends the noted alerts as they last were, each message once headquarters has saved the one before.
func (s *session) sendNoted(ctx context.Context) error {
	for {
		s.notedMu.Lock()
		var noted []*records.Alert
		for _, a := range s.noted {
			noted = append(noted, &a)
		}
		s.notedMu.Unlock()
		next := s.notes
		if len(noted) > 0 {
			slices.SortFunc(noted, records.CompareAlerts)
			batch := firstMessage(noted)
			next = make(chan struct{})
			s.forgetNoted(batch)
			if err := s.sendBatch(batch, satlink.Bulk, 0, next); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-next:
		}
	}
}

// forgetNoted takes alerts off the list, unless they have changed again.
func (s *session) forgetNoted(alerts []records.Alert) {
	s.notedMu.Lock()
	defer s.notedMu.Unlock()
	for i := range alerts {
		a := &alerts[i]
		if waiting := s.noted[a.ID()]; waiting.Rev == a.Rev && waiting.Cleared == a.Cleared {
			delete(s.noted, a.ID())
		}
	}
}

func noteBytes(a *records.Alert) (bytes int) {
	if a.Ack != nil {
		bytes = len(a.Ack.Note)
	}
	for i := range a.Remarks {
		bytes += len(a.Remarks[i].Note)
	}
	return bytes
}

// firstMessage returns copies of as many of the first alerts as go in one message.
func firstMessage(alerts []*records.Alert) []records.Alert {
	batch := make([]records.Alert, 0, min(len(alerts), alertsAMessage))
	for bytes := 0; len(batch) < cap(batch) && bytes < alertBytesAMessage; {
		a := alerts[len(batch)]
		batch = append(batch, *a)
		if a.ByHand == nil && a.Ack == nil && len(a.Remarks)+len(a.Without)+len(a.Seals) == 0 {
			bytes += plainAlertBytes
		} else {
			bytes += len(records.Marshal(a))
		}
	}
	return batch
}

// sendBatch sends one message of alerts. If saved is set, it is closed when headquarters has them.
func (s *session) sendBatch(batch []records.Alert, class satlink.Class, rank int64, saved chan struct{}) error {
	var shelves records.Shelves
	s.Farm.Read(func(state *state.State) {
		shelves = state.Shelves
		label(batch, state)
	})
	meaning := unsaved{saved: saved}
	for i := range batch {
		if batch[i].Snapshot != "" { // A pending alert must go again with its snapshot id.
			meaning.alerts = append(meaning.alerts, state.Sent{Alert: batch[i].ID(), Rev: batch[i].Rev})
		}
	}
	n, knowsStorms := s.awaited.add(meaning), s.isWelcomed.Load()
	up := records.Up{N: n, Alerts: batch, Shelves: shelves.Naming(batch), Detour: s.isDetour}
	if knowsStorms && len(batch) > records.StormAbove {
		up.Alerts, up.Storm = nil, records.Gather(batch)
	}
	return s.conn.Send(records.Pack(up), class, rank)
}

// label sets what alerts say only on the link.
func label(alerts []records.Alert, farm *state.State) {
	sums := map[*records.Rule]uint32{}
	for i := range alerts {
		a := &alerts[i]
		known := farm.Alerts[a.ID()]
		a.Resent, a.Earlier = known != nil && known.AtHQ, farm.Predates(a)
		a.EndPending = a.Snapshot != "" && a.Cleared != 0 && known != nil && known.Cleared == 0
		a.DatesReversals = a.Rev > 0
		rule, _ := farm.Rule(a.Rule, a.Version)
		if rule == nil {
			continue
		}
		if sums[rule] == 0 {
			sums[rule] = rule.Sum()
		}
		a.RuleSum = sums[rule]
	}
}
