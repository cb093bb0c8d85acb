package sched

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// slice is how long work goes on before it yields. After half of one, the lower classes look at Go's queues again.
	slice = 5 * time.Millisecond
	// lapse is how long a turn holds a processor against others.
	lapse = 4 * slice
	// reservedFor is about the longest round trip of a backlog's message, on a farm that is busy with those.
	reservedFor = 100 * time.Millisecond
	// A class may save its share for saveFor, and pays for a long turn for oweFor at most, since that may have been a freeze.
	saveFor, oweFor = 50 * time.Millisecond, 2 * time.Second
	// strainOver is about how long a queue remembers that work has waited.
	strainOver = 2 * time.Second
)

// leastShares are parts of all the processors. Snapshots' is more than it takes to fill a link. They use no more than that needs.
var leastShares = [Classes]float64{Past: 0.15, Snapshots: 0.15, Upkeep: 0.02}

// Usage is one class's.
type Usage struct {
	Worked, Waited time.Duration // By the turns that have ended, and those that have begun.
	Waiting        int
}

// queue decides whose turn it is.
type queue struct {
	cores   int
	now     time.Time
	asked   uint64
	waiting [Classes]line
	held    []*Turn
	rooms   rooms
	// reserved has the latest, one for each processor at most, by rising end.
	reserved []reservation
	// behind is how many backlogs wait for the farm.
	behind int
	// credit is what is left of each class's least share.
	credit [Classes]time.Duration
	// unlooked is how long the lower classes have worked since one found a processor to spare.
	unlooked time.Duration
	// strain is the recent share of the time in which some work waited for a turn.
	strain float64
	usage  [Classes]Usage
}

// reservation keeps a processor from the classes below Intake.
type reservation struct {
	who   any
	until time.Time
}

// advance must come before each of the other methods.
func (q *queue) advance(now time.Time) {
	passed := min(max(0, now.Sub(q.now)), oweFor)
	q.now = now
	weight := min(1, float64(passed)/float64(strainOver))
	if q.strain *= 1 - weight; q.hasWaiting() {
		q.strain += weight
	}
	q.reserved = slices.DeleteFunc(q.reserved, func(r reservation) bool { return !now.Before(r.until) })
	for _, t := range q.held {
		if t.isOwed {
			q.credit[t.need.Class] -= passed
		}
		if t.need.Class >= Past && !t.isLooking {
			q.unlooked += passed
		}
	}
	for class := Past; class < Classes; class++ {
		earned := func(in time.Duration) time.Duration { return time.Duration(q.shareOf(class) * float64(in)) }
		q.credit[class] = min(max(q.credit[class]+earned(passed), -earned(oweFor)), earned(saveFor))
	}
}

// shareOf is in processors.
func (q *queue) shareOf(class Class) float64 { return leastShares[class] * float64(q.cores) }

func (q *queue) reserve(who any) {
	q.reserved = slices.DeleteFunc(q.reserved, func(r reservation) bool { return r.who == who })
	q.reserved = append(q.reserved, reservation{who, q.now.Add(reservedFor)})
	q.reserved = slices.Delete(q.reserved, 0, max(0, len(q.reserved)-q.cores))
}

func (q *queue) join(t *Turn) { q.joinLine(&q.waiting, t) }

func (q *queue) joinLine(lines *[Classes]line, t *Turn) {
	q.asked++
	t.number, t.askedAt, t.need = q.asked, q.now, t.work.need(q.now)
	heap.Push(&lines[t.need.Class], t)
}

func (q *queue) withdraw(t *Turn) { heap.Remove(&q.waiting[t.need.Class], t.index) }

// reorder moves up those whose work has been raised.
func (q *queue) reorder() {
	for _, lines := range [...]*[Classes]line{&q.waiting, &q.rooms.waiting} {
		var raised []*Turn
		for _, waiting := range lines {
			for _, t := range waiting {
				if t.work.job != nil && t.work.need(t.askedAt).isBefore(t.need) {
					raised = append(raised, t)
				}
			}
		}
		for _, t := range raised {
			heap.Remove(&lines[t.need.Class], t.index)
			t.need = t.work.need(t.askedAt)
			heap.Push(&lines[t.need.Class], t)
		}
	}
}

func (q *queue) hasWaiting() bool {
	return slices.ContainsFunc(q.waiting[:], func(l line) bool { return len(l) > 0 })
}

func (q *queue) count(test func(*Turn) bool) (n int) {
	for _, t := range q.held {
		if test(t) {
			n++
		}
	}
	return n
}

func (q *queue) hasLapsed(t *Turn) bool { return !t.isLooking && q.now.Sub(t.began) >= lapse }

func (q *queue) hasRoom(class Class) bool {
	taken := q.count(func(t *Turn) bool { return t.need.Class <= class && !q.hasLapsed(t) })
	if class > Intake {
		taken += max(len(q.reserved), q.behind)
	}
	return taken < q.cores
}

func (q *queue) isOwed(class Class) bool {
	atWork := func(t *Turn) bool { return t.need.Class == class && !t.isLooking && !q.hasLapsed(t) }
	return q.credit[class] > 0 && float64(q.count(atWork)) < q.shareOf(class)
}

// next returns a turn that is held from now on, or nil. If it isLooking, it must be given to looked before it works.
func (q *queue) next() *Turn {
	for class := range Classes {
		if len(q.waiting[class]) == 0 {
			continue
		}
		isOwed := q.isOwed(class)
		if !isOwed && !q.hasRoom(class) {
			continue
		}
		t := heap.Pop(&q.waiting[class]).(*Turn)
		t.isOwed, t.isLooking = isOwed, class >= Past && !isOwed && q.unlooked >= slice/2
		if q.held = append(q.held, t); !t.isLooking {
			q.begin(t)
		}
		return t
	}
	return nil
}

func (q *queue) begin(t *Turn) {
	t.isLooking, t.began = false, q.now
	q.usage[t.need.Class].Waited += q.now.Sub(t.askedAt)
}

// looked takes how many other goroutines want a processor, and reports whether the turn has begun. If not, it waits in its old place.
func (q *queue) looked(t *Turn, crowd int) bool {
	lower := q.count(func(other *Turn) bool { return other.need.Class > t.need.Class && !other.isLooking })
	if crowd-lower < q.cores {
		q.unlooked = 0
		q.begin(t)
		return true
	}
	q.leave(t)
	t.need = t.work.need(t.askedAt)
	heap.Push(&q.waiting[t.need.Class], t)
	return false
}

func (q *queue) leave(t *Turn) {
	place := slices.Index(q.held, t)
	q.held = slices.Delete(q.held, place, place+1)
	if !t.isLooking {
		q.usage[t.need.Class].Worked += q.now.Sub(t.began)
	}
}

// line is a heap of one class's turns.
type line []*Turn

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	order := l[i].need.Due.Compare(l[j].need.Due)
	return order < 0 || order == 0 && l[i].number < l[j].number
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *line) Push(t any) {
	t.(*Turn).index = len(*l)
	*l = append(*l, t.(*Turn))
}

func (l *line) Pop() any {
	last := len(*l) - 1
	t := (*l)[last]
	(*l)[last], *l = nil, (*l)[:last]
	return t
}
