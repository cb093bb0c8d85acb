package ledger

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A connection carries frames one way: a kind, the sender's serial u64, and a
// greeting or a Raft message. The first is a greeting.
const (
	greetingKind, messageKind = 1, 2
	prefixBytes               = 9
	maxFrame                  = 1 << 30 // A snapshot travels whole.

	maxQueued   = 4096
	redialAfter = 250 * time.Millisecond
)

type greeting struct {
	Card    card
	Members map[string]string `cbor:",omitempty"` // For a machine that isn't ready.
}

// link is the connection to one machine, and what waits to go over it.
type link struct {
	name      string
	cancel    context.CancelFunc
	hangUp    context.CancelFunc // Ends only the present connection.
	wake      bell
	connected bool
	confirmed time.Time // When the other end last said that it hears this one.
	card      card
	cardAt    time.Time // Zero if the card is due.
	queue     []*pb.Message
	bytes     int
}

// addresses lists where a machine may be, the likeliest first.
func (g *Group) addresses(name string) []string {
	var list []string
	if c := g.contacts[name]; c.recent() {
		list = append(list, c.card.Addr)
	}
	list = append(list, g.cfg.Peers[name])
	if s := g.roster.byName(name); s != nil {
		list = append(list, s.Addr)
	}
	for _, c := range g.contacts {
		list = append(list, c.referred[name])
	}
	return slices.Compact(without(list, ""))
}

// tendLinks keeps a link to each machine that matters, and a fresh card on each link.
func (g *Group) tendLinks() {
	now := time.Now()
	wanted := make(map[string]bool, 16)
	for _, s := range g.roster.Seats {
		wanted[s.Name] = true
	}
	maps.DeleteFunc(g.contacts, func(_ string, c *contact) bool { return now.Sub(c.heard) > time.Minute })
	for name, c := range g.contacts {
		wanted[name] = wanted[name] || c.recent()
		for referred := range c.referred {
			wanted[referred] = wanted[referred] || !g.ready
		}
	}
	for name := range g.cfg.Peers {
		wanted[name] = wanted[name] || !g.ready
	}
	delete(wanted, g.cfg.Name)
	for name := range g.links {
		if !wanted[name] {
			g.unlink(name)
		}
	}
	for name, want := range wanted {
		l := g.links[name]
		if l == nil && want && g.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(g.ctx)
			l = &link{name: name, cancel: cancel, wake: newBell()}
			g.links[name] = l
			g.running.Go(func() { g.runLink(ctx, l) })
		}
		if l == nil {
			continue
		}
		if l.connected && now.Sub(l.confirmed) > silence {
			l.hangUp()
		}
		if mine := g.cardFor(name); mine != l.card || now.Sub(l.cardAt) >= cardEvery-tick/2 {
			l.card, l.cardAt = mine, time.Time{}
			l.wake.ring()
		}
	}
}

func (g *Group) unlink(name string) {
	l := g.links[name]
	delete(g.links, name)
	l.cancel()
	g.lost(l.queue...)
	l.queue = nil
}

func (g *Group) send(m *pb.Message) {
	if !g.active() || g.standIn(m) {
		return
	}
	var l *link
	if s := g.roster.byID(m.GetTo()); s != nil {
		l = g.links[s.Name]
	} else {
		for name, c := range g.contacts {
			if c.card.ID == m.GetTo() {
				l = g.links[name]
			}
		}
	}
	if l == nil || len(l.queue) >= maxQueued || l.bytes > maxBacklog {
		g.lost(m)
		return
	}
	l.queue, l.bytes = append(l.queue, m), l.bytes+weigh(m.Entries)
	l.wake.ring()
}

// lost tells Raft of messages that may not have arrived.
func (g *Group) lost(messages ...*pb.Message) {
	for _, m := range messages {
		switch {
		case g.node == nil:
		case m.GetType() == pb.MsgSnap:
			g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		case m.GetType() == pb.MsgApp:
			g.node.ReportUnreachable(m.GetTo())
		}
	}
}

