package uplink

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// byTurns is a session whose test takes each step. It has one window, of one group, which ends as the test begins.
type byTurns struct {
	*session
	t    *testing.T
	end  sample.Time
	farm *turnsFarm
	conn *turnsConn
}

type turnsFarm struct {
	Farm
	edition uint64
	hasGap  bool
}

func (*turnsFarm) Read(f func(*state.State)) { f(state.New(1)) }
func (*turnsFarm) Leader() string            { return "" }
func (*turnsFarm) Rate(sample.Group) float64 { return 10 }
func (f *turnsFarm) PullOn(_ context.Context, g sample.Group, span sample.Span, _ sample.Time, _ uint64) (records.Piece, records.Mark, error) {
	piece := records.Piece{Group: g, Span: span}
	if f.hasGap {
		piece.Gaps = []records.Gap{{Span: span, Reason: records.SourceSilent}}
	}
	return piece, records.Mark{By: "edge", Edition: f.edition}, nil
}

type turnsConn struct {
	satlink.Conn
	ups []records.Up
}

func (*turnsConn) Silence() time.Duration { return 0 }
func (c *turnsConn) Send(message []byte, _ satlink.Class, _ int64) error {
	c.ups = append(c.ups, records.Up{})
	return records.Unmarshal(message, &c.ups[len(c.ups)-1])
}

func inTurns(t *testing.T, test func(*byTurns)) {
	synctest.Test(t, func(t *testing.T) {
		b := &byTurns{t: t, end: sample.Now(), farm: &turnsFarm{}, conn: &turnsConn{}}
		b.session = New(Options{Farm: b.farm}).newSession(b.conn, nil)
		b.greeted = sample.Spans{{To: sample.Forever}}
		test(b)
	})
}

var orderly = records.Welcome{KeepsOrder: true, Release: records.OldestPeer}

// briefed says that all but the last second has been sent.
func (b *byTurns) briefed() *Briefing {
	return &Briefing{Ends: []End{{Group: sample.Group{Turbine: 1}, From: b.end - second}}, Skills: Skills{KeepsOrder: true}, RoundTrip: 600 * milli}
}

// list has the ledger list the last two seconds as late, unless the edition is zero.
func (b *byTurns) list(edition uint64) {
	c, outdated := cutOf("a", 1, b.end-plan.After-t0, 1), map[records.AlertID]state.Outdated{}
	groups := func(*plan.Part) []sample.Group { return []sample.Group{{Turbine: 1}} }
	if b.farm.edition, c.Rev = edition, edition; edition != 0 {
		late := c.Wants[0]
		late.Span.From, late.Edition, late.Replaces = b.end-2*second, edition, true
		c.Wants, outdated[1] = append(c.Wants, late), state.Outdated{Edition: edition, Parts: []plan.Part{c.Wants[0].Part}}
		b.overdue = map[records.AlertID]int{1: 4}
	}
	b.scheduler.setCuts(sample.Now(), []*cut.Cut{c}, groups)
	b.scheduler.setOutdated(outdated, groups)
}

// sends checks all that goes at once. Spans are in seconds from the window's end.
func (b *byTurns) sends(want string) {
	b.t.Helper()
	b.conn.ups, b.waking.seenAt = nil, time.Time{}
	must(0, b.sendChecked())
	pulls, _ := b.scheduler.next(sample.Now(), 1<<20, func(satlink.Class, int64) int { return 0 })
	for _, p := range pulls {
		must(0, b.sendPiece(b.t.Context(), p))
	}
	must(0, b.sendChecked())
	var got []string
	for _, up := range b.conn.ups {
		of := func(s sample.Span) string {
			return fmt.Sprintf("%.0f to %.0f", (s.From - b.end).Seconds(), (s.To - b.end).Seconds())
		}
		switch {
		case up.Checked != nil:
			got = append(got, fmt.Sprint(up.N, ": checked rev ", up.Checked.Rev, " after ", up.After))
		case up.Check != nil:
			got = append(got, fmt.Sprint(up.N, ": check ", of(up.Check.Span), " after ", up.After))
		default:
			got = append(got, fmt.Sprint(up.N, ": piece ", of(up.Pieces[0].Span)))
		}
	}
	if text := strings.Join(got, "; "); text != want {
		b.t.Fatalf("it sends %q, want %q", text, want)
	}
}

