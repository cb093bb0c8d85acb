package uplink

import (
	"context"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAskingAgainForManyGapsCostsLittleForEach(t *testing.T) {
	var gaps []records.Gap
	for i := range sample.Time(300) {
		from := t0 + i*50*sample.Millisecond
		gaps = append(gaps, records.Gap{Span: sample.Span{From: from, To: from + 10*sample.Millisecond}, Reason: records.SourceSilent, Open: true})
	}
	d := drive(31*second, nil, cutOf("s1", 1, 0, 1000))
	const rounds = 5
	if each := allocs.Bytes(func() { d.run(rounds*second, gaps...) }) / uint64(rounds*len(gaps)); each > 100_000 {
		t.Errorf("each pull of a gap took %d bytes", each)
	}
}

// lastWord is a connection that keeps the last message.
type lastWord struct {
	satlink.Conn
	message []byte
}

func (c *lastWord) Send(message []byte, _ satlink.Class, _ int64) error {
	c.message = message
	return nil
}

// If it does wait, this never ends.
func TestAnAlertDoesNotWaitForTheScheduler(t *testing.T) {
	r, conn := &rig{t: t, state: state.New(1)}, new(lastWord)
	u := new(Uplink)
	u.Farm, r.uplink = r, u
	s := u.newSession(conn, nil)
	r.raise(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.sendAlerts(ctx); conn.message == nil {
		t.Errorf("nothing was sent: %v", err)
	}
}

// To ask costs as much as there are pulls under way, and a backlog makes tens of thousands of jobs.
func TestJobsWithNothingToPullDoNotAskForTheLinksRoom(t *testing.T) {
	c := cutOf("s1", 1, 0, 1000)
	c.Wants = slices.Repeat(c.Wants, 1000)
	d := drive(31*second, nil, c)
	d.run(second)
	asked := 0
	d.next(d.now+second, 1<<20, func(satlink.Class, int64) int { asked++; return 0 })
	if covered, _ := d.covered(); asked > 10 || !covered.Covers(c.Wants[0].Span) {
		t.Errorf("it has shipped %v, and then asked %d times", covered, asked)
	}
}

// A backlog is listed in slivers, each of which revises its cut.
func TestALateSpanThatHasCrossedCostsNoMoreLooks(t *testing.T) {
	for _, slivers := range []int{30, 300} {
		c, listed := cutOf("s1", 1, 0, 1000), 0
		d := drive(sample.Minute, nil, c)
		for i := range slivers {
			late := c.Wants[0]
			late.Span.From += sample.Time(i) * 100 * milli
			late.Span.To, late.Edition, late.Replaces = late.Span.From+100*milli, uint64(1+i), true
			c, listed = &cut.Cut{ID: c.ID, Rev: c.Rev + 1, Wants: append(c.Wants, late)}, 0
			d.setCuts(d.now, []*cut.Cut{c}, func(*plan.Part) []sample.Group { listed++; return []sample.Group{{Turbine: 1}} })
			for _, p := range d.ask() {
				piece := records.Piece{Group: p.group, Span: p.span}
				d.pulled(p, &piece, late.Edition, d.now)
				d.saved(&piece, late.Edition)
			}
		}
		if listed > 3 || len(d.jobs) > 3 {
			t.Errorf("the last of %d slivers has the groups of %d wants listed, and %d jobs looked at", slivers, listed, len(d.jobs))
		}
		if d.ask(); len(d.settle(d.now, nil)) != 1 {
			t.Error("the cut doesn't end")
		}
	}
}

func TestABacklogsNotesAreCompressed(t *testing.T) {
	var notes records.Caveats
	for sensor := range 64 {
		notes = append(notes, records.Caveat{First: sensor, Count: 1, Span: plan.Window(t0 + sample.Time(sensor)*milli), Timing: records.Unverified, Lag: 15 * second})
	}
	up := records.Up{Pieces: []records.Piece{{Gaps: notes.Notes()}}}
	if short, plain := len(encode(&up)), len(records.Marshal(up)); 4*short > plain {
		t.Errorf("%d bytes become %d", plain, short)
	}
}
