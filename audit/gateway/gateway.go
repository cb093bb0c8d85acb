// Package gateway plays a turbine's script on its protocol, as a careful gateway would: it
// resends whatever was not acknowledged, to one edge after another. It notes every
// attempt and every answer. For OPC UA and Modbus it plays the turbine's controller, which the edges call.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"

	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// Farm is what a gateway needs to reach the edges.
type Farm struct {
	Edges []*cluster.Machine
	// Certified has a gateway's certificate, and Anonymous only the authority's.
	Certified, Anonymous *tls.Config
	// TwinToken is that of a gateway which is declared to send to two edges.
	Token, TwinToken string
	// Controllers has the address of each turbine that the edges read, as the layout gives it.
	Controllers map[int]string
}

// anHour is how many messages may wait.
const anHour = 36000

// gateway is one turbine's sender.
type gateway struct {
	farm    Farm
	turbine *story.Turbine
	start   record.Time
	// name is its MQTT client id, or its bucket.
	name string
	// broker is set for a bridge, which relays that one's messages.
	broker *broker
	// births belongs to the goroutine that writes its Sparkplug payloads.
	births []record.Time
	// sampled takes each new message to the protocol's goroutine, which then owns it.
	sampled chan *record.Message
}

// Run sends a turbine's samples from start until ctx ends, and returns what it sent.
func Run(ctx context.Context, farm Farm, t *story.Turbine, start record.Time) (*record.Gateway, error) {
	g := &gateway{farm: farm, turbine: t, start: start, name: fmt.Sprint("audit-", t.Number), sampled: make(chan *record.Message, anHour)}
	log := &record.Gateway{Turbine: t.Number, Protocol: t.Protocol, NewestFirst: t.NewestFirst, Skew: t.Skew}
	ctx, stop := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() { log.Messages = g.sample(ctx) })
	var err error
	switch {
	case t.Twin:
		g.sendTwice(ctx)
	case t.Protocol == record.Batch:
		err = g.sendBatches(ctx)
	case t.Protocol == record.OPCUA:
		err = g.serveOPCUA(ctx)
	default:
		g.sendField(ctx)
	}
	stop()
	sampler.Wait()
	log.Births = g.births
	return log, err
}

func (g *gateway) sample(ctx context.Context) []*record.Message {
	var messages []*record.Message
	for tick := 0; ; tick++ {
		m := &record.Message{Time: g.timeOf(tick) + g.turbine.Skew, Readings: g.turbine.Readings(tick)}
		if record.SleepUntil(ctx, g.timeOf(tick)) != nil {
			return messages
		}
		if g.turbine.Reboots && tick >= g.turbine.Silent.To {
			m.Boot = 1
		}
		if len(m.Readings) > 0 {
			messages = append(messages, m)
			g.sampled <- m
		}
	}
}

func (g *gateway) timeOf(tick int) record.Time {
	return g.start + record.Time(tick)*record.Tick + g.turbine.Phase
}

// now reads the gateway's own clock.
func (g *gateway) now() record.Time { return record.Now() + g.turbine.Skew }

func (g *gateway) isCutOff() bool {
	tick := (record.Now() - g.timeOf(0)) / record.Tick
	return g.turbine.CutOff.Has(int(tick))
}
