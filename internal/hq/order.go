package hq

import (
	"errors"
	"sync"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Messages overtake one another. A farm that needs one to follow others says so, which spares it the round trip for their answers.

// answers is what a session has said of its farm's messages. Their numbers rise by one, so each set is a few runs.
type answers struct {
	mu          sync.Mutex
	all, differ sample.Spans
	awaited     map[uint64]chan struct{}
}

func numbered(n uint64) sample.Span { return sample.Span{From: sample.Time(n) - 1, To: sample.Time(n)} }

// mostRuns bounds those of a connection that lasts for months. What is older then counts as having differed, which is always safe.
const mostRuns = 1024

func (a *answers) note(n uint64, differs bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.all.Put(numbered(n)); differs {
		a.differ.Put(numbered(n))
	}
	if len(a.differ) > mostRuns {
		a.differ.Put(a.differ[0].Hull(a.differ[1]))
	}
	if given := a.awaited[n]; given != nil {
		close(given)
		delete(a.awaited, n)
	}
}

// of returns a channel that is closed once a message has had its answer, or nil if it has.
func (a *answers) of(n uint64) (given <-chan struct{}, differs bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.all.Covers(numbered(n)) {
		return nil, a.differ.Covers(numbered(n))
	}
	if a.awaited == nil {
		a.awaited = map[uint64]chan struct{}{}
	}
	if a.awaited[n] == nil {
		a.awaited[n] = make(chan struct{})
	}
	return a.awaited[n], false
}

// answer tells the farm how its message has ended, unless that was with an error, which it returns.
func (s *session) answer(n uint64, err error) error {
	differs := errors.Is(err, assemble.ErrDigest)
	switch {
	case differs:
		s.send(&records.Down{Differs: []uint64{n}})
	case err != nil || n == 0:
		return err
	default:
		s.send(&records.Down{Saved: []uint64{n}})
	}
	s.answers.note(n, differs)
	return nil
}

// awaitEarlier returns once the session may store pieces, and has saved some messages. It returns assemble.ErrDigest if one has differed.
func (s *session) awaitEarlier(numbers []uint64, cost int64) error {
	err := s.await(s.admitted, cost)
	for err == nil && len(numbers) > 0 {
		switch given, differs := s.answers.of(numbers[0]); {
		case given != nil:
			err = s.await(given, cost)
		case differs:
			err = assemble.ErrDigest
		default:
			numbers = numbers[1:]
		}
	}
	return err
}

func (s *session) storeChecked(c *records.Checked, n uint64) error {
	checked := &index.Checked{Rev: c.Rev, Said: records.Turn{Connection: s.number.Load(), Message: n}}
	return s.changeRows([]records.AlertID{c.Alert}, func(_ int, row index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
		old := row.Value
		if !old.Committed() || old.Recorded() || old.Checked != nil && old.Checked.Said.Compare(checked.Said) >= 0 {
			return nil, nil
		}
		after := *old
		after.Checked = checked
		return &after, nil
	}, nil)
}

func (h *HQ) latestConnection(farm int) uint64 {
	if v := h.view(); v != nil && v.farms[farm] != nil {
		return v.farms[farm].Session
	}
	return 0
}
