package uplink

import (
	"context"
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
	// LateCopies sends them while the leader, or its machine at headquarters, is late.
	LateCopies Copies = "late"
	// NoCopies saves the bytes of false alarms. It is off because pictures then wait for a failure to be
	// detected, up to 0.4 s more. It is for a link that is paid by the byte. See journal/deputy.md.
	NoCopies Copies = "never"
	// AllCopies hides the death of a machine of headquarters that doesn't lead, which gains those pictures up to 0.6 s.
	// It is off because it doubles the ends' bytes, and an edge's failure takes longer anyway. It is for a link with much room. See journal/deputy.md.
	AllCopies Copies = "always"
)

func (c Copies) usesStandbys() bool { return c != NoCopies }

const (
	// overdueAfter is how late a machine's answer to a packet may be, before it counts as late. It takes up to 25 ms over one.
	overdueAfter = 100 * time.Millisecond
	overdueEvery = 25 * time.Millisecond
	// justHeard is a little more than the longest pause of a machine that works.
	justHeard = 300 * time.Millisecond
	// copiedFor is how long after its round trip a message is still copied, and mostCopied bounds the copies that wait.
	copiedFor  = time.Second
	mostCopied = 512 << 10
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

	mu     sync.Mutex
	recent []sentMessage
	copyTo satlink.Conn // Set while the machine is late.
}

type sentMessage struct {
	at    time.Time
	bytes []byte // Nil once it is copied.
	class satlink.Class
	rank  int64
}

func (w *watched) Send(message []byte, class satlink.Class, rank int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := sentMessage{at: time.Now(), bytes: message, class: class, rank: rank}
	w.copy(&m)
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
			w.copy(m)
		}
	}
}

func (w *watched) copy(m *sentMessage) {
	class := m.class &^ satlink.Cause
	if w.copyTo != nil && m.bytes != nil && class != satlink.Bulk && w.copyTo.Queued(class, m.rank) < mostCopied {
		_ = w.copyTo.Send(m.bytes, m.class, m.rank) // A spare that fails is dialled again.
		m.bytes = nil
	}
}

func (w *watched) isCopying() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.copyTo != nil
}

// isLate reports whether the machine should have been heard by now. It forgets old messages.
func (w *watched) isLate() bool {
	var roundTrip time.Duration
	for _, p := range w.Paths() {
		roundTrip = max(roundTrip, p.RoundTrip)
	}
	silence, answered := w.Silence(), time.Now().Add(-roundTrip)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recent = slices.DeleteFunc(w.recent, func(m sentMessage) bool { return answered.Sub(m.at) > copiedFor })
	return silence >= justHeard || slices.ContainsFunc(w.recent, func(m sentMessage) bool {
		overdue := answered.Sub(m.at)
		return overdueAfter <= overdue && overdue < silence
	})
}

// sendCopies has a second machine sent what is urgent, long before the first can be given up.
func (s *session) sendCopies(ctx context.Context, w *watched) error {
	for every := spareEvery; chans.Sleep(ctx, chans.UntilNext(every)); {
		if every = spareEvery; s.spare.Load() != nil {
			every = overdueEvery
		}
		held, isWanted := s.liveSpare(justHeard), w.isLate() && s.Copies == LateCopies || s.Copies == AllCopies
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
		var up struct {
			N uint64 `cbor:"1,keyasint"`
		}
		if m := &w.recent[i]; m.bytes != nil && records.Unmarshal(m.bytes, &up) == nil {
			if _, isUnsaved := s.awaited.find(up.N); isUnsaved {
				w.copy(m)
			}
		}
	}
}