func (g *Group) runLink(ctx context.Context, l *link) {
	for try := 0; ; try++ {
		g.mu.Lock()
		addrs := g.addresses(l.name)
		g.mu.Unlock()
		if len(addrs) > 0 {
			err := g.connect(ctx, l, addrs[try%len(addrs)])
			g.log.Debug("no connection for the ledger", "to", l.name, "error", err)
		}
		g.mu.Lock()
		g.lost(l.queue...)
		l.connected, l.queue, l.bytes = false, nil, 0
		g.mu.Unlock()
		if !chans.Sleep(ctx, redialAfter) {
			return
		}
	}
}

func (g *Group) connect(ctx context.Context, l *link, addr string) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	giveUp := time.AfterFunc(silence, hangUp)
	conn, err := g.cfg.Net.Dial(ctx, addr, service(g.cfg.protocol()))
	if giveUp.Stop(); err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	g.mu.Lock()
	l.connected, l.hangUp, l.confirmed, l.cardAt = true, hangUp, time.Now(), time.Time{}
	g.mu.Unlock()
	for l.wake.ring(); l.wake.wait(ctx); {
		if err := g.flush(l, conn); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// flush sends what is queued, in one write.
func (g *Group) flush(l *link, conn net.Conn) error {
	g.mu.Lock()
	if g.links[l.name] != l || !g.saved {
		g.mu.Unlock()
		return nil
	}
	var hello *greeting
	if l.cardAt.IsZero() || l.card.Group != g.self.Group {
		l.card, l.cardAt = g.cardFor(l.name), time.Now()
		hello = &greeting{Card: l.card}
		if c := g.contacts[l.name]; c != nil && !c.card.Ready && !g.foreign(c.card) {
			hello.Members = map[string]string{}
			for _, s := range g.roster.Seats {
				hello.Members[s.Name] = s.Addr
			}
		}
	}
	serial, messages := binary.BigEndian.AppendUint64(nil, g.serial), l.queue
	l.queue, l.bytes = nil, 0
	g.mu.Unlock()

	var out []byte
	if hello != nil {
		out = mtls.AppendFrame(out, []byte{greetingKind}, serial, records.Marshal(hello))
	}
	for _, m := range messages {
		out = mtls.AppendFrame(out, []byte{messageKind}, serial, must(proto.Marshal(m)))
	}
	_, err := conn.Write(out)

	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		g.lost(messages...)
		return err
	}
	for _, m := range messages {
		if m.GetType() == pb.MsgSnap {
			g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
	return nil
}

// receive reads one connection until it fails, falls silent or breaks the protocol.
func (g *Group) receive(conn net.Conn) {
	in := &inbound{g: g, conn: mtls.Impatient(conn, silence)}
	reader := bufio.NewReaderSize(in, 16<<10)
	for {
		frame, err := mtls.ReadFrame(reader, nil, maxFrame)
		if err != nil || len(frame) < prefixBytes {
			return
		}
		var hello greeting
		var m *pb.Message
		if frame[0] == greetingKind {
			err = records.Unmarshal(frame[prefixBytes:], &hello)
			in.from = hello.Card
		} else {
			m = &pb.Message{}
			err = proto.Unmarshal(frame[prefixBytes:], m)
		}
		if err != nil || in.from.ID == raft.None || in.from.Name == g.cfg.Name {
			return
		}
		g.mu.Lock()
		if m == nil {
			g.meet(hello.Card, hello.Members)
		}
		g.hear(in.from, binary.BigEndian.Uint64(frame[1:]), m)
		g.advance()
		g.mu.Unlock()
		in.reported = time.Now()
	}
}

// inbound counts a frame that is slow to arrive as a sign of life.
type inbound struct {
	g        *Group
	conn     io.Reader
	from     card
	reported time.Time
}

func (in *inbound) Read(p []byte) (int, error) {
	n, err := in.conn.Read(p)
	if n > 0 && time.Since(in.reported) > cardEvery {
		in.reported = time.Now()
		in.g.mu.Lock()
		in.g.hear(in.from, 0, nil)
		in.g.mu.Unlock()
	}
	return n, err
}
