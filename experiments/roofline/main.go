// Command roofline measures the least that a farm could cost. Its edges have real sockets, TLS and disks. They parse into columns,
// run the rules' sums, keep 40 s in memory, and answer once two disks have synced. They have no Raft, heartbeats, packing,
// snapshots or MQTT framing, and each gateway connects to its primary.
package main

import (
	"crypto/tls"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

const warmUp, measured = 3 * time.Second, 12 * time.Second

var (
	edges  = flag.Int("edges", 10, "how many edge machines there are")
	wiring = flag.String("wiring", "site", "site, batch, or ingest for every sensor at 100 Hz")
	rules  = flag.String("rules", "single", "the scenario whose rules run: single has 500, and rules 5,000")
	step   = flag.Duration("step", 25*time.Millisecond, "the time between syncs")
	eager  = flag.Bool("eager", true, "work out every window at every tick, and not only near its limit")
	self   = flag.Int("as", -1, "run as this edge")
)

// Each edge has three ports.
const httpPort, plainPort, copyPort = 0, 1, 2

func address(edge, port int) string { return fmt.Sprintf("127.0.0.1:%d", 20000+10*edge+port) }

func dial(edge, port int) net.Conn {
	for {
		if c, err := tls.Dial("tcp", address(edge, port), &tls.Config{InsecureSkipVerify: true}); err == nil {
			return c
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func main() {
	flag.Parse()
	cat, lanes := Site()
	if *wiring != "site" {
		cat, lanes = Tables(*wiring == "ingest")
	}
	if *self >= 0 {
		newEdge(cat, lanes).run()
		return
	}
	figures := make(chan []byte)
	for i := range *edges {
		edge := exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-as", strconv.Itoa(i)})...)
		edge.Stderr = os.Stderr
		go func() { figures <- must.Get(edge.Output()) }()
	}
	startGateways(lanes)
	var samples, user, kernel float64
	for range *edges {
		var s, u, k float64
		must.Get(fmt.Sscan(string(<-figures), &s, &u, &k))
		samples, user, kernel = samples+s, user+u, kernel+k
	}
	fmt.Printf("%.2f M samples a second take %.2f cores, %.2f of them in the kernel\n", samples/1e6, user+kernel, kernel)
}
