package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// followed returns a ledger with an alert at 40 s, whose curve has been read through 80 s.
func followed(t *testing.T) (*ledger, records.AlertID) {
	l, f := newLedger(t, hot, "a"), found(1, 40*second)
	l.tell(40*second, f)
	l.follow(80*second, state.Follow{Open: []records.AlertID{idOf(f)}})
	l.read(81*second, idOf(f), 80*second, l.LateAt)
	return l, idOf(f)
}

func (l *ledger) follow(at sample.Time, f state.Follow) { l.apply(at, state.Command{Follow: &f}) }

func (l *ledger) read(at sample.Time, id records.AlertID, through sample.Time, seen uint64) {
	read := state.ReadCurve{Alert: id, After: l.Following[id].ReadAt, Seen: seen, Curve: records.Curve{Span: between(39*second, through)}}
	l.follow(at, state.Follow{Curves: []state.ReadCurve{read}})
}

func (l *ledger) sendCourse(at sample.Time, id records.AlertID) {
	l.follow(at, state.Follow{Sent: []state.SentCourse{{Alert: id, Rev: l.Alerts[id].Course.Rev}}})
}

// link asks for a linked snapshot of about 0.7 MB, and returns what the alert is told.
func (l *ledger) link(at sample.Time, id records.AlertID) records.Link {
	window := plan.Window(t0 + at)
	window.From -= sample.Time(622_000/state.Rate(l.Catalog(), 1, nacelle(1))) * second
	parts := []plan.Part{{Farm: 1}, {Farm: 1, Turbines: []int{1}, Kinds: []sample.KindID{nacelle(1).Kind}, Span: window}}
	asked := records.ByHand{Number: uint64(at), Reason: records.OfEnd, Catalog: l.Catalog().Version, Window: window, Parts: parts}
	follow := state.Follow{Links: []state.Linking{{Request: asked.Alert(1, 1, t0+at, t0+at), For: []state.Dated{{Time: t0 + at, ID: id}}}}}
	l.follow(at, follow)
	l.follow(at, follow)
	return *l.Alerts[id].Course.Link(records.OfEnd)
}

func TestTheBudgetIsChargedOnceAndComesBackEachDay(t *testing.T) {
	l, id := followed(t)
	l.apply(90*second, state.Command{Budget: new(int64(2e6))})
	for i, at := range []sample.Time{100 * second, 200 * second, 300 * second, 24 * sample.Hour} {
		link := l.link(at, id)
		if isTaken := l.Alerts[link.To] != nil; isTaken != (i != 2) || isTaken != (link.To != 0) {
			t.Errorf("link %d is %+v, with %d bytes spent", i+1, link, l.Spending.Bytes)
		}
	}
}

func TestWithNoBudgetOnlyACoursesLastWordIsSent(t *testing.T) {
	l, id := followed(t)
	l.sendCourse(82*second, id)
	l.apply(90*second, state.Command{Budget: new(int64(0))})
	if l.read(100*second, id, 95*second, l.LateAt); l.Following[id].Unsent || l.Alerts[id].Course.Curve.Span.To != t0+95*second {
		t.Errorf("while it is active, the farm has %+v of %+v", l.Following[id], l.Alerts[id].Course)
	}
	l.tell(110*second, ended(found(1, 40*second), 110*second))
	if l.read(115*second, id, 110*second, l.LateAt); !l.Following[id].Unsent {
		t.Error("its last is not sent")
	}
	rev := l.Alerts[id].Rev
	if l.sendCourse(116*second, id); l.Following[id].Unsent || l.Alerts[id].Rev != rev+1 {
		t.Error("nothing would show a restored headquarters that it lacks the course")
	}
}

func TestWhatComesLateDuringAReadingIsReadAgain(t *testing.T) {
	l, id := followed(t)
	l.late(90*second, 2, between(50*second, 55*second))
	l.late(90*second, 1, between(50*second, 55*second))
	seen := l.LateAt
	l.late(91*second, 1, between(60*second, 65*second))
	if stale := l.Following[id].Stale; len(stale) != 2 {
		t.Fatalf("%+v is stale, want its own turbine's two spans", stale)
	}
	l.read(92*second, id, 85*second, seen)
	if stale := l.Following[id].Stale; len(stale) != 1 || stale[0].Span != between(60*second, 65*second) {
		t.Errorf("%+v is stale, want what the reading had not seen", stale)
	}
}

func TestAReadingFromAnOlderCurveIsDropped(t *testing.T) {
	l, id := followed(t)
	l.follow(90*second, state.Follow{Curves: []state.ReadCurve{{Alert: id, Curve: records.Curve{Span: between(39*second, 50*second)}}}})
	if span := l.Alerts[id].Course.Curve.Span; span.To != t0+80*second {
		t.Errorf("the curve goes through %v s", (span.To - t0).Seconds())
	}
}

func TestLooksAreFewAtATimeAndLeaveHalfOfTheBudget(t *testing.T) {
	l, id := followed(t)
	for i := range sample.Time(12) {
		if _, isCrowded := l.RoomToLook(t0 + (100+i)*second); isCrowded {
			t.Fatalf("it is crowded after %d looks", i)
		}
		asked := records.ByHand{Reason: records.OfOddest, Catalog: l.Catalog().Version}
		l.follow((100+i)*second, state.Follow{Links: []state.Linking{{Request: asked.Alert(1, 1, t0, t0), For: []state.Dated{{Time: t0 + i, ID: id}}, Looked: &records.Looked{}}}})
	}
	for at, want := range map[sample.Time]bool{399 * second: true, 400 * second: false} {
		if _, isCrowded := l.RoomToLook(t0 + at); isCrowded != want {
			t.Errorf("at %v s, crowded is %t", at.Seconds(), isCrowded)
		}
	}
	l.apply(500*second, state.Command{Budget: new(int64(1.42e6))})
	l.link(501*second, id)
	if hasRoom, _ := l.RoomToLook(t0 + 502*second); hasRoom || l.link(503*second, id).To == 0 {
		t.Errorf("with half of the budget spent, there is room for a look: %t, and the course is %+v", hasRoom, l.Alerts[id].Course)
	}
}
