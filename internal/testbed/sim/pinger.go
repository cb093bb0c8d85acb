package sim

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho/log"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

// takenAfter is how long after its arrival a message with no acknowledgement counts as taken.
const takenAfter = time.Second

// pinger finds out what an edge has taken at QoS 0. The answer to a ping shows that the messages
// before it have arrived, and the answer to one sent a second later that the edge has had its second.
// A write proves neither: it succeeds for a long time after the edge has lost its power.
type pinger struct {
	// written and taken are the ends of messages' spans.
	written, taken atomic.Int64
	due, answered  chan struct{}
}

// arrival says that the messages up to some span's end had arrived by some time.
type arrival struct {
	through sample.Time
	by      time.Time
}

func newPinger() *pinger {
	return &pinger{due: make(chan struct{}, 1), answered: make(chan struct{}, 1)}
}

// follow has a ping sent behind a message. It doesn't wait for the answer.
func (p *pinger) follow(through sample.Time) {
	p.written.Store(int64(through))
	chans.Signal(p.due)
}

// Run sends one ping at a time, until the connection ends.
func (p *pinger) Run(ctx context.Context, conn net.Conn, keepAlive uint16) error {
	patience := time.Duration(keepAlive) * time.Second
	var arrivals []arrival
	for {
		select {
		case <-p.due:
		case <-time.After(patience):
		case <-ctx.Done():
			return nil
		}
		through, asked := sample.Time(p.written.Load()), time.Now()
		if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(conn); err != nil {
			return err
		}
		select {
		case <-p.answered:
		case <-time.After(answerWithin):
			return errors.New("the edge has not answered a ping")
		case <-ctx.Done():
			return nil
		}
		for len(arrivals) > 0 && asked.Sub(arrivals[0].by) >= takenAfter {
			p.taken.Store(int64(arrivals[0].through))
			arrivals = arrivals[1:]
		}
		arrivals = append(arrivals, arrival{through, time.Now()})
	}
}

func (p *pinger) PingResp() { chans.Signal(p.answered) }

// The rest of paho.Pinger, which this one has no use for.

func (*pinger) PacketSent()         {}
func (*pinger) PacketReceived()     {}
func (*pinger) SetDebug(log.Logger) {}
