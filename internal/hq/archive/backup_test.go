package archive

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func (c *cluster) backup(to *memdisk.Disk) (Copy, error) {
	host := c.world.Host("10.0.0.99:1", trust.Identity{Role: trust.HQ})
	var addrs []string
	for _, n := range c.nodes {
		addrs = append(addrs, n.addr)
	}
	return Backup(c.Context(), func(ctx context.Context, addr string) (net.Conn, error) { return host.Dial(ctx, addr, Service) }, addrs, to, "/backup")
}

// restore destroys every machine, and gives the last one the backup's disk.
func (c *cluster) restore(from *memdisk.Disk) error {
	for _, n := range c.nodes {
		n.destroy()
	}
	last := c.nodes[len(c.nodes)-1]
	last.disk = from.Crash(nil)
	_, err := Restore(c.Context(), last.disk, "/backup", testDir)
	last.disk = last.disk.Crash(nil)
	return err
}

func TestBackupAndRestore(t *testing.T) {
	for _, machines := range []int{1, 3} {
		running(t, machines, func(c *cluster) {
			n, saved := c.nodes[0], memdisk.New()
			n.fill(0, 100)
			first, err := c.backup(saved)
			c.must(err)
			n.fill(100, 110)
			if second, err := c.backup(saved); err != nil || second.Copied == 0 || second.Copied > first.Copied/4 || second.Behind {
				c.Errorf("after %+v: %+v, %v", first, second, err)
			}
			n.fill(110, 120)

			c.must(c.restore(saved))
			c.startAll()
			c.settle()
			n.has(0, 110)
			n.fill(110, 150)
			c.blackout(nil)
			last := c.nodes[machines-1]
			if _, err := Restore(c.Context(), last.disk, "/backup", testDir); err == nil {
				c.Error("restored over an archive")
			}
			c.startAll()
			last.has(0, 150)
			if _, err := c.backup(saved); err == nil || !strings.Contains(err.Error(), "new folder") {
				c.Errorf("backing up over another history: %v", err)
			}
		})
	}
}

func TestBackupIsOfOneMoment(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n, saved := c.nodes[0], memdisk.New()
		n.fill(0, 100)
		c.world.Set(n.addr, "10.0.0.99:1", memnet.Conditions{Bits: 40e3})
		for _, other := range c.nodes[1:] {
			c.world.Cut(other.addr, "10.0.0.99:1")
		}
		done := make(chan error, 1)
		go func() { _, err := c.backup(saved); done <- err }()
		for i := 100; len(done) == 0; i++ { // The packs that it is copying are deleted meanwhile.
			time.Sleep(time.Second)
			n.fill(i, i+1)
			c.must(n.try(&Batch{Drop: []Drop{{Farm: 1, Group: sample.Group{Turbine: 1}, Span: seconds(0, i)}}}))
		}
		c.must(<-done)
		c.must(c.restore(saved))
		c.startAll()
		n.has(0, 100)
	})
}

func TestBackupPassesOverAMachineThatIsBehind(t *testing.T) {
	for name, restAreCurrent := range map[string]bool{"for one that is current": true, "for one that is further": false} {
		t.Run(name, func(t *testing.T) {
			running(t, 3, func(c *cluster) {
				n, saved := c.nodes[1], memdisk.New()
				n.fill(0, 10)
				c.must(c.nodes[0].Barrier(c.Context()))
				c.nodes[0].disk.SetFree(1 << 20)
				n.fill(10, 20)
				if !restAreCurrent {
					c.nodes[2].destroy()
					c.world.Partition([]string{c.nodes[0].addr}, []string{n.addr})
				}
				if made, err := c.backup(saved); err != nil || made.Behind == restAreCurrent {
					c.Fatalf("%+v, %v", made, err)
				}
				c.world.Heal()
				c.must(c.restore(saved))
				c.startAll()
				n.has(0, 20)
			})
		})
	}
}

func TestBackupFromTheLastMachine(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n, saved := c.nodes[1], memdisk.New()
		n.fill(0, 50)
		c.nodes[0].destroy()
		c.nodes[2].destroy()
		if made, err := c.backup(saved); err != nil || !made.Behind {
			c.Fatalf("%+v, %v", made, err)
		}
		c.must(c.restore(saved))
		c.startAll()
		n.has(0, 50)
	})
}

func TestDamagedBackup(t *testing.T) {
	running(t, 1, func(c *cluster) {
		saved := memdisk.New()
		c.nodes[0].fill(0, 50)
		_, err := c.backup(saved)
		c.must(err)
		packs, _ := saved.Files("/backup/" + packsDir)
		c.must(saved.Flip(packs[0], 0.5))
		if err := c.restore(saved); !errors.Is(err, ErrDamaged) {
			c.Errorf("a damaged pack: %v", err)
		}
		c.must(saved.Flip("/backup/"+dumpName, 0.5))
		if err := c.restore(saved); err == nil || !strings.Contains(err.Error(), "checksum") {
			c.Errorf("a damaged index: %v", err)
		}
	})
}

func TestAnotherHistoryIsNotOverwritten(t *testing.T) {
	running(t, 3, func(c *cluster) {
		saved, n := memdisk.New(), c.nodes[0]
		n.fill(0, 20)
		_, err := c.backup(saved)
		c.must(err)
		n.fill(20, 60)
		newer := n.disk.Crash(nil)
		c.must(c.restore(saved))
		c.startAll()
		c.settle()
		n.crash(nil)
		n.disk = newer
		c.must(n.disk.RemoveAll(testDir + "/" + ledgerDir))
		c.startAll()
		n.wantProblem("move it away")
		if n.Ready() {
			c.Error("it answers from another history")
		}
	})
}
