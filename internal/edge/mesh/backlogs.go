package mesh

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	kindWorkedOff = kindReply + 1 + iota
	kindUnread
	// unreadFor is how long an edge's word on what it has yet to read counts.
	unreadFor = 5 * time.Second
)

// Backlogs is what edges tell one another while gateways have more to send than the farm is taking. It is safe for concurrent use.
type Backlogs struct {
	mesh      *Mesh
	workedOff *Method[struct{}, struct{}]

	mu   sync.Mutex
	told map[string]unread // By edge.
}

type unread struct {
	from map[int]sample.Time
	at   time.Time
}

// NewBacklogs registers with a mesh. workOff returns when this edge has done the work that its messages have so far queued.
func NewBacklogs(m *Mesh, workOff func(context.Context)) *Backlogs {
	b := &Backlogs{mesh: m, told: map[string]unread{}}
	b.workedOff = NewMethod(m, kindWorkedOff, func(ctx context.Context, _ struct{}) (struct{}, error) {
		workOff(ctx)
		return struct{}{}, nil
	}).behindMessages()
	m.Handle(kindUnread, b.receive)
	return b
}

// WorkedOff returns when every edge in reach has dealt with all that this one has sent it, or ctx ends.
func (b *Backlogs) WorkedOff(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for name := range b.mesh.Statuses() {
		calls.Go(func() { _, _ = b.workedOff.Call(ctx, name, struct{}{}) }) // One that has gone has nothing to work off.
	}
}

// Tell gives every edge the turbines with whose gateways this one is behind, and the time from which it has yet to read each.
// Call it every second.
func (b *Backlogs) Tell(from map[int]sample.Time) {
	b.mu.Lock()
	wasBehind := len(b.told[b.mesh.self].from) > 0
	b.mu.Unlock()
	if len(from) == 0 && !wasBehind {
		return
	}
	for name := range b.mesh.Statuses() {
		b.mesh.SendRecord(name, kindUnread, from)
	}
}

func (b *Backlogs) receive(edge string, body []byte) {
	told := unread{at: time.Now()}
	if records.Unmarshal(body, &told.from) == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.told[edge] = told
	}
}

// Unread returns the turbines with whose gateways any edge is behind, and the time from which the farm has yet to read each.
func (b *Backlogs) Unread() map[int]sample.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := map[int]sample.Time{}
	for _, told := range b.told {
		for turbine, from := range told.from {
			if other, ok := all[turbine]; time.Since(told.at) < unreadFor && (!ok || from < other) {
				all[turbine] = from
			}
		}
	}
	return all
}
