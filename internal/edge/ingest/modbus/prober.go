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
	for b := range walk(blocks) {
		if b.isMute && b.isWorthAsking() && b.due <= sample.Now() && (p.block == nil || b.due < p.block.due || b.due == p.block.due && b.length > p.block.length) {
			p.block = b
		}
	}
	if b := p.block; b != nil {
		result := make(chan error, 1)
		p.result = result
		go func() { result <- p.ask(b) }()
	}
}

func (p *prober) ask(b *block) error {
	c, err := p.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = b.read(c)
	return err
}
