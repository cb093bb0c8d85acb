package mqtt

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestAQuietNodeIsAskedForItsBirth(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := dial(t, port, hello{version: 4, id: "node"})
		const commands = "spBv1.0/farm/NCMD/T1"
		c.send(0x82, "\x00\x01"+text(commands)+"\x00")
		c.expect("\x90\x00\x01\x00")
		c.publish(1, "\x00\x02", "spBv1.0/farm/NBIRTH/T1", string(tahuBirth))
		c.expect("\x40\x00\x02")
		port.Rejoins.Add(1)
		c.expect("\x30" + text(commands))
	})
}
