package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/testbed/power"
)

// powerVariable tells a node that a byte on its standard input cuts its power.
const powerVariable = "WINDSNAP_POWER_SWITCH"

// powerOffStatus is the exit status of a node that has dropped its unsynced writes.
const powerOffStatus = 77

// FitPowerSwitch lets the launcher cut this process's power, if it has asked to. Call it before the disk is used.
func FitPowerSwitch() {
	if os.Getenv(powerVariable) == "" {
		return
	}
	disk := power.Wrap(durable.Disk)
	vfs.Default, durable.Disk = disk, disk
	go func() {
		if _, err := io.ReadFull(os.Stdin, make([]byte, 1)); err != nil {
			return // The launcher is gone, and so this process ends anyway.
		}
		if err := disk.Cut(); err != nil {
			fmt.Fprintln(os.Stderr, "cut the power:", err)
			os.Exit(1)
		}
		os.Exit(powerOffStatus)
	}()
}

// CutPower ends an edge or a headquarters machine at once, and drops what it had not synced.
func (c *Cluster) CutPower(name string) error {
	if !c.Fleet.PowerSwitches {
		return errors.New("cutting a node's power needs power_switches = true in the fleet file")
	}
	var doomed *process
	err := c.with(name, func(n *Node, p *process) error {
		if p == nil || n.Role != Edge && n.Role != HQ {
			return fmt.Errorf("%s is not a running edge or headquarters machine", name)
		}
		doomed = p
		p.meant.Store(true)
		_, err := p.stdin.Write([]byte{0})
		return errors.Join(err, freeze(p.cmd.Process, false))
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	select {
	case <-doomed.done:
	case <-ctx.Done():
		doomed.kill()
	}
	if state := doomed.cmd.ProcessState; state.ExitCode() != powerOffStatus {
		return fmt.Errorf("%s did not drop its unsynced writes (%v): see %s", name, state, c.Path(c.Node(name), LogFile))
	}
	return nil
}
