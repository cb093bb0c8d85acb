package watch

import (
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/audit/record"
)

// Broker is as much of an MQTT 5 broker as a publisher needs. It notes what it would retain.
type Broker struct {
	mu       sync.Mutex
	states   []record.State
	sessions map[string]*session // By client id.
}

type session struct {
	conn net.Conn
	will *record.State
}

// Serve returns when the listener is closed. Each connection lasts until its client ends it.
func (b *Broker) Serve(listener net.Listener) {
	b.sessions = map[string]*session{}
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go b.serve(&session{conn: conn})
	}
}

// States returns the retained messages so far, in order of arrival.
func (b *Broker) States() []record.State {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.states)
}

func (b *Broker) serve(s *session) {
	var id string
	patience := time.Minute
	for s.conn.SetDeadline(time.Now().Add(patience)) == nil {
		packet, err := packets.ReadPacket(s.conn)
		if err != nil {
			break
		}
		if connect, isConnect := packet.Content.(*packets.Connect); isConnect {
			id, patience = connect.ClientID, time.Duration(connect.KeepAlive)*1500*time.Millisecond
		}
		if answer := b.take(id, s, packet.Content); answer != nil {
			_, _ = answer.WriteTo(s.conn) // The next read fails too.
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.end(s)
}

func (b *Broker) take(id string, s *session, packet packets.Packet) io.WriterTo {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch p := packet.(type) {
	case *packets.Connect:
		if old := b.sessions[id]; old != nil {
			b.end(old)
		}
		b.sessions[id] = s
		if p.WillFlag && p.WillRetain {
			s.will = &record.State{Topic: p.WillTopic, Payload: string(p.WillMessage)}
		}
		return &packets.Connack{Properties: &packets.Properties{}}
	case *packets.Publish:
		if p.Retain && b.sessions[id] == s {
			b.states = append(b.states, record.State{At: record.Now(), Topic: p.Topic, Payload: string(p.Payload)})
		}
		return &packets.Puback{PacketID: p.PacketID, Properties: &packets.Properties{}}
	case *packets.Pingreq:
		return &packets.Pingresp{}
	case *packets.Disconnect:
		if p.ReasonCode == packets.DisconnectNormalDisconnection {
			s.will = nil
		}
	}
	return nil
}

// end needs the lock.
func (b *Broker) end(s *session) {
	s.conn.Close()
	if s.will != nil {
		s.will.At = record.Now()
		b.states = append(b.states, *s.will)
		s.will = nil
	}
}
