package updater

import (
	"context"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	surveyWithin = 3 * time.Second
	// reportEvery repeats a report that has not changed, which headquarters may have failed to store.
	reportEvery = time.Minute
	// ahead is how many parts are on their way. They fill a long link, and are all that an outage can waste.
	ahead = 4
	// heldParts is how many the leader has in memory, for edges that are a little behind the first.
	heldParts = 32
	// fetchWithin is less than a call between edges may take. The part may still come, and is not asked for again.
	fetchWithin = 5 * time.Second
)

// Conn is the part of a satlink.Conn that upgrades use.
type Conn interface {
	Send(msg []byte, class satlink.Class, rank int64) error
	Waits(msg []byte) bool
}

type partID struct {
	sum    string
	number int
}

// coming is a part that has been asked for.
type coming struct {
	came chan struct{}
	data []byte
}

// link is one connection to headquarters.
type link struct {
	conn Conn

	mu     sync.Mutex
	order  *records.UpgradeOrder
	count  int
	edges  []records.EdgeProgram // As last surveyed, since this connection began.
	parts  map[partID]*coming
	usedAt time.Time

	// Only the leader's loop uses these.
	told    []records.EdgeProgram
	toldAt  time.Time
	message []byte
}

// Attach lets the updater use the farm's connection until detach. hear takes headquarters' messages, and doesn't block.
func (u *Updater) Attach(conn Conn) (hear func(*records.UpgradeDown), detach func()) {
	l := &link{conn: conn, parts: map[partID]*coming{}}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.link = l
	return l.hear, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.link == l {
			u.link = nil
		}
	}
}

func (l *link) hear(down *records.UpgradeDown) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if down.Order != nil && down.Count > l.count {
		l.order, l.count = down.Order, down.Count
	}
	if down.Part == nil {
		return
	}
	id := partID{down.Part.Sum, down.Part.Number}
	if c := l.parts[id]; c != nil && c.data == nil {
		if c.data = down.Part.Data; len(c.data) == 0 {
			delete(l.parts, id)
		}
		close(c.came)
	}
	delete(l.parts, partID{id.sum, id.number - heldParts})
}

// fetch returns a part, or nil if the asker should try again.
func (l *link) fetch(ctx context.Context, sum string, number int, afresh bool) []byte {
	c := l.want(partID{sum, number}, afresh)
	if c == nil {
		return nil
	}
	select {
	case <-c.came:
		return c.data
	case <-time.After(fetchWithin):
	case <-ctx.Done():
	}
	return nil
}

// want asks headquarters for those of a part and the next ones that it has not yet. It returns nil for one that an edge has.
func (l *link) want(id partID, afresh bool) *coming {
	l.mu.Lock()
	defer l.mu.Unlock()
	isHeld := func(e records.EdgeProgram) bool { return e.Sum == id.sum && e.Parts > id.number }
	if l.edges == nil || l.order == nil || !afresh && slices.ContainsFunc(l.edges, isHeld) {
		return l.parts[id]
	}
	var up records.UpgradeUp
	for _, head := range l.order.Heads {
		m, _ := head.Read() // One that can't be read has no parts.
		for n := max(0, id.number); m.Sum == id.sum && n < min(id.number+ahead, m.Parts()); n++ {
			if next := (partID{id.sum, n}); l.parts[next] == nil {
				l.parts[next], up.Wants = &coming{came: make(chan struct{})}, append(up.Wants, records.PackagePart{Sum: id.sum, Number: n})
			}
		}
	}
	if l.usedAt = time.Now(); up.Wants != nil { // So a package waits while the farm has anything else to send.
		_ = l.conn.Send(records.Pack(records.Up{Upgrade: &up}), satlink.Bulk, math.MaxInt64) // It fails only as the connection ends.
	}
	return l.parts[id]
}

// lead briefs the edges and reports to headquarters, whenever this edge leads.
func (u *Updater) lead(ctx context.Context) {
	var brief *Brief
	for chans.Sleep(ctx, stepEvery) {
		if u.Edge.Leader() != u.Self {
			brief = nil
			continue
		}
		u.mu.Lock()
		l := u.link
		u.mu.Unlock()
		if brief != nil {
			brief.Order = l.lastOrder()
		}
		if brief = (&Brief{Edges: u.survey(ctx, brief)}); l != nil && ctx.Err() == nil {
			l.report(brief.Edges)
		}
	}
}

func (l *link) lastOrder() *records.UpgradeOrder {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.order
}

// survey asks every edge what it runs.
func (u *Updater) survey(ctx context.Context, brief *Brief) []records.EdgeProgram {
	ctx, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	names := u.Edge.Members()
	edges := make([]records.EdgeProgram, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			reply, err := u.Edge.Call(ctx, name, Request{Brief: brief})
			edges[i] = reply.Report
			edges[i].Name, edges[i].Away = name, err != nil
		})
	}
	asking.Wait()
	return edges
}

func (l *link) report(edges []records.EdgeProgram) {
	l.mu.Lock()
	if l.edges = edges; time.Since(l.usedAt) > reportEvery {
		for id, c := range l.parts {
			if c.data != nil {
				delete(l.parts, id)
			}
		}
	}
	l.mu.Unlock()
	if reflect.DeepEqual(edges, l.told) && time.Since(l.toldAt) < reportEvery || l.message != nil && l.conn.Waits(l.message) {
		return
	}
	l.told, l.toldAt = edges, time.Now()
	l.message = records.Pack(records.Up{Upgrade: &records.UpgradeUp{Report: &records.Programs{At: sample.Now(), Edges: edges}}})
	_ = l.conn.Send(l.message, satlink.Bulk, 0) // It fails only as the connection ends.
}
