package gateway

import (
	"cmp"
	"context"
	"sync"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/audit/record"
)

// broker is a site's own, with one Sparkplug node on it. The node knows nothing of the edges,
// so it flags nothing as historical, and is born again only when it is asked.
type broker struct {
	mu        sync.Mutex
	node      node
	owesBirth bool
	published map[record.Time][]packets.Publish // By the time of the message that they go with.
}

func newBroker(g *gateway) *broker {
	return &broker{node: node{source: g, latest: &lastValues{}}, owesBirth: true, published: map[record.Time][]packets.Publish{}}
}

func (b *broker) publish(m *record.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	add := func(verb string, payload []byte) {
		b.published[m.Time] = append(b.published[m.Time], packets.Publish{Topic: b.node.topic(verb), Payload: payload, QoS: 1})
	}
	b.node.latest.note(m)
	if b.owesBirth {
		b.owesBirth = false
		add("NBIRTH", b.node.birth())
	}
	add("NDATA", b.node.data([]*record.Message{m}, func(*record.Message) bool { return false }))
}

func (b *broker) askForBirth() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owesBirth = true
}

func (b *broker) publications(messages []*record.Message) (all []packets.Publish) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range messages {
		all = append(all, b.published[m.Time]...)
	}
	return all
}

// bridgeLink relays a broker's messages at QoS 1, and the edge's commands back.
type bridgeLink struct{ *mqtt }

func (l *bridgeLink) deliver(ctx context.Context, messages []*record.Message) (settled []*record.Message, refusal string, err error) {
	if l.conn == nil {
		if err := l.connectForCommands(ctx, "spBv1.0/+/NCMD/+"); err != nil {
			return nil, "", err
		}
	}
	defer func() {
		if l.commanded {
			l.commanded = false
			l.gateway.broker.askForBirth()
		}
	}()
	publications := l.gateway.broker.publications(messages)
	for _, p := range publications {
		p.PacketID, p.Properties = l.nextID(), &packets.Properties{}
		if err := l.write(&p); err != nil {
			return nil, "", err
		}
	}
	for range publications {
		answer, err := l.await(packets.PUBACK)
		if err != nil {
			return nil, "", err
		}
		refusal = cmp.Or(refusal, refusalIn(answer))
	}
	return messages, refusal, nil
}
