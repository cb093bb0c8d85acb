package simulation

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// logbook is every machine's log, in one order.
type logbook struct {
	origin time.Time

	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logbook) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := fmt.Appendf(nil, "%8.3f %s", time.Since(l.origin).Seconds(), p)
	echo(line)
	l.text.Write(line)
	return len(p), nil
}

func (l *logbook) of(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}})).With("at", name)
}

// history is what the live feeds have shown of one alert.
type history struct {
	first   api.Alert
	firstOn *machine
	// When it was first seen at its farm and at headquarters, and there as saved.
	atFarm, atHQ, saved sample.Time
	// clearedAtFarm is when it was first seen cleared there. revivedAtHQ says that headquarters showed it cleared, and then active.
	clearedAtFarm            sample.Time
	clearedAtHQ, revivedAtHQ bool
	snapshot                 string
	revision                 int      // The highest that any machine has shown.
	completeAt               api.Time // Its time when it was first shown complete.
	partial, wasWithdrawn    bool
	withdrawnAtFarm          sample.Time
	vouched                  bool         // It was shown as confirmed, with no input that it was judged without.
	confirmedWithout         [][]api.Skip // That input, for each time that it was shown as confirmed.
}

// feeds follows the live feed of every machine.
type feeds struct {
	mu         sync.Mutex
	alerts     map[string]*history
	inOrder    []*history
	violations []string
	// last is, by machine, what its feed last said of each alert.
	last  map[*machine]map[string]api.Alert
	older []string // Each time that one machine went back to an earlier revision.
}

func (r *run) follow(m *machine) {
	log, revisions := r.log.of(m.name), map[string]int{}
	r.work.Go(func() {
		_ = m.api.Watch(r.ctx, client.AlertFilter{}, func(b api.Batch) error { // It ends with the run.
			for _, e := range b.Events {
				if a := e.Alert; e.Type != api.EventCurrent {
					log.Info("feed", "event", e.Type, "alert", r.describe(a), "state", a.State, "revision", a.Revision)
				}
				r.feeds.see(m, e.Alert)
				r.feeds.noteLast(m, e.Alert)
				if e.Alert.Revision < revisions[e.Alert.ID] {
					r.feeds.mu.Lock()
					r.feeds.older = append(r.feeds.older, m.name+" went back on "+r.describe(e.Alert))
					r.feeds.mu.Unlock()
				}
				revisions[e.Alert.ID] = e.Alert.Revision
			}
			return nil
		})
	})
}

func (f *feeds) see(on *machine, a api.Alert) {
	atHQ := on.farm == 0
	f.mu.Lock()
	defer f.mu.Unlock()
	h := f.alerts[a.ID]
	if h == nil {
		h = &history{first: a, firstOn: on}
		f.alerts[a.ID], f.inOrder = h, append(f.inOrder, h)
	}
	note := func(at *sample.Time, now bool) {
		if now && *at == 0 {
			*at = sample.Now()
		}
	}
	note(&h.atFarm, !atHQ)
	note(&h.atHQ, atHQ)
	note(&h.saved, atHQ && a.Revision > 0)
	note(&h.clearedAtFarm, !atHQ && !a.Active)
	note(&h.withdrawnAtFarm, !atHQ && a.Standing == api.Withdrawn)
	if atHQ {
		h.revivedAtHQ = h.revivedAtHQ || h.clearedAtHQ && a.Active
		h.clearedAtHQ = !a.Active
	}
	if h.snapshot == "" {
		h.snapshot = a.Snapshot
	} else if a.Snapshot != "" && a.Snapshot != h.snapshot {
		f.violations = append(f.violations, fmt.Sprintf("promise 1, id: alert %s was shown in snapshots %s and %s", a.ID, h.snapshot, a.Snapshot))
	}
	h.vouched = h.vouched || a.Standing == api.Confirmed && len(a.Without) == 0
	if a.Standing == api.Confirmed {
		h.confirmedWithout = append(h.confirmedWithout, a.Without)
	}
	h.revision = max(h.revision, a.Revision)
	h.partial = h.partial || a.State == api.Partial
	h.wasWithdrawn = h.wasWithdrawn || a.Standing == api.Withdrawn
	if a.State == api.Complete && h.completeAt == 0 {
		h.completeAt = a.Time
	}
}

