// Package fair shares out something scarce, such as processors or memory, so that
// nobody's backlog keeps anybody else waiting for long.
package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrFull says that a queue has no room for another claim to wait.
var ErrFull = errors.New("too many are waiting")

// Limits are a Queue's.
type Limits struct {
	// Size is how many units all claims together may hold.
	Size int64
	// Spare is how many more there are for groups that hold none.
	Spare int64
	// Waiting is how many claims may wait before a member who already has one waiting
	// is refused. At twice as many, everybody is.
	Waiting int
}

// Claim is a request for some of a Queue's units.
type Claim struct {
	Group, Member string
	Units         int64 // Zero counts as one, and more than the queue's size as all of it.
}

// Queue grants claims. The group that holds least goes next. Equal groups take turns, and
// so do a group's members. It is safe for concurrent use.
type Queue struct {
	limits Limits

	mu      sync.Mutex
	used    int64
	held    map[string]int64 // By group.
	groups  []*group         // Those that wait, in the order of their turns.
	waiting int
}

type group struct {
	name    string
	members []*member // In the order of their turns.
	byName  map[string]*member
}

type member struct {
	name    string
	waiters []*waiter
}

type waiter struct {
	Claim
	granted chan struct{}
}

// NewQueue returns a queue with all of its units free.
func NewQueue(limits Limits) *Queue { return &Queue{limits: limits, held: map[string]int64{}} }

// Size is how many units one group can hold.
func (q *Queue) Size() int64 { return q.limits.Size }

// Enter waits until a claim is granted. The caller must then call leave, once.
func (q *Queue) Enter(ctx context.Context, c Claim) (leave func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c.Units = min(max(c.Units, 1), q.limits.Size)
	w := &waiter{c, make(chan struct{})}
	if err := q.join(w); err != nil {
		return nil, err
	}
	select {
	case <-w.granted:
		return func() { q.leave(w) }, nil
	case <-ctx.Done():
		q.leave(w)
		return nil, ctx.Err()
	}
}

// Do runs f while it holds a claim.
func (q *Queue) Do(ctx context.Context, c Claim, f func() error) error {
	leave, err := q.Enter(ctx, c)
	if err != nil {
		return err
	}
	defer leave()
	return f()
}

func (w *waiter) isGranted() bool {
	select {
	case <-w.granted:
		return true
	default:
		return false
	}
}

func (q *Queue) join(w *waiter) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	m := q.memberFor(w.Claim)
	m.waiters = append(m.waiters, w)
	q.waiting++
	q.grant()
	overShare := q.waiting > q.limits.Waiting && len(m.waiters) > 1
	full := overShare || q.waiting > 2*q.limits.Waiting
	if full && !w.isGranted() {
		q.remove(w)
		return ErrFull
	}
	return nil
}

// leave gives a claim's units back or, if it has none yet, its place.
func (q *Queue) leave(w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w.isGranted() {
		q.used -= w.Units
		q.held[w.Group] -= w.Units
	} else {
		q.remove(w)
	}
	if q.held[w.Group] == 0 {
		delete(q.held, w.Group)
	}
	q.grant()
}

func (q *Queue) indexOf(name string) int {
	return slices.IndexFunc(q.groups, func(g *group) bool { return g.name == name })
}

// memberFor finds a claim's member, whom it adds at the back if need be.
func (q *Queue) memberFor(c Claim) *member {
	i := q.indexOf(c.Group)
	if i < 0 {
		i = len(q.groups)
		q.groups = append(q.groups, &group{name: c.Group, byName: map[string]*member{}})
	}
	g := q.groups[i]
	m := g.byName[c.Member]
	if m == nil {
		m = &member{name: c.Member}
		g.byName[c.Member] = m
		g.members = append(g.members, m)
	}
	return m
}

// remove takes a waiter out, and its member and group if it was their last.
func (q *Queue) remove(w *waiter) {
	g := q.groups[q.indexOf(w.Group)]
	m := g.byName[w.Member]
	q.waiting--
	m.waiters = without(m.waiters, w)
	if len(m.waiters) == 0 {
		g.members = without(g.members, m)
		delete(g.byName, m.name)
	}
	if len(g.members) == 0 {
		q.groups = without(q.groups, g)
	}
}

// grant lets claims in until the one whose turn it is does not fit.
func (q *Queue) grant() {
	for len(q.groups) > 0 {
		g := q.nextGroup()
		m := g.members[0]
		w := m.waiters[0]
		room := q.limits.Size
		if q.held[g.name] == 0 {
			room += q.limits.Spare
		}
		if q.used+w.Units > room {
			return
		}
		q.groups = append(without(q.groups, g), g)
		g.members = append(without(g.members, m), m)
		q.remove(w)
		q.used += w.Units
		q.held[g.name] += w.Units
		close(w.granted)
	}
}

func (q *Queue) nextGroup() *group {
	next, least := q.groups[0], q.held[q.groups[0].name]
	for _, g := range q.groups[1:] {
		if least == 0 {
			break
		}
		if held := q.held[g.name]; held < least {
			next, least = g, held
		}
	}
	return next
}

// without removes an element of a list. That of the first costs nothing.
func without[T any](list []*T, element *T) []*T {
	if list[0] == element {
		list[0] = nil
		return list[1:]
	}
	i := slices.Index(list, element)
	return slices.Delete(list, i, i+1)
}
