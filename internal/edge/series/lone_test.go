package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// One process vouches for a door from 10 s on. Another writes at 20 s that it is open, and is alive at 30 s.
func TestAPulseThatOnlyOneProcessSawEndsWithIt(t *testing.T) {
	const own, voucher, primary = 1, 2, 3
	type event struct {
		taker    uint64
		at       sample.Time // In seconds, as all are.
		readings []Reading
	}
	value := func(taker uint64, at, dated sample.Time, value float64) event {
		return event{taker, at, []Reading{{Time: t0 + dated*second, Value: value, Gateway: connected, Session: uint16(taker)}}}
	}
	notice := func(taker uint64, at sample.Time, mode Mode) event {
		return event{taker, at, []Reading{{Time: t0 + at*second, Gateway: connected, Mode: mode}}}
	}
	for name, c := range map[string]struct {
		more []event
		want []sample.Time
	}{
		"nothing follows":             {nil, []sample.Time{30}},
		"the other saw it too":        {[]event{value(voucher, 21, 20, 1), value(voucher, 22, 5, 0)}, nil},
		"the other saw it first":      {[]event{value(voucher, 19, 19, 1)}, nil},
		"the other sees it later":     {[]event{value(voucher, 60, 60, 1)}, []sample.Time{30}},
		"its own sees it end":         {[]event{value(own, 21, 21, 0)}, nil},
		"its own doubts the other":    {[]event{notice(own, 22, Doubt), notice(own, 25, Affirm)}, nil},
		"the other has the next one":  {[]event{notice(own, 20, Lost), notice(voucher, 21, Affirm), value(voucher, 22, 22, 2)}, nil},
		"its own has vouched last":    {[]event{notice(own, 15, Affirm)}, nil},
		"the other vouches afterward": {[]event{notice(own, 15, Affirm), notice(voucher, 50, Affirm)}, []sample.Time{50}},
		"its own had given it up":     {[]event{notice(own, 22, Lost), notice(voucher, 25, Affirm), value(own, 28, 28, 0)}, []sample.Time{25}},
	} {
		s := &story{shape: switches}
		for _, e := range append(c.more, value(voucher, 10, 5, 0), notice(voucher, 10, Affirm), value(own, 20, 20, 1)) {
			s.send(e.at*second, e.readings...).ID.Taker = e.taker
		}
		var got []sample.Time
		for range 2 { // Each is due once.
			for _, l := range LooseEndsIn(s.entries, s.shape, t0).Lone {
				if loss, isDue := l.Loss(t0 + 30*second); isDue {
					got = append(got, (loss.Time-t0)/second)
					s.send(sample.Hour, loss).ID = log.ID{Taker: primary, Number: uint64(len(s.entries))}
				}
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it is lost at %v", name, got)
		}
	}
}

// One log lacks the carry, and so still gives the change. None gives the voucher's report of it.
func TestAChangeFromBeforeACarryIsNotLone(t *testing.T) {
	const own, voucher = 1, 2
	s := &story{shape: switches}
	value := func(at sample.Time, value float64) Reading {
		return Reading{Time: t0 + at, Value: value, Gateway: connected, Session: 1}
	}
	s.send(second, value(second, 1)).ID.Taker = voucher
	s.send(2*second, value(2*second, 0)).ID.Taker = own
	s.send(5*second, Reading{Time: t0 + 5*second, Gateway: connected, Mode: Affirm}).ID.Taker = voucher
	at := between(20*second-1, 20*second)
	s.add(20*second, log.Entry{Form: log.Field, Flags: log.Carry | log.Changes, Span: at, Data: Carry(s.entries, s.shape, at.To)})
	if lone := LooseEndsIn(s.entries, s.shape, t0+30*second).Lone; lone != nil {
		t.Errorf("it has %+v", lone)
	}
}

// An edge wakes, polls between the other's polls, and marks that it has then missed some.
func TestAChangeThatTheOtherSeesAPollLaterIsNotLone(t *testing.T) {
	const own, voucher = 1, 2
	s := &story{shape: switches}
	send := func(taker uint64, at sample.Time, r Reading) {
		r.Time, r.Gateway = t0+at, connected
		s.send(at, r).ID.Taker = taker
	}
	send(voucher, second, Reading{Session: voucher})
	send(own, 9500*ms, Reading{Value: 1, Session: own})
	send(own, 9500*ms+2, Reading{Mode: Lost, Traits: lastvalue.Numbered, Source: 1})
	send(voucher, 9800*ms, Reading{Mode: Affirm})
	send(voucher, 10*second, Reading{Value: 1, Session: voucher})
	if ends := LooseEndsIn(s.entries, s.shape, t0); ends.Lone != nil || len(ends.Retractions) != 1 {
		t.Errorf("it has %+v", ends)
	}
}
