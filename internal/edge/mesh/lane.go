package mesh

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A frame holds any number of messages, each a kind, a little-endian u32 size and a
// body. An empty frame is a heartbeat.
const (
	frameHeader   = 4
	messageHeader = 5
	maxQueue      = 128 << 20
	flushAbove    = 256 << 10
	keepBuffer    = 1 << 20
	dialTimeout   = 2 * time.Second
)

// Edges of releases whose ledgers don't work together must not share work either, so these numbers rise with the ledger's.
var services = [...]string{"mesh/5", "mesh-calls/5"}

// lane carries messages one way, to one peer.
type lane struct {
	mesh    *Mesh
	peer    *peer
	service string
	wake    chan struct{}
	size    atomic.Int64
	soon    atomic.Bool // It has a message for the next step.
	due     atomic.Bool // It has a message for the next beat.
	hurried atomic.Bool // It has sent a message ahead of the beat, since the last.

	mu    sync.Mutex
	queue []byte // Starts with room for the frame's header.
	conn  net.Conn

	delivering sync.Mutex // Orders an edge's frames to itself.
	delivered  []byte     // The last of them, as a spare buffer.
}

func (l *lane) add(kind Kind, pace Pace, write func([]byte) []byte) {
	l.mu.Lock()
	l.queue = appendMessage(l.queue, kind, write)
	size := len(l.queue)
	l.size.Store(int64(size))
	if pace == NextBeat {
		l.due.Store(true)
	}
	if pace == Soon {
		l.soon.Store(true)
	}
	l.mu.Unlock()
	switch {
	case size > maxQueue:
		l.mesh.log.Warn("an edge takes messages too slowly; they will be sent again", "edge", l.peer.name)
		l.drop(nil)
	case pace == Now && l.peer.name == l.mesh.self && l.mesh.leaveToDispatcher():
	case pace == Now || size > flushAbove:
		l.hurry()
	case pace == Soon:
		l.mesh.wantStep()
	}
}

