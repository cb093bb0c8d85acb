package launch

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/windsnap/windsnap/internal/testbed/link"
)

const (
	// fullEvery is how many readings pass between two that have a node's files and goroutines.
	fullEvery = 10
	// linkWithin keeps a count of a link's bytes near to its reading's time.
	linkWithin = 200 * time.Millisecond
	// metricsWithin gives up on a frozen node, and not on a busy one.
	metricsWithin = 5 * time.Second
)

// Reading is what the operating system says of a node, and what the node says of its goroutines or traffic.
// CPU, memory and writes are read on Linux only.
type Reading struct {
	At   time.Time `json:"at"`
	Node string    `json:"node"`
	// CPU is user and system seconds, over all of the node's lives so far.
	CPU float64 `json:"cpu_s"`
	// RSS and PeakRSS are of its present life, and zero while it is down.
	RSS     uint64 `json:"rss_bytes"`
	PeakRSS uint64 `json:"peak_rss_bytes"`
	// Written is what its present life has sent to the disk.
	Written uint64 `json:"written_bytes,omitempty"`
	// LedgerBytes is the ledger's part of DiskBytes.
	DiskBytes   int64       `json:"disk_bytes,omitempty"`
	LedgerBytes int64       `json:"ledger_bytes,omitempty"`
	Goroutines  int         `json:"goroutines,omitempty"`
	Link        *link.Stats `json:"link,omitempty"`
}

// Control returns the client of a link, for use on that link's host.
func (n *Node) Control() link.Client { return link.Client{Addr: n.Web.Dial} }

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
		var nodes sync.WaitGroup
		for _, n := range c.nodes {
			nodes.Go(func() { c.monitorNode(n, file) })
		}
		nodes.Wait()
	})
	return nil
}

// monitorNode runs beside the others, so that a frozen node holds up none of their readings. Each is one write.
func (c *Cluster) monitorNode(n *Node, file *os.File) {
	ticks := time.NewTicker(time.Second)
	defer ticks.Stop()
	for round := 0; ; round++ {
		select {
		case <-c.ctx.Done():
			return
		case <-ticks.C:
		}
		if err := json.NewEncoder(file).Encode(c.read(n, round%fullEvery == 0)); err != nil {
			c.fail(err)
		}
	}
}

func (c *Cluster) read(n *Node, full bool) Reading {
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
			traffic, _ := proc.IO()
			r.Written = traffic.WriteBytes
		}
	}
	if n.Role == Satellite {
		ctx, cancel := context.WithTimeout(c.ctx, linkWithin)
		defer cancel()
		if stats, err := n.Control().Stats(ctx); err == nil {
			r.Link = &stats
		}
	}
	if full {
		if n.Role == Edge || n.Role == HQ {
			r.Goroutines, _ = c.goroutines(c.ctx, n) // A node that is down has none.
		}
		r.DiskBytes, r.LedgerBytes = folderBytes(c.Path(n, dataDir))
	}
	return r
}

// Fetch returns what a node serves an admin at a path outside its API.
func (l *Layout) Fetch(ctx context.Context, n *Node, path string, within time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	options, err1 := l.Profile(n).Options()
	request, err2 := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+path, nil)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(options.Token))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: options.RootCAs}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s for %s", n.Name, response.Status, path)
	}
	return io.ReadAll(response.Body)
}

// goroutines reads their number from a node's metrics.
func (l *Layout) goroutines(ctx context.Context, n *Node) (int, error) {
	metrics, err := l.Fetch(ctx, n, "/metrics", metricsWithin)
	if err != nil {
		return 0, err
	}
	for line := range strings.SplitSeq(string(metrics), "\n") {
		if count, found := strings.CutPrefix(line, "go_goroutines "); found {
			return strconv.Atoi(count)
		}
	}
	return 0, fmt.Errorf("%s gave no count of goroutines", n.Name)
}

// folderBytes leaves out files that vanish under it.
func folderBytes(dir string) (total, ledger int64) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
				if filepath.Base(filepath.Dir(path)) == "ledger" {
					ledger += info.Size()
				}
			}
		}
		return nil
	})
	return total, ledger
}
