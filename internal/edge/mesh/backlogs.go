package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unreadFor is how long an edge's word on what it has yet to read counts.
const unreadFor = 5 * time.Second

// Backlogs is what edges tell one another while gateways have more to send than the farm is taking. It is safe for concurrent use.
type Backlogs struct {
	mesh      *Mesh
	workedOff *Method[struct{}, struct{}]

	mu        sync.Mutex
	told      map[string]told     // By edge.
	brokenOff map[int][]BrokenOff // By turbine.
	// all is nil, or joins those that counted when it was made. It holds as long as the oldest of them.
	all *told
}

type told struct {
	unread Unread
	at     time.Time
}

// Unread is, by turbine, what gateways are sending and the farm has yet to read.
type Unread map[int]Backlog

// Backlog is some kinds' samples from some time on.
type Backlog struct {
	Kinds sample.Kinds
	From  sample.Time
}

// Add joins another's backlogs to these.
func (u Unread) Add(other Unread) {
	for turbine, more := range other {
		if have, ok := u[turbine]; ok {
			more = Backlog{Kinds: have.Kinds.Or(more.Kinds), From: min(have.From, more.From)}
		}
		u[turbine] = more
	}
}

// From returns the time from which a group is unread, or sample.Forever.
func (u Unread) From(g sample.Group) sample.Time {
	if backlog := u[g.Turbine]; backlog.Kinds.Has(g.Kind) {
		return backlog.From
	}
	return sample.Forever
}

// Far is how late the farm is reading some samples when people must be told.
const Far = 5 * sample.Second

// FarBehind counts the turbines whose samples are being read that late, and returns the worst delay.
func (u Unread) FarBehind(now sample.Time) (turbines int, worst sample.Time) {
	for _, backlog := range u {
		if delay := now - backlog.From; delay >= Far {
			turbines, worst = turbines+1, max(worst, delay)
		}
	}
	return turbines, worst
}

// NewBacklogs registers with a mesh. workOff returns when this edge has done the work that its messages have so far queued.
func NewBacklogs(m *Mesh, workOff func(context.Context)) *Backlogs {
	b := &Backlogs{mesh: m, told: map[string]told{}, brokenOff: map[int][]BrokenOff{}}
	b.workedOff = NewMethod(m, kindWorkedOff, func(ctx context.Context, _ struct{}) (struct{}, error) {
		workOff(ctx)
		return struct{}{}, nil
	}).behindMessages()
	m.Handle(kindUnread, b.receive)
	m.Handle(kindBrokenOff, b.receiveBrokenOff)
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

// Tell gives every edge what this one has yet to read. Call it at least every second.
func (b *Backlogs) Tell(unread Unread) {
	b.mu.Lock()
	wasBehind := len(b.told[b.mesh.self].unread) > 0
	b.mu.Unlock()
	if len(unread) == 0 && !wasBehind {
		return
	}
	for name := range b.mesh.Statuses() {
		b.mesh.SendRecord(name, kindUnread, unread)
	}
}

func (b *Backlogs) receive(edge string, body []byte) {
	word := told{at: time.Now()}
	if records.Unmarshal(body, &word.unread) == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.told[edge], b.all = word, nil
	}
}

// FarBehind returns with how many turbines this edge is, and each edge in reach, by rising count.
func (b *Backlogs) FarBehind() (own int, each []int) {
	inReach, now := b.mesh.Statuses(), sample.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for name := range inReach {
		var turbines int
		if word := b.told[name]; time.Since(word.at) < unreadFor {
			turbines, _ = word.unread.FarBehind(now)
		}
		if each = append(each, turbines); name == b.mesh.self {
			own = turbines
		}
	}
	slices.Sort(each)
	return own, each
}

// Unread returns what any edge has yet to read. Callers share it, and must not change it.
func (b *Backlogs) Unread() Unread {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if b.all != nil && now.Sub(b.all.at) < unreadFor {
		return b.all.unread
	}
	b.all = &told{Unread{}, now}
	for _, word := range b.told {
		if now.Sub(word.at) >= unreadFor {
			continue
		}
		if b.all.unread.Add(word.unread); word.at.Before(b.all.at) {
			b.all.at = word.at
		}
	}
	return b.all.unread
}
