package launch

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Role is what a node is. It is also the verb that runs it.
type Role string

// The roles.
const (
	HQ        Role = "hq"
	Edge      Role = "edge"
	Satellite Role = "link"
	Generator Role = "sim"
)

// Name returns the name of a node, numbered from 1: "hq-1", "f3-edge-7", "f3-link-1" or "f3-sim-2".
func Name(role Role, farm, number int) string {
	if role == HQ {
		return fmt.Sprintf("hq-%d", number)
	}
	return fmt.Sprintf("f%d-%s-%d", farm, role, number)
}

// Port is where a node listens, and the address that others dial to get there.
type Port struct {
	Bind string `json:"bind"`
	Dial string `json:"dial"`
}

// Node is one process.
type Node struct {
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	Farm   int    `json:"farm,omitempty"`
	Number int    `json:"number"`
	Host   string `json:"host,omitempty"` // Empty on loopback.

	Peer   Port `json:"peer,omitzero"`
	Ingest Port `json:"ingest,omitzero"`
	Web    Port `json:"web,omitzero"` // A link's is its control API.
	// An edge has these two only if some gateways speak those protocols.
	Influx Port `json:"influx,omitzero"`
	MQTT   Port `json:"mqtt,omitzero"`
	// ToHQ has a link's port for each headquarters machine.
	ToHQ []Port `json:"to_hq,omitempty"`
}

// URL returns the address of the node's API and pages.
func (n *Node) URL() string {
	host, _, _ := net.SplitHostPort(n.Web.Bind)
	if net.ParseIP(host).IsLoopback() {
		return "http://" + n.Web.Dial
	}
	return "https://" + n.Web.Dial
}

const (
	layoutVersion = 1
	layoutFile    = "layout.json"
)

// Layout is a prepared cluster: a folder with a subfolder for each node.
type Layout struct {
	Version int     `json:"version"`
	Fleet   Fleet   `json:"fleet"`
	Nodes   []*Node `json:"nodes"`
	Blocks  []int   `json:"port_blocks,omitempty"` // The first port of each block on loopback.
	Dir     string  `json:"-"`
	// Engine, if set, is the path of another build of windsnap, which runs the edges and headquarters.
	Engine string `json:"-"`

	ports ports
}

// Open reads a folder that Prepare wrote, here or on another machine.
func Open(dir string) (*Layout, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, layoutFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a prepared cluster: %w", dir, err)
	}
	l := &Layout{Dir: dir}
	if err := json.Unmarshal(text, l); err != nil {
		return nil, fmt.Errorf("read %s: %w", filepath.Join(dir, layoutFile), err)
	}
	if l.Version != layoutVersion {
		return nil, fmt.Errorf("%s has layout version %d, and this program reads %d: prepare it again", dir, l.Version, layoutVersion)
	}
	return l, l.giveExportKeys()
}

// TakePort returns one more loopback address that is the cluster's own until Release.
func (l *Layout) TakePort() (string, error) { return l.ports.take() }

// Release gives up the layout's loopback ports.
func (l *Layout) Release() { l.ports.release() }

// Find returns the nodes of a role in one farm, or with farm zero in all.
func (l *Layout) Find(role Role, farm int) []*Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return n.Role != role || farm != 0 && n.Farm != farm })
}

// Node returns the node with that name, or nil.
func (l *Layout) Node(name string) *Node {
	if i := slices.IndexFunc(l.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return l.Nodes[i]
	}
	return nil
}

// Path returns the path of a file in a node's folder.
func (l *Layout) Path(n *Node, file string) string { return filepath.Join(l.Dir, n.Name, file) }

// arrange names the nodes, and gives each its host and ports.
func (l *Layout) arrange() error {
	f := &l.Fleet
	add := func(role Role, farm, count int) {
		for number := 1; number <= count; number++ {
			l.Nodes = append(l.Nodes, &Node{Name: Name(role, farm, number), Role: role, Farm: farm, Number: number})
		}
	}
	add(HQ, 0, f.HQ)
	for farm := 1; farm <= f.Farms; farm++ {
		if !f.Link.Off {
			add(Satellite, farm, len(f.Site(farm).Links()))
		}
		add(Edge, farm, f.Site(farm).Edges)
		add(Generator, farm, f.Generators)
	}
	if err := l.place(); err != nil {
		return err
	}

	var failed error
	used := map[string]int{}
	take := func(host string) string {
		if host == "" {
			addr, err := l.ports.take()
			failed = cmp.Or(failed, err)
			return addr
		}
		used[host]++
		return hostPort(host, f.FirstPort+used[host]-1)
	}
	port := func(n *Node, relayed bool) Port {
		addr := take(n.Host)
		if relayed {
			return Port{Bind: addr, Dial: take(n.Host)}
		}
		// A machine's own name often resolves to its loopback, where no other machine reaches it.
		if host, number, _ := net.SplitHostPort(addr); net.ParseIP(host) == nil {
			return Port{Bind: ":" + number, Dial: addr}
		}
		return Port{Bind: addr, Dial: addr}
	}
	for _, n := range l.Nodes {
		switch n.Role {
		case HQ:
			n.Peer, n.Web = port(n, f.Relays), port(n, false)
		case Edge:
			n.Peer, n.Web, n.Ingest = port(n, f.Relays), port(n, false), port(n, f.Relays)
			if f.Wiring == sim.Site {
				n.Influx, n.MQTT = port(n, f.Relays), port(n, f.Relays)
			}
		case Generator:
			if f.Wiring.IsRead() {
				n.Ingest = port(n, f.Relays)
			}
		case Satellite:
			for range f.HQ {
				n.ToHQ = append(n.ToHQ, port(n, f.Relays))
			}
			n.Web = port(n, false)
			if host, number, _ := net.SplitHostPort(n.Web.Dial); !net.ParseIP(host).IsLoopback() {
				control := net.JoinHostPort(loopback, number)
				n.Web = Port{Bind: control, Dial: control}
			}
		}
	}
	l.Blocks = slices.Sorted(maps.Keys(l.ports.locks))
	return failed
}

func (l *Layout) place() error {
	for _, p := range l.Fleet.Place {
		hosts, dealt := p.hosts(), 0
		for _, n := range l.Nodes {
			if match, _ := path.Match(p.Nodes, n.Name); match && n.Host == "" {
				n.Host = hosts[dealt%len(hosts)]
				dealt++
			}
		}
	}
	i := slices.IndexFunc(l.Nodes, func(n *Node) bool { return n.Host == "" })
	if i >= 0 && len(l.Fleet.Place) > 0 {
		return fmt.Errorf("no place matches the node %s: give every node a host", l.Nodes[i].Name)
	}
	return nil
}
