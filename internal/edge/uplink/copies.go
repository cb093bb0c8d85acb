package uplink

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Copies says when alerts and the ends of windows also go by a spare connection.
type Copies string

const (
	// LateCopies sends them while the leader, or its machine at headquarters, is late. The last pieces of lone windows go both ways at once.
	LateCopies Copies = "late"
	// NoCopies saves the bytes of false alarms. It is off because pictures then wait for a failure to be
	// detected, up to 0.4 s more. It is for a link that is paid by the byte. See journal/deputy.md.
	NoCopies Copies = "never"
	// AllCopies also hides the death of a machine of headquarters from alerts and from a storm's pictures, which gains those up to 0.6 s.
	// It is off because it doubles their bytes, which delays them on a link that they fill. It is for one with much room. See journal/deputy.md.
	AllCopies Copies = "always"
)

func (c Copies) usesStandbys() bool { return c != NoCopies }

const (
	// overdueAfter is how late a machine's answer to a packet may be, before it counts as late. It takes up to 25 ms over one.
	overdueAfter = 100 * time.Millisecond
	overdueEvery = 25 * time.Millisecond
	// savedWithin is far more than a machine that works takes to save one of some messages.
	savedWithin = 250 * time.Millisecond
	// justHeard is a little more than the longest pause of a machine that works.
	justHeard = 300 * time.Millisecond
	// copiedFor is how long after its round trip a message is still copied, and mostCopied bounds the copies that wait.
	copiedFor  = time.Second
	mostCopied = 512 << 10
	// The ends that go both ways at once may add one part in twiceShare to all that is sent.
	twiceShare = 32
)

// copying sends each message as a copy.
type copying struct{ satlink.Conn }

func (c copying) Send(message []byte, class satlink.Class, rank int64) error {
	return c.Conn.Send(records.Marshal(records.Up{Copy: message}), class, rank)
}

// Promote does nothing, since a copy is another message.
func (copying) Promote([]byte, satlink.Class, int64) {}

// watched is a session's connection. It remembers what it has lately sent, in case that must be copied.
type watched struct {
	satlink.Conn

	mu        sync.Mutex
	recent    []sentMessage
	copyTo    satlink.Conn // Set while the machine is late.
	roomUntil time.Time
	earned    int // The bytes that may yet go both ways.
}

type sentMessage struct {
	at       time.Time
	bytes    []byte
	isCopied bool
	class    satlink.Class
	rank     int64
}

func (w *watched) Send(message []byte, class satlink.Class, rank int64) error {
	return w.sendBothWays(message, class, rank, nil)
}

// sendBothWays sends a copy too, if there is a spare and the share allows. No answer can tell of a
// machine's loss in less than a round trip, so only a copy that has not waited for one is in time.
func (w *watched) sendBothWays(message []byte, class satlink.Class, rank int64, other *spare) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := sentMessage{at: time.Now(), bytes: message, class: class, rank: rank}
	w.copy(&m, w.copyTo)
	if w.earned = min(w.earned+len(message)/twiceShare, mostCopied); other != nil && !m.isCopied && len(message) <= w.earned {
		w.earned -= len(message)
		other.Expect(w.Rate())
		w.copy(&m, copying{other.Conn})
	}
	w.recent = append(w.recent, m)
	return w.Conn.Send(message, class, rank)
}

func (w *watched) Promote(message []byte, class satlink.Class, rank int64) {
	w.Conn.Promote(message, class, rank)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.recent {
		if m := &w.recent[i]; len(m.bytes) > 0 && len(message) > 0 && &m.bytes[0] == &message[0] {
			m.class, m.rank = class, rank
			w.copy(m, w.copyTo)
		}
	}
}

func (w *watched) copy(m *sentMessage, to satlink.Conn) {
	class := m.class &^ satlink.Cause
	if to != nil && !m.isCopied && class != satlink.Bulk && to.Queued(class, m.rank) < mostCopied {
		_ = to.Send(m.bytes, m.class, m.rank) // A spare that fails is dialled again.
		// The two connections share the link, and each would fill it. So bulk leaves room for the message and its copy.
		length := time.Duration(2 * 8 * float64(len(m.bytes)) / max(w.Rate(), roomyBits) * float64(time.Second))
		length = min(max(time.Until(w.roomUntil), 0)+length, copiedFor)
		w.HoldBulk(length)
		w.roomUntil, m.isCopied = time.Now().Add(length), true
	}
}

func (w *watched) isCopying() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.copyTo != nil
}

// isLate reports whether the machine should have been heard by now, or answers and saves nothing. It forgets old messages.
func (w *watched) isLate(unsaved *awaited) bool {
	var roundTrip time.Duration
	for _, p := range w.Paths() {
		roundTrip = max(roundTrip, p.RoundTrip)
	}
	silence, answered := w.Silence(), time.Now().Add(-roundTrip)
	savesNothing := unsaved.sinceSaved() >= savedWithin && w.Queued(satlink.Tail, math.MaxInt64) == 0
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recent = slices.DeleteFunc(w.recent, func(m sentMessage) bool { return answered.Sub(m.at) > copiedFor })
	return silence >= justHeard || slices.ContainsFunc(w.recent, func(m sentMessage) bool {
		overdue := answered.Sub(m.at)
		isUnsaved := savesNothing && overdue >= savedWithin && m.class&^satlink.Cause == satlink.Tail && unsaved.has(m.bytes)
		return overdueAfter <= overdue && overdue < silence || isUnsaved
	})
}

// sendCopies has a second machine sent what is urgent, long before the first can be given up.
func (s *session) sendCopies(ctx context.Context, w *watched) error {
	for every := spareEvery; chans.Sleep(ctx, chans.UntilNext(every)); {
		if every = spareEvery; s.spare.Load() != nil {
			every = overdueEvery
		}
		held, isWanted := s.liveSpare(justHeard), w.isLate(&s.awaited) && s.Copies == LateCopies || s.Copies == AllCopies
		if held == nil || !isWanted {
			w.mu.Lock()
			w.copyTo = nil
			w.mu.Unlock()
		} else if !w.isCopying() {
			held.Expect(w.Rate())
			s.beginCopying(w, copying{held.Conn})
		}
	}
	return ctx.Err()
}

func (s *session) beginCopying(w *watched, to satlink.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.copyTo = to
	for i := range w.recent {
		if m := &w.recent[i]; !m.isCopied && s.awaited.has(m.bytes) {
			w.copy(m, to)
		}
	}
}
