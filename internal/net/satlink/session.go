package satlink

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// silence is how long the peer may go unheard before it counts as gone. In a one-way
	// cut the deaf end times out, and tells the other.
	silence = 3 * time.Second
	// heartbeat is the longest gap between our packets.
	heartbeat = 250 * time.Millisecond
	// A packet with a body is acknowledged within ackDelay, or with ackEvery-1 others.
	ackDelay = 25 * time.Millisecond
	ackEvery = 8
	// slowHandshake is longer than one takes over a satellite, unless the link is slow or a hello was lost.
	slowHandshake = time.Second

	never = time.Duration(math.MaxInt64)
)

var (
	errPeerClosed     = errors.New("the other end closed the link")
	errPeerDeaf       = fmt.Errorf("%w: it has not heard this end for 3 s", ErrSilent)
	errUnacknowledged = errors.New("the other end does not acknowledge what it is sent")
	errWornOut        = errors.New("the connection has used up its packet numbers")
)

// session is the protocol of an established connection. It does no I/O and reads no
// clock: times are durations since it began.
type session struct {
	paths   []*path // The first is the handshake's. Their ids count up from its id.
	err     error   // Why it ended.
	queue   sendQueue
	inbox   inbox
	heardAt time.Duration // When the peer was last heard, on any path.
}

// newSession takes the round trip of the first path. The others are down until they are answered.
func newSession(id uint32, write, read *key, roundTrip time.Duration, paths []Path) *session {
	s := &session{heardAt: roundTrip}
	for i, each := range paths {
		p := &path{
			session: s, name: each.Name, metered: each.Metered, budget: &Padding{},
			id: id + uint32(i), seal: newKeyChain(write.ofPath(i)), open: newKeyChain(read.ofPath(i)),
			pacer: newPacer(roundTrip, each.MaxBits/8), answeredAt: roundTrip, pingAt: never, ackAt: never,
		}
		if i > 0 {
			p.pacer, p.duty, p.answeredAt, p.pingAt = newPacer(silence, each.MaxBits/8), carriesNothing, -downAfter, 0
		}
		s.paths = append(s.paths, p)
		s.queue.keepsVitalApart = s.queue.keepsVitalApart || each.Metered
	}
	return s
}

func (s *session) heard() bool { return slices.ContainsFunc(s.paths, (*path).heard) }

func (s *session) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// next returns a datagram to send now, built in buf, and the index of its path, or else when to ask again.
// It returns nothing once the session has failed.
func (s *session) next(now time.Duration, buf []byte) (datagram []byte, index int, wakeAt time.Duration) {
	if now >= s.heardAt+silence {
		s.fail(ErrSilent)
	}
	wakeAt = min(s.heardAt+silence, s.assignDuties(now))
	if s.err != nil {
		return nil, 0, never
	}
	for i, p := range s.paths {
		datagram, at := p.next(now, buf)
		if datagram != nil {
			return datagram, i, now
		}
		wakeAt = min(wakeAt, at)
	}
	return nil, 0, wakeAt
}

// farewells returns, for each path, the datagram that says that the session has failed.
func (s *session) farewells(now time.Duration) (datagrams [][]byte) {
	out := packet{content: contentClose}
	if errors.Is(s.err, ErrSilent) {
		out.body = []byte{1}
	}
	for _, p := range s.paths {
		datagrams = append(datagrams, p.emit(now, nil, &out, nil))
	}
	return datagrams
}
