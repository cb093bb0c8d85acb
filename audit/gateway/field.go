package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
)

const (
	// patience is how long a field gateway waits for an answer before it tries the next edge.
	patience = 2 * time.Second
	// messagesAtOnce is the most that go in one request.
	messagesAtOnce = 20
)

// link is a field gateway's connection to one edge.
type link interface {
	// deliver sends messages, and waits for the edge's answer. It returns the messages that the
	// edge is now known to have taken or refused, and with a refusal the edge's words.
	deliver(ctx context.Context, messages []*record.Message) (settled []*record.Message, refusal string, err error)
	close()
}

// outbox holds a field gateway's messages until they are taken.
type outbox struct {
	unsent    []*record.Message // By rising time.
	unsettled []*record.Message // Sent on this connection.
	latest    lastValues
}

func (o *outbox) add(m *record.Message) {
	o.unsent = append(o.unsent, m)
	o.latest.note(m)
}

// next takes the messages of one request.
func (o *outbox) next(newestFirst bool) []*record.Message {
	count := min(len(o.unsent), messagesAtOnce)
	from := 0
	if newestFirst {
		from = len(o.unsent) - count
	}
	messages := slices.Clone(o.unsent[from : from+count])
	o.unsent = slices.Delete(o.unsent, from, from+count)
	o.unsettled = append(o.unsettled, messages...)
	return messages
}

func (o *outbox) settle(messages []*record.Message, edge, refusal string) {
	for _, m := range messages {
		m.Refusal = refusal
		m.TakenBy = edge
		if refusal == "" {
			m.Taken = record.Now()
		}
	}
	o.unsettled = slices.DeleteFunc(o.unsettled, func(m *record.Message) bool { return slices.Contains(messages, m) })
}

// takeBack queues again what a broken connection left unsettled.
func (o *outbox) takeBack() {
	o.unsent = append(o.unsent, o.unsettled...)
	o.unsettled = nil
	slices.SortFunc(o.unsent, func(a, b *record.Message) int { return int(a.Time - b.Time) })
}

func (g *gateway) sendField(ctx context.Context) {
	box := &outbox{}
	for turn := g.turbine.Number; record.Sleep(ctx, 50*record.Millisecond); turn++ {
		edge := g.farm.Edges[turn%len(g.farm.Edges)]
		g.session(ctx, edge, box)
		box.takeBack()
	}
}

// session sends to one edge, until that fails or the gateway is cut off.
func (g *gateway) session(ctx context.Context, edge *cluster.Machine, box *outbox) {
	var l link
	switch {
	case g.broker != nil:
		l = &bridgeLink{mqtt: &mqtt{gateway: g, edge: edge}}
	case g.turbine.Protocol == record.Line:
		l = newLineLink(g, edge)
	case g.turbine.Protocol == record.JSON:
		l = &jsonLink{mqtt: &mqtt{gateway: g, edge: edge}}
	default:
		l = &sparkplugLink{mqtt: &mqtt{gateway: g, edge: edge}, acknowledged: g.turbine.Protocol == record.SparkplugQoS1, node: node{g, &box.latest, 0}}
	}
	defer l.close()
	for g.fill(ctx, box) && !g.isCutOff() {
		messages := box.next(g.turbine.NewestFirst)
		noteSend(edge.Name, messages...)
		settled, refusal, err := l.deliver(ctx, messages)
		if err != nil {
			return
		}
		box.settle(settled, edge.Name, refusal)
	}
}

// fill moves new messages to the outbox, and waits until there is something to send or to
// ask about. It reports false when ctx ends.
func (g *gateway) fill(ctx context.Context, box *outbox) bool {
	for len(box.unsent) == 0 || len(g.sampled) > 0 {
		select {
		case <-ctx.Done():
			return false
		case m := <-g.sampled:
			box.add(m)
		case <-time.After(200 * time.Millisecond):
			if len(box.unsettled) > 0 {
				return true
			}
		}
	}
	return ctx.Err() == nil
}

func noteSend(edge string, messages ...*record.Message) {
	for _, m := range messages {
		m.Sends = append(m.Sends, record.Send{At: record.Now(), Edge: edge})
	}
}

// qualityWords names the qualities, as line protocol and JSON have them.
var qualityWords = map[uint8]string{0: "good", record.Bad: "bad", record.Uncertain: "uncertain"}

// byQuality parts a message's readings, since a line or a JSON record has only one quality.
func byQuality(m *record.Message) [][]record.Reading {
	var parts [3][]record.Reading
	for _, r := range m.Readings {
		parts[r.Quality] = append(parts[r.Quality], r)
	}
	return slices.DeleteFunc(parts[:], func(part []record.Reading) bool { return len(part) == 0 })
}