// traffic watches the links for samples that are sent again after their acknowledgement.
type traffic struct {
	mu     sync.Mutex
	saved  map[place][]savedSpans
	resent []string
	// harm, if set, may change a piece on its way. It reports whether it did.
	harm func(*records.Piece) bool
}

func (t *traffic) violations() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.resent
}

type place struct {
	farm int
	sample.Group
}

// content tells one edition of a piece from another.
type content struct {
	span   sample.Span
	digest uint64
}

type sentPiece struct {
	records.Piece
	content
}

type savedSpans struct {
	spans sample.Spans
	at    sample.Time
	content
}

type tappedConn struct {
	satlink.Conn
	*traffic
	farm    int
	began   sample.Time // When it was dialled, or said its hello.
	greets  func()
	unsaved map[uint64][]sentPiece
	checks  map[uint64]*records.Check
	// differs is where headquarters has said that it has other samples than the farm, which has had late ones.
	differs map[sample.Group]sample.Spans
}

func (t *traffic) tap(farm int, conn satlink.Conn, greets func()) satlink.Conn {
	return &tappedConn{conn, t, farm, sample.Now(), greets, map[uint64][]sentPiece{}, map[uint64]*records.Check{}, map[sample.Group]sample.Spans{}}
}

func withSamples(p records.Piece) sample.Spans {
	var gaps sample.Spans
	for _, gap := range p.Gaps {
		gaps = gaps.Add(gap.Span)
	}
	return gaps.Holes(p.Span)
}

func (c *tappedConn) Send(msg []byte, class satlink.Class, rank int64) error {
	var up records.Up
	if err := records.Unmarshal(msg, &up); err != nil {
		return err
	}
	isCopy := up.Copy != nil
	if isCopy {
		if err := records.Unmarshal(up.Copy, &up); err != nil {
			return err
		}
		up.N, up.Check = 0, nil
	}
	c.mu.Lock()
	if up.Hello != nil && !up.Hello.Messenger {
		c.began = sample.Now()
		c.greets()
	}
	if up.Check != nil {
		c.checks[up.N] = up.Check
	}
	for i, p := range up.Pieces {
		sent := sentPiece{p, content{p.Span, up.Marks[i].Digest}}
		c.unsaved[up.N] = append(c.unsaved[up.N], sent)
		for _, saved := range c.saved[place{c.farm, p.Group}] {
			// An old leader and a new one may both be connected for a moment.
			known := isCopy && saved.at < sample.Now() || saved.at < c.began || sample.Now()-saved.at > 100*milli
			for _, span := range withSamples(p) {
				again := saved.spans.Clip(span)
				if saved.content != sent.content {
					again = again.Minus(c.differs[p.Group])
				}
				if known && len(again) > 0 {
					c.resent = append(c.resent, fmt.Sprintf("promise 9, resent: farm %d sent %.3f s of %v again, %.3f s after its acknowledgement",
						c.farm, again.Len().Seconds(), p.Group, (sample.Now()-saved.at).Seconds()))
				}
			}
		}
	}
	for i := range up.Pieces {
		if c.harm != nil && !isCopy && c.harm(&up.Pieces[i]) {
			msg = records.Marshal(up)
		}
	}
	c.mu.Unlock()
	return c.Conn.Send(msg, class, rank)
}

func (c *tappedConn) Receive(ctx context.Context) ([]byte, error) {
	msg, err := c.Conn.Receive(ctx)
	var down records.Down
	if err == nil {
		err = records.Unmarshal(msg, &down)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range down.Differs {
		if check := c.checks[n]; check != nil {
			c.differs[check.Group] = c.differs[check.Group].Add(check.Span)
		}
	}
	for _, n := range down.Saved {
		for _, p := range c.unsaved[n] {
			at := place{c.farm, p.Group}
			c.saved[at] = append(c.saved[at], savedSpans{withSamples(p.Piece), sample.Now(), p.content})
		}
		delete(c.unsaved, n)
	}
	return msg, err
}
