package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The signs from 10 s to 15 s are voided after a carry has summed them up. All must be as if they had never come.
func TestVoidedSignsOfLifeLeaveAPause(t *testing.T) {
	s := story{shape: switches}
	s.send(0, Reading{Time: t0, Value: 1, Gateway: 7}, Reading{Time: t0, Gateway: 7, Mode: Follow})
	var voids []Reading
	never := slices.Clone(s.entries)
	for at := second; at <= 120*second; at += second {
		e := s.live(at, between(at-second, at), 7)
		if between(10*second, 15*second).Has(e.Span.To) {
			voids = append(voids, voidOfSigns(e))
		} else {
			never = append(never, *e)
		}
	}
	carry := func(at sample.Time) {
		span := between(at-1, at)
		s.add(at, log.Entry{Form: log.Field, Flags: log.Carry | log.Changes, Span: span, Data: Carry(s.entries, switches, span.To)})
	}
	carry(40 * second)
	feed := NewFeed(switches, s.entries, t0+50*second)
	c := corrector{now: t0 + 50*second, entries: []*log.Entry{{}}}
	void := s.add(50*second, c.void(switches, between(10*second, 15*second), voids))
	feed.Add(void)
	expect(t, feed.IsOutdated(), true)
	feed = NewFeed(switches, s.entries, t0+50*second)
	feed.Add(void)
	expect(t, feed.IsOutdated(), false)
	expect(t, Vacated(s.entries, kind).Covers(between(10*second, 15*second)), true)

	carry(60 * second)
	whole, later := between(0, 110*second), between(100*second, 110*second)
	want := Read(never, switches, later, false)
	expect(t, want.Caveats[0].Unsure, records.GatewayPaused)
	expectSameValues(t, Read(foundWithSigns(s.entries, later), switches, later, false), want)
	expect(t, firstDifference(tell(switches, Read(s.entries, switches, whole, false)).Samples[0], tell(switches, Read(never, switches, whole, false)).Samples[0]), "")
	live, _ := feed.Take(t0+110*second, true)
	expectSameValues(t, live, Read(never, switches, live.Span, true))
}

func TestAMovedSignLeavesOutThePauseThatAStepHadHidden(t *testing.T) {
	var s story
	e := s.send(0, Reading{Time: t0}, Reading{Time: t0 + second}, Reading{Time: t0 + 2*second, Offset: 5 * second})
	sign := Reading{Time: t0 + 2*second, Gateway: 7, Mode: Alive}
	want := []Reading{SignOfLife(sign.origin(), 0, between(-1, second)), SignOfLife(sign.origin(), 0, between(7*second-1, 7*second))}
	expect(t, firstDifference(movedSign(sign, unbrokenIn(e)), want), "")
}
