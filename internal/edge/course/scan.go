package course

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// scan is where a hidden alert's test was read, and not met. It only saves reading that again.
type scan struct {
	unmet sample.Spans
	// away is the part of that whose input was on edges that were away.
	away sample.Spans
	// It was last read at readAt. What has come since, and what was away, wait until again.
	readAt, again sample.Time
}

// with adds a span that has just been read.
func (s scan) with(unmet sample.Span, away sample.Spans, cond *plan.Condition, now sample.Time) scan {
	s.unmet = s.unmet.Add(unmet)
	for _, span := range away {
		s.away = s.away.Add(sample.Span{From: span.From, To: span.To + cond.WarmUp()}.Clip(unmet))
	}
	s.readAt, s.again = now, now+max(soonest, cond.LookBack()/4)
	return s
}

// horizon returns the time as of which the alert's turns are looked at.
func (s scan) horizon(now sample.Time) sample.Time {
	if s.readAt <= now && now < s.again {
		return s.readAt
	}
	return now
}

// updated leaves out what may have another answer by now.
func (s scan) updated(late map[int]sample.Spans, slot state.Slot, cond *plan.Condition, now sample.Time) scan {
	if s.horizon(now) == now {
		s.unmet, s.away = s.unmet.Minus(s.away), nil
	}
	for turbine, spans := range late {
		if turbine == slot.Turbine || slot.Turbine == 0 || cond.UsesStations() {
			for _, span := range spans {
				s.unmet = s.unmet.Minus(sample.Spans{{From: span.From - 1, To: min(span.To, now) + cond.WarmUp()}})
			}
		}
	}
	s.unmet = s.unmet.Clip(sample.Span{From: now - state.LateLimit, To: now})
	return s
}

// LateInput gathers what the ledger lists as late, which that may forget before a Follower's next round. Its zero value is ready.
type LateInput struct {
	mu    sync.Mutex
	noted uint64
	spans map[int]sample.Spans // By turbine.
}

// Note must be called after each command that lists some.
func (l *LateInput) Note(farm *state.State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, late := range farm.LateAfter(min(l.noted, farm.LateAt)) {
		if l.spans == nil {
			l.spans = map[int]sample.Spans{}
		}
		if spans := l.spans[late.Turbine]; late.Turbine != 0 {
			spans.Put(late.Span)
			l.spans[late.Turbine] = spans
		}
	}
	l.noted = farm.LateAt
}

func (l *LateInput) take() (spans map[int]sample.Spans) {
	l.mu.Lock()
	defer l.mu.Unlock()
	spans, l.spans = l.spans, nil
	return spans
}
