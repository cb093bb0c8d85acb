package modbus

import (
	"errors"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
)

// prober asks for mute blocks, one at a time, on a connection of its own. So no other register waits for their answers.
type prober struct {
	dial    func() (Client, error)
	sensors []direct.Sensor
	block   *block // The one being asked for, if any.
	result  chan error
	witness *block // The last that the poller has read, if any.
}

// goOn never waits.
func (p *prober) goOn(blocks []*block) {
	select {
	case err := <-p.result:
		// If the device takes no further connection, the poller has to try for itself.
		if p.block.isMute = errors.Is(err, modbus.ErrRequestTimedOut); p.block.isMute {
			p.block.putOff(sample.Now(), tryAgain)
			p.block.split(p.sensors)
		}
		p.block = nil
	default:
	}
	if p.block != nil {
		return
	}
	if p.block = nextMute(blocks, sample.Now()); p.block != nil {
		b, witness, result := p.block, p.witness, make(chan error, 1)
		p.result = result
		go func() { result <- p.ask(b, witness) }()
	}
}

// nextMute returns the one that has waited longest among those due by some time, or nil.
func nextMute(blocks []*block, by sample.Time) (next *block) {
	for b := range walk(blocks) {
		if b.isMute && b.isWorthAsking() && b.due <= by && (next == nil || b.due < next.due || b.due == next.due && b.length > next.length) {
			next = b
		}
	}
	return next
}

func (b *block) wake() { b.isMute, b.due = false, 0 }

func (p *prober) ask(b, witness *block) error {
	c, err := p.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := witness.read(c); errors.Is(err, modbus.ErrRequestTimedOut) {
		return errors.New("the device does not serve another connection")
	}
	_, err = b.read(c)
	return err
}