func TestAnOutdatedPictureWaitsForNoAnswer(t *testing.T) {
	inTurns(t, func(b *byTurns) {
		must(0, b.takeWelcome(&orderly))
		b.list(0)
		b.sends("1: piece -60 to 0")
		b.list(7)
		b.sends("2: check -2 to 0 after [1]; 3: checked rev 4 after [1 2]")
		b.list(8)
		b.sends("4: checked rev -1 after []; 5: check -2 to 0 after [1 2]; 6: checked rev 4 after [1 2 5]")

		// The second check may have failed only for the first one's sake, so neither has samples sent.
		b.take(&records.Down{Saved: []uint64{1}})
		must(0, b.sendDiffering([]uint64{2, 3, 5, 6}))
		b.sends("7: check -2 to 0 after []; 8: checked rev 4 after [7]")
		must(0, b.sendDiffering([]uint64{7, 8}))
		b.sends("10: checked rev 4 after [9]")
		if b.tellUpdated(); len(b.learnt.Updated) > 0 {
			t.Error("the ledger is told before the last answer")
		}
	})
}

func TestAnEarlierHeadquartersGetsNothingThatMustFollow(t *testing.T) {
	inTurns(t, func(b *byTurns) {
		must(0, b.takeWelcome(&records.Welcome{Release: records.OldestPeer}))
		b.list(0)
		b.sends("1: piece -60 to 0")
		b.list(7)
		b.sends("")
	})
	inTurns(t, func(b *byTurns) {
		b.resume(b.briefed())
		if err := b.takeWelcome(&records.Welcome{Release: records.Release6}); !errors.Is(err, errSkills) || b.welcomedAt != 0 {
			t.Errorf("a session that has gone by another machine's skills goes on: %v", err)
		}
	})
}

func TestANewLeaderChecksBeforeItsWelcome(t *testing.T) {
	inTurns(t, func(b *byTurns) {
		b.resume(b.briefed())
		b.list(7)
		b.sends("1: piece -1 to 0; 2: check -2 to -1 after []; 3: checked rev 4 after [1 2]")
	})
	inTurns(t, func(b *byTurns) {
		b.resume(b.briefed())
		b.farm.hasGap = true
		b.list(7)
		if b.sends("1: piece -1 to 0"); len(b.learnt.Lost) > 0 {
			t.Errorf("it takes a gap for a loss: %+v", b.learnt.Lost)
		}
	})
}

// The last leader may have gone on. It can't have sent the last second before that was over.
func TestAStaleBriefingHoldsUntilAnEndCouldHaveBeenAcknowledged(t *testing.T) {
	for after, want := range map[time.Duration]string{500 * time.Millisecond: "1: piece -1 to 0", 600 * time.Millisecond: ""} {
		inTurns(t, func(b *byTurns) {
			from := b.briefed()
			from.staleFrom = 1
			time.Sleep(after)
			b.resume(from)
			b.list(0)
			b.sends(want)
		})
	}
}

func TestNoCutEndsBeforeHeadquartersHasReopenedItsRecords(t *testing.T) {
	inTurns(t, func(b *byTurns) {
		welcome := orderly
		welcome.IsEarly, welcome.Have = true, []records.Have{{Group: sample.Group{Turbine: 1}, Spans: sample.Spans{{To: b.end}}}}
		must(0, b.takeWelcome(&welcome))
		b.list(0)
		b.sends("")
		for _, isReopened := range []bool{false, true} {
			b.take(&records.Down{Reopened: isReopened})
			if must(0, b.settle(sample.Now(), nil, nil, false)); len(b.learnt.Settled) > 0 != isReopened {
				t.Errorf("reopened %t, it settles %+v", isReopened, b.learnt.Settled)
			}
		}
	})
}

func (*turnsConn) Queued(satlink.Class, int64) int { return 0 }

func TestLateSamplesOfAnOpenWindowAreNoWindowsEnd(t *testing.T) {
	for ends, want := range map[sample.Time]satlink.Class{second: satlink.Tail, 20 * second: satlink.Bulk} {
		c := cutOf("a", 1, ends-plan.After, 1)
		d := drive(0, nil, c)
		d.run(milli)
		late := c.Wants[0]
		late.Span, late.Edition, late.Replaces = sample.Span{From: t0 - 2*second, To: t0 - second}, lateEdition, true
		d.reopenAs(&cut.Cut{ID: "a", Rev: 2, Wants: append(c.Wants, late)})
		for _, j := range d.jobs {
			if j.stop = j.Span.To; j.isLate() && j.class(d.now, false) != want {
				t.Errorf("%v s before its window's end, it has the class %v", ends.Seconds(), j.class(d.now, false))
			}
		}
	}
}
