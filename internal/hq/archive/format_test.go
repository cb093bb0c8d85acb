package archive

import (
	"testing"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestANewArchiveIsInTodaysFormatOnEveryMachine(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.nodes[0].fill(0, 3)
		c.nodes[2].destroy()
		c.startAll()
		c.settle()
		for _, n := range c.nodes {
			if !n.Upgraded() {
				c.Errorf("%s would let an earlier release in", n.name)
			}
		}
	})
}

func TestAnEarlierReleaseCannotSkipTheUpgrade(t *testing.T) {
	encoded := (&command{ID: 7, Upgrade: formatVersion}).encode()
	var c command
	if records.Unmarshal(encoded, &c) == nil {
		t.Error("it decodes as any other command")
	}
	if err := c.decode(encoded); err != nil || c.ID != 7 || c.Upgrade != formatVersion {
		t.Errorf("%+v, %v", c, err)
	}
}
