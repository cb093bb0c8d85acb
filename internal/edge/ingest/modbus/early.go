package modbus

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A round's readings are delivered together, unless a later request keeps them waiting. Only what is delivered gets to a disk.

// mostHeld is how long after their answer readings may wait for the rest of their round.
const mostHeld = 200 * time.Millisecond

// early is a poller's account of that.
type early struct {
	heldSince  time.Time   // When a request first found readings waiting, or zero.
	pace       sample.Time // The last message's.
	isMidRound bool        // The last message was early.
	// timer is set during a request. If it fires, the poller's state is its own until it closes delivered.
	timer     *time.Timer
	delivered chan struct{}
}

// read is the link's. It delivers the readings that wait, if that takes long.
func (p *poller) read(ctx context.Context, b *block) ([]uint16, error) {
	if len(p.message.Readings) > 0 {
		if p.heldSince.IsZero() {
			p.heldSince = time.Now()
		}
		delivered := make(chan struct{})
		p.delivered, p.timer = delivered, time.AfterFunc(mostHeld-time.Since(p.heldSince), func() {
			defer close(delivered)
			p.deliverEarly(min(max(p.pace, longestPace+sample.Now()-p.message.Span.From), records.OnTime))
		})
		defer p.endWait()
	}
	return p.link.read(ctx, b)
}

// endWait gives the poller its state back.
func (p *poller) endWait() {
	if p.timer != nil && !p.timer.Stop() {
		<-p.delivered
	}
	p.timer = nil
}

// deliverEarly ends the message's span before any slot that has yet to be read.
func (p *poller) deliverEarly(pace sample.Time) {
	p.isMidRound = true
	p.deliver(max(p.message.Span.From+1, min(sample.Now(), p.nextDue(sample.Second)-1)), pace)
}

// noteDelivery takes each message just before that, and adds what an early one must say.
func (p *poller) noteDelivery(m *direct.Message) {
	p.heldSince, p.pace = time.Time{}, m.Pace
	if !p.isMidRound {
		return
	}
	m.MeasureAhead()
	unread := m.Unread
	m.Unread = direct.SetOf(len(p.states), func(i int) bool { return unread.Has(i) || p.sensors[i].OnChange && p.states[i].slot == 0 })
}
