package gateway

import (
	"context"
	"fmt"
	"sync"

	"github.com/windsnap/windsnap/audit/record"
)

// sendTwice sends everything on two streams, which have names of their own and no edge in common.
// Each resends by itself. On Sparkplug they are two bridges from one broker.
func (g *gateway) sendTwice(ctx context.Context) {
	if g.turbine.Protocol == record.SparkplugQoS1 {
		g.broker = newBroker(g)
	}
	half := len(g.farm.Edges) / 2
	streams := [2]gateway{*g, *g}
	streams[0].farm.Edges, streams[1].farm.Edges = g.farm.Edges[:half], g.farm.Edges[half:]
	var senders sync.WaitGroup
	for i := range streams {
		s := &streams[i]
		s.name = fmt.Sprint(g.name, "-", i+1)
		s.farm.Token = g.farm.TwinToken
		s.sampled = make(chan *record.Message, anHour)
		senders.Go(func() { s.sendField(ctx) })
	}
	var messages []*record.Message
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case m := <-g.sampled:
			if g.broker != nil {
				g.broker.publish(m)
			}
			twin := *m
			m.Twin = &twin
			messages = append(messages, m)
			streams[0].sampled <- m
			streams[1].sampled <- m.Twin
		}
	}
	senders.Wait()
	for _, m := range messages {
		putWinnerFirst(m)
	}
}

// putWinnerFirst makes a message the copy that was taken first or, failing that, one that was sent.
func putWinnerFirst(m *record.Message) {
	own, twin := *m, *m.Twin
	if len(own.Sends) == 0 || twin.Taken != 0 && (own.Taken == 0 || twin.Taken < own.Taken) {
		own.Twin, twin.Twin = nil, &own
		*m = twin
	}
}
