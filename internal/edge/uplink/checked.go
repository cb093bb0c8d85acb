package uplink

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An alert is Checking until its late samples are acknowledged, and that word must then cross too. A lone picture can't wait
// for three crossings. So once those samples are on their way, a records.Checked follows, which headquarters holds until it has them.

// word is what a records.Checked has gone for.
type word struct {
	rev     int
	edition uint64
}

// sendChecked takes back each word that more samples have outdated, and gives those that are due. It needs s.mu held.
func (s *session) sendChecked() error {
	if !s.skills.KeepsOrder {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(s.words)) {
		u := s.scheduler.updates[id]
		if u != nil && u.Edition == s.words[id].edition {
			continue
		}
		if delete(s.words, id); u != nil {
			if err := s.sendWord(id, records.NoRev, nil); err != nil {
				return err
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.overdue)) {
		u, rev := s.scheduler.updates[id], s.overdue[id]
		if u == nil || s.words[id] == (word{rev, u.Edition}) {
			continue
		}
		if after := s.scheduler.paying(u); len(after) > 0 {
			s.words[id] = word{rev, u.Edition}
			if err := s.sendWord(id, rev, after); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *session) sendWord(id records.AlertID, rev int, after []uint64) error {
	again := func() error { // Some piece has differed, and another is on its way.
		if said, ok := s.words[id]; ok {
			s.words[id] = word{records.NoRev, said.edition}
		}
		return nil
	}
	up := records.Up{N: s.awaited.add(unsaved{instead: again}), After: after, Checked: &records.Checked{Alert: id, Rev: rev}}
	return s.conn.Send(records.Marshal(up), satlink.Tail, 0)
}

// paying returns the numbers of the messages that have all that an alert still owes, or none unless they do.
func (s *scheduler) paying(u *update) (numbers []uint64) {
	for _, d := range u.debts {
		for _, late := range d.left {
			if s.hasAnswered(late) {
				continue
			}
			sh := s.group(late.group)
			more, haveGone := s.messagesOf(sh, late.span)
			if !haveGone || len(more) == 0 || !sh.filled.Covers(late.span) {
				return nil
			}
			numbers = append(numbers, more...)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
