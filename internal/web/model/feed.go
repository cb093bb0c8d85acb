package model

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// feedSize holds the raising, saving and clearing of three storms.
	feedSize = 1 << 16
	// textsKept is how many events' JSON is kept for the listeners to share. It is a storm's
	// worth, and twice the size of the events themselves.
	textsKept = 1 << 13
)

// Feed broadcasts the changes of alerts. It keeps the latest in a ring that every
// listener reads at its own pace, so publishing never waits for anyone.
type Feed struct {
	name string // Tells this feed's cursors from another machine's, or an earlier run's.

	counts *alertCounts
	texts  [textsKept]atomic.Pointer[text] // That of event n is at n % textsKept, unless another's is.

	mu   sync.Mutex
	ring []*Event // Event n is at n % feedSize.
	next uint64
	from uint64        // The first event after the last Break.
	wake chan struct{} // Closed by the next event; nil while nobody waits.

	bursts bursts
}

// Event is one change of an alert.
type Event struct {
	Kind  string
	Alert Alert
	n     uint64 // Its number in the feed.
	// isLone says that it may overtake a storm's.
	isLone bool
}

// text is an event's JSON. The first listener encodes it for all.
type text struct {
	of   *Event
	json func() []byte
}

// Text returns what encode gives for an event, or gave for it lately.
func (f *Feed) Text(e *Event, encode func(*Event) []byte) []byte {
	slot := &f.texts[e.n%textsKept]
	t := slot.Load()
	if t == nil || t.of != e {
		t = &text{e, sync.OnceValue(func() []byte { return encode(e) })}
		slot.Store(t)
	}
	return t.json()
}

// NewFeed returns an empty feed. It starts no goroutine.
func NewFeed() *Feed {
	return &Feed{name: rand.Text()[:10], counts: newAlertCounts(), bursts: bursts{}}
}

// Publish announces how an alert has changed; before is nil for a new one. A
// change that no listener can see, such as a new seal, announces nothing, and nor does a
// snapshot by hand. Publish never blocks, and may be called with the node's locks held.
func (f *Feed) Publish(before *Alert, after Alert) {
	if after.ByHand != nil {
		return
	}
	f.counts.count(before, &after)
	f.mu.Lock()
	defer f.mu.Unlock()
	add := func(changed bool, kind string) {
		if changed {
			f.push(&Event{Kind: kind, Alert: after, n: f.next})
		}
	}
	add(before == nil, api.EventRaised)
	if before == nil {
		before = &Alert{Alert: after.Alert, Course: after.Course}
		before.Cleared = 0
	}
	add(before.Snapshot == "" && after.Snapshot != "", api.EventAssigned)
	ends := before.Cleared == 0 && after.Cleared != 0
	add(ends, api.EventCleared)
	endMoves := !ends && (before.Cleared != after.Cleared || before.ClearedBy != after.ClearedBy)
	add(endMoves || handlingOf(before) != handlingOf(&after) || !slices.Equal(before.Without, after.Without) || before.Timing != after.Timing ||
		!before.Course.ShowsSame(after.Course), api.EventUpdated)
	add(HasRecord(&after) && (before.State != after.State || before.Revision != after.Revision), api.EventSnapshot)
}

// handling is what an "updated" event tells of.
type handling struct {
	ack                                                records.Ack
	acked, unchecked, endUnsure, shelved, waitsForFarm bool
	standing                                           records.Standing
	reason                                             string
	review                                             Review
	valueBits                                          uint64
	remarks                                            int
}

func handlingOf(a *Alert) handling {
	var ack records.Ack
	if a.Ack != nil {
		ack = *a.Ack
	}
	return handling{ack, a.Ack != nil, a.Unchecked, a.EndUnsure, a.Shelved, a.WaitsForFarm, a.Stands(), a.StandingReason, a.Review, math.Float64bits(a.Value), len(a.Remarks)}
}

// Update announces as updated the alerts that read returns. One that was published meanwhile
// is left out, since the copy that was read may be the older.
func (f *Feed) Update(read func() ([]Alert, error)) error {
	at, _ := f.Seek("")
	alerts, err := read()
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	published := map[records.AlertID]bool{}
	for n := at.next; n < f.next; n++ {
		if e := f.ring[n%feedSize]; e != nil {
			published[e.Alert.ID()] = true
		}
	}
	for _, a := range alerts {
		if !published[a.ID()] {
			f.push(&Event{Kind: api.EventUpdated, Alert: a, n: f.next})
		}
	}
	return nil
}

// Break says that changes have been missed. Every listener has to start again, and
// then has the alerts restated.
func (f *Feed) Break() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.push(nil)
	f.from = f.next
}

func (f *Feed) push(e *Event) {
	if len(f.ring) < feedSize {
		f.ring = append(f.ring, nil)
	}
	if e != nil {
		e.isLone = f.bursts.isLone(e, sample.Now())
	}
	f.ring[f.next%feedSize] = e
	f.next++
	if f.wake != nil {
		close(f.wake)
		f.wake = nil
	}
}

// HasRecord reports whether an alert's snapshot has been saved, whole or in part.
func HasRecord(a *Alert) bool { return a.ShownState() == api.Partial || a.ShownState() == api.Complete }

// Place is how far a listener has read: every event before the number next, and the lone ones before ahead.
type Place struct{ next, ahead uint64 }

// Read moves a place on by up to limit events. It returns those, and up to as many lone ones from further on. If there
// are none, it returns a channel that closes when there are. It reports false if the next has been overwritten.
func (f *Feed) Read(at *Place, limit int) ([]*Event, <-chan struct{}, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.has(*at) {
		return nil, nil, false
	}
	if at.next == f.next {
		return nil, f.waker(), true
	}
	end := min(at.next+uint64(limit), f.next)
	events := make([]*Event, 0, end-at.next)
	for ; at.next < end; at.next++ {
		if e := f.ring[at.next%feedSize]; !e.isLone || at.next >= at.ahead {
			events = append(events, e)
		}
	}
	most := len(events) + limit
	for at.ahead = max(at.ahead, end); at.ahead < f.next && len(events) < most; at.ahead++ {
		if e := f.ring[at.ahead%feedSize]; e.isLone {
			events = append(events, e)
		}
	}
	return events, nil, true
}

// Next returns a channel that the next event closes.
func (f *Feed) Next() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waker()
}

func (f *Feed) waker() chan struct{} {
	if f.wake == nil {
		f.wake = make(chan struct{})
	}
	return f.wake
}

func (f *Feed) has(at Place) bool {
	return f.from <= at.next && max(at.next, at.ahead) <= f.next && f.next-at.next <= feedSize
}

// Cursor names a place, for Seek.
func (f *Feed) Cursor(at Place) string {
	if at.ahead > at.next {
		return fmt.Sprintf("%s-%d-%d", f.name, at.next, at.ahead)
	}
	return fmt.Sprintf("%s-%d", f.name, at.next)
}

// Seek returns a cursor's place. If the feed can't resume there, it returns the place of the next event to come, and false.
func (f *Feed) Seek(cursor string) (Place, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	numbers, ours := strings.CutPrefix(cursor, f.name+"-")
	first, second, _ := strings.Cut(numbers, "-")
	next, nextErr := strconv.ParseUint(first, 10, 64)
	ahead, aheadErr := strconv.ParseUint(cmp.Or(second, first), 10, 64)
	if at := (Place{next, ahead}); ours && nextErr == nil && aheadErr == nil && f.has(at) {
		return at, true
	}
	return Place{next: f.next}, false
}
