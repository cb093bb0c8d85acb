package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/windsnap/windsnap/internal/testbed/link"
)

// diskEvery is how many readings pass between two walks of a node's folder.
const diskEvery = 10

// Reading is what the operating system says of a node, and what a link says of its traffic.
// CPU and memory are read on Linux only.
type Reading struct {
	At   time.Time `json:"at"`
	Node string    `json:"node"`
	// CPU is user and system seconds, over all of the node's lives so far.
	CPU float64 `json:"cpu_s"`
	// RSS and PeakRSS are of its present life, and zero while it is down.
	RSS       uint64      `json:"rss_bytes"`
	PeakRSS   uint64      `json:"peak_rss_bytes"`
	DiskBytes int64       `json:"disk_bytes,omitempty"`
	Link      *link.Stats `json:"link,omitempty"`
}

// Control returns the client of a farm's link, for use on that link's host.
func (l *Layout) Control(farm int) link.Client {
	return link.Client{Addr: l.Find(Satellite, farm)[0].Web.Dial}
}

// Readings returns all the readings in the cluster's folder. Each host adds one of each
// of its nodes every second, to a file of its own.
func (l *Layout) Readings() ([]Reading, error) {
	files, err := fs.Glob(os.DirFS(l.Dir), "readings-*.jsonl")
	if err != nil {
		return nil, err
	}
	var all []Reading
	for _, file := range files {
		some, err := readLines[Reading](filepath.Join(l.Dir, file))
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

func (c *Cluster) monitor(host string) error {
	file, err := os.OpenFile(filepath.Join(c.Dir, "readings-"+cmp.Or(host, "local")+".jsonl"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	c.monitoring.Go(func() {
		defer file.Close()
		ticks := time.NewTicker(time.Second)
		defer ticks.Stop()
		for round := 0; ; round++ {
			select {
			case <-c.ctx.Done():
				return
			case <-ticks.C:
			}
			for _, n := range c.nodes {
				if err := json.NewEncoder(file).Encode(c.read(n, round%diskEvery == 0)); err != nil {
					c.fail(err)
				}
			}
		}
	})
	return nil
}

func (c *Cluster) read(n *Node, disk bool) Reading {
	c.mu.Lock()
	lives := c.lives[n.Name]
	c.mu.Unlock()
	r := Reading{At: time.Now(), Node: n.Name}
	for _, p := range lives {
		if !p.running() {
			r.CPU += (p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()).Seconds()
		} else if proc, err := procfs.NewProc(p.cmd.Process.Pid); err == nil {
			// A process that is just ending reads as zero.
			stat, _ := proc.Stat()
			status, _ := proc.NewStatus()
			r.CPU, r.RSS, r.PeakRSS = r.CPU+stat.CPUTime(), status.VmRSS, status.VmHWM
		}
	}
	if n.Role == Satellite {
		ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
		defer cancel()
		if stats, err := c.Control(n.Farm).Stats(ctx); err == nil {
			r.Link = &stats
		}
	}
	if disk {
		r.DiskBytes = folderBytes(c.Path(n, dataDir))
	}
	return r
}

// folderBytes leaves out files that vanish under it.
func folderBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
