package simulation

import (
	"net"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// A sample without a time gets that of its arrival. The log knows that exactly, from when the gateway
// wrote it, so a story of such a gateway must have no jitter, and no fault that holds its messages up.

// timedConn notes when its sender writes.
type timedConn struct {
	net.Conn
	sender *fieldSender
	under  memnet.Watched
}

func (c timedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err == nil {
		c.sender.mu.Lock()
		defer c.sender.mu.Unlock()
		c.sender.wrote = sample.Now()
		if message := c.sender.posting; len(message) > 0 {
			c.under.WhenRead(func() {
				c.sender.run.sent.note(message, func(x *reading) { x.readAt = append(x.readAt, sample.Now()) })
			})
		}
	}
	return n, err
}

// replace drops what is still waiting, since only the newest values are worth sending without times.
func (f *fieldSender) replace(readings []*reading) {
	f.mu.Lock()
	dropped := f.queue
	f.queue = readings
	f.mu.Unlock()
	f.run.sent.add(dropped, 0)
	f.run.sent.markAbandoned(dropped)
}

// noteArrival logs a message, whose sending began at some time, under the time at which it reached an edge, if it did.
func (f *fieldSender) noteArrival(message []*reading, began sample.Time) {
	f.mu.Lock()
	wrote := f.wrote
	f.mu.Unlock()
	f.run.sent.note(message, func(x *reading) {
		if x.sent == 0 || wrote < began {
			x.sent = 0
			return
		}
		x.taken = wrote + sample.Time(gatewayDelay)
		x.stamp = x.taken
	})
	f.run.sent.add(message, 0)
}

// again returns a message to send in place of one that has failed. The farm may get both, and can't tell that they are one.
func (f *fieldSender) again(failed []*reading) (message []*reading) {
	f.run.sent.note(failed, func(x *reading) {
		message = append(message, &reading{sensor: x.sensor, value: x.value, quality: x.quality, boot: x.boot, seq: x.seq, taken: x.taken, stamp: x.stamp})
	})
	f.run.sent.markAbandoned(failed)
	return message
}
