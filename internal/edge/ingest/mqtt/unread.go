package mqtt

import (
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// A client can't tell that a message at QoS 0 still lies unread, so that counts as taken a second after it arrives.
// An edge therefore lets only a little arrive ahead of what it decodes, and decodes that in time whether or not it has a turn.
// The rest of a backlog stays at its gateway.

const (
	// socketHolds is the most that the kernel acknowledges and keeps for a connection. One read takes up to readSize of that.
	socketHolds, readSize = 64 << 10, 16 << 10
	// mostUnseen bounds what has arrived beyond the packet that is being read: those two, and what TLS and the codec have buffered.
	mostUnseen = socketHolds + readSize + 48<<10
	// longestUnread leaves the rest of a second for decoding and the disks.
	longestUnread = 700 * time.Millisecond
)

// arrivals works out how early each packet of a connection can have arrived.
type arrivals struct {
	read int64
	// marks starts with the last that is mostUnseen or more behind, if there is one.
	marks []readMark
}

// readMark says that no more than some bytes had been read at some time.
type readMark struct {
	bytes int64
	at    time.Time
}

// earliest takes the next packet's size, and when its reading began. Its end can't have arrived before there was room for that.
func (a *arrivals) earliest(size int, began time.Time) time.Time {
	const markEvery = 4 << 10
	if n := len(a.marks); n == 0 || a.read+int64(size) >= a.marks[n-1].bytes+markEvery {
		a.marks = append(a.marks, readMark{a.read, began})
	}
	a.read += int64(size)
	for len(a.marks) > 1 && a.marks[1].bytes <= a.read-mostUnseen {
		a.marks = a.marks[1:]
	}
	return a.marks[0].at
}

// group is packets that share a commit.
type group struct {
	packets []packet
	size    int
	// came is the earliest that the first can have arrived, and read when it was.
	came, read time.Time
}

func (g *group) full() bool { return len(g.packets) >= maxGroup || g.size >= maxGroupBytes }

// undecoded takes packets from a connection's reader to its decoder.
type undecoded struct {
	// more is signalled when a packet is added, and room when a group is taken.
	more, room chan struct{}

	mu            sync.Mutex
	groups        []group
	size, packets int
}

func newUndecoded() *undecoded {
	return &undecoded{more: make(chan struct{}, 1), room: make(chan struct{}, 1)}
}

// add puts a packet in the last group, while nobody has taken that.
func (u *undecoded) add(p packet, came time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := len(u.groups); n == 0 || u.groups[n-1].full() {
		u.groups = append(u.groups, group{came: came, read: time.Now()})
	}
	last := &u.groups[len(u.groups)-1]
	last.packets, last.size = append(last.packets, p), last.size+p.size+answerBytes
	u.size, u.packets = u.size+p.size+answerBytes, u.packets+1
	chans.Signal(u.more)
}

func (u *undecoded) take() (g group, ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.groups) == 0 {
		return group{}, false
	}
	g, u.groups[0] = u.groups[0], group{}
	u.groups, u.size, u.packets = u.groups[1:], u.size-g.size, u.packets-len(g.packets)
	chans.Signal(u.room)
	return g, true
}

// sizes returns that of the groups, and how much of it was read.
func (u *undecoded) sizes() (size, read int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.size, u.size - u.packets*answerBytes
}