func appendMessage(frame []byte, kind Kind, write func([]byte) []byte) []byte {
	if len(frame) == 0 {
		frame = append(frame, make([]byte, frameHeader)...)
	}
	at := len(frame)
	frame = write(append(frame, byte(kind), 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(frame[at+1:], uint32(len(frame)-at-messageHeader))
	return frame
}

func (l *lane) hurry() {
	l.hurried.Store(true)
	chans.Signal(l.wake)
}

// flush sends what waits, or else a heartbeat. A lane that has sent since the last beat
// sits this one out, unless forced or due: sources are regular, so it will soon send again.
func (l *lane) flush(force bool) {
	if !l.hurried.Swap(false) || force || l.due.Load() {
		chans.Signal(l.wake)
	}
}

// drop closes the connection, unless only is set and is not it, and empties the queue.
func (l *lane) drop(only net.Conn) {
	l.mu.Lock()
	conn := l.conn
	if only != nil && only != conn {
		l.mu.Unlock()
		return
	}
	l.peer.generation.Add(1)
	l.conn, l.queue = nil, nil
	l.size.Store(0)
	l.mu.Unlock()
	if conn != nil {
		_ = conn.SetDeadline(time.Now()) // Its own goroutine closes it, which can take a while.
	}
	l.peer.failCalls()
	chans.Signal(l.wake)
}

// take swaps the queue for an empty buffer. It reports false if conn has been dropped.
func (l *lane) take(conn net.Conn, spare []byte) ([]byte, bool) {
	if cap(spare) > keepBuffer {
		spare = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != conn {
		return nil, false
	}
	frame := l.queue
	l.queue = spare[:0]
	l.due.Store(false)
	l.soon.Store(false)
	l.size.Store(0)
	return frame, true
}

func (l *lane) run(ctx context.Context) {
	if l.peer.name == l.mesh.self {
		l.loopBack(ctx)
		return
	}
	for ctx.Err() == nil {
		dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := l.mesh.net.Dial(dialCtx, l.peer.addr, l.service)
		cancel()
		if err == nil {
			if mtls.Peer(conn).Name == l.peer.name {
				l.write(ctx, conn)
			}
			_ = conn.Close()
		}
		select {
		case <-ctx.Done():
		case <-time.After(Beat):
		}
	}
}

func (l *lane) loopBack(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
			l.deliver(ctx)
		}
	}
}

// deliver dispatches what this edge has sent itself.
func (l *lane) deliver(ctx context.Context) {
	l.delivering.Lock()
	defer l.delivering.Unlock()
	if l.delivered, _ = l.take(nil, l.delivered); len(l.delivered) > 0 {
		l.mesh.dispatch(ctx, l.peer, l.delivered[frameHeader:])
	}
}

// leaveToDispatcher reports whether a goroutine that is dispatching a peer's frame will
// next deliver this edge's own messages. That saves waking another thread.
func (m *Mesh) leaveToDispatcher() bool {
	m.ownDue.Store(true)
	return m.dispatching.Load() > 0
}

// receive dispatches a peer's frame, and what its handlers have sent to this edge.
func (m *Mesh) receive(ctx context.Context, from *peer, frame []byte) bool {
	from.handling.Add(1)
	defer from.handling.Add(-1)
	m.dispatching.Add(1)
	ok := m.dispatch(ctx, from, frame)
	if m.dispatching.Add(-1); m.ownDue.Swap(false) {
		(*m.peers.Load())[m.self].lanes[0].deliver(ctx)
	}
	return ok
}

func (l *lane) write(ctx context.Context, conn net.Conn) {
	l.mu.Lock()
	l.conn = conn
	l.mu.Unlock()
	defer l.drop(conn)
	defer context.AfterFunc(ctx, func() { l.drop(conn) })()
	l.mesh.work.Go(func() { // Nothing comes back, so this returns when the peer is gone.
		_, _ = conn.Read(make([]byte, 1))
		l.drop(conn)
	})
	frame := appendMessage(nil, kindStatus, l.mesh.appendStatus)
	chans.Signal(l.wake)
	for {
		if l == l.peer.lanes[0] {
			frame = l.peer.trips.finish(frame, l.mesh.uptime())
		}
		if len(frame) == 0 {
			frame = append(frame, make([]byte, frameHeader)...)
		}
		binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
		if _, err := conn.Write(frame); err != nil {
			return
		}
		<-l.wake
		var ok bool
		if frame, ok = l.take(conn, frame); !ok {
			return
		}
	}
}

func (m *Mesh) serve(ctx context.Context, listener net.Listener, bringsReplies bool) {
	mtls.Serve(ctx, listener, func(conn net.Conn) {
		name, in := mtls.Peer(conn).Name, bufio.NewReaderSize(conn, 512)
		var header [frameHeader]byte
		var room []byte
		for first := true; ; first = false {
			if _, err := io.ReadFull(in, header[:]); err != nil {
				return
			}
			size := binary.LittleEndian.Uint32(header[:])
			if size > 2*maxQueue {
				return
			}
			frame := slices.Grow(room[:0], int(size))[:size]
			if cap(frame) <= keepBuffer {
				room = frame
			}
			_, err := io.ReadFull(in, frame)
			p := (*m.peers.Load())[name]
			if p == nil {
				m.knocked.Store(true)
			}
			if err != nil || p == nil || !m.receive(ctx, p, frame) {
				return
			}
			p.missed.Store(0)
			p.heardAt.Store(int64(time.Since(m.started)))
			if first && bringsReplies {
				p.failCalls() // The peer may have dropped their replies with its last connection, and nothing else shows that.
			}
		}
	})
}

// dispatch reports whether the frame was well formed. That stays its caller's, and each handler gets a copy of its own message.
// Between busy edges a frame has megabytes, and a few bytes that a task keeps would else keep them all.
func (m *Mesh) dispatch(ctx context.Context, from *peer, frame []byte) bool {
	for len(frame) >= messageHeader {
		kind, end := Kind(frame[0]), messageHeader+int(binary.LittleEndian.Uint32(frame[1:]))
		if end > len(frame) {
			return false
		}
		body := frame[messageHeader:end:end]
		frame = frame[end:]
		switch handle := m.handlers[kind]; {
		case handle != nil:
			handle(from.name, bytes.Clone(body))
		case kind == kindStatus:
			var status presence.Status
			if records.Unmarshal(body, &status) != nil {
				return false
			}
			status.Clock = m.offsetOf(from, &status)
			from.clockAhead.Store(int64(status.Clock + m.stepped()))
			before := from.status.Swap(&status)
			if before != nil && before.Boot != status.Boot {
				from.lanes[1].drop(nil) // A reply on the connection to its last process would be lost.
			}
		case kind == kindProbe && len(body) == 8:
			from.trips.takeProbe(body, m.uptime())
		case kind == kindEcho && len(body) == 16:
			from.trips.takeEcho(body, m.uptime())
		case kind == kindRequest && len(body) > callHeader:
			request := bytes.Clone(body)
			m.work.Go(func() { m.answer(ctx, from, request) })
		case kind == kindReply && len(body) >= callHeader:
			from.reply(bytes.Clone(body))
		}
	}
	return len(frame) == 0
}
