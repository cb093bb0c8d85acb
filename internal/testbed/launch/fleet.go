// Package launch runs a cluster as separate processes: headquarters, edges, links and
// generators, on this machine or spread over named hosts.
//
// Prepare writes every node's folder. A Cluster then starts one host's nodes, injects
// faults into them, and reads their use of CPU and memory from the operating system.
// No node outlives its launcher, even if the launcher is killed.
package launch

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Fleet is a fleet file: the shape of a cluster. Edges, Turbines and Generators count for each farm.
type Fleet struct {
	Seed       uint64 `toml:"seed"`
	HQ         int    `toml:"hq"`
	Farms      int    `toml:"farms"`
	Edges      int    `toml:"edges"`
	Turbines   int    `toml:"turbines"`
	Generators int    `toml:"generators"`
	AllFast    bool   `toml:"all_100hz"`
	// Wiring says which gateways each turbine has.
	Wiring  sim.Wiring  `toml:"wiring"`
	Sensors sim.Sensors `toml:"sensors"`
	// Twin has each field gateway send everything to two edges.
	Twin bool `toml:"twin" json:",omitzero"`
	// Sites, which only scenarios set, gives each farm its own Edges, Turbines and Link.
	Sites []Site `toml:"-" json:",omitzero"`
	// EdgeCores, if set, keeps each edge to that many of the machine's cores.
	EdgeCores int `toml:"edge_cores"`
	// Script is a file of anomalies for the generators.
	Script string `toml:"script"`
	HoldMB *int64 `toml:"hold_mb"`
	// Faults lets edges take faults through their API.
	Faults bool `toml:"faults"`
	// Relays puts a relay in front of every port, so that a node can be cut off.
	Relays bool `toml:"relays"`
	// PowerSwitches lets a machine's power be cut, which drops its unsynced writes.
	PowerSwitches bool `toml:"power_switches"`
	Link          Link `toml:"link"`
	// Place puts nodes on other machines. Without it, all run here on loopback.
	Place     []Place `toml:"place"`
	FirstPort int     `toml:"first_port"`
}

// Site is one farm's size and link.
type Site struct {
	Edges, Turbines int
	Link            link.Conditions
	SecondLink      link.Conditions `json:",omitzero"`
}

// Links returns its one or two links.
func (s Site) Links() []link.Conditions {
	if s.SecondLink == (link.Conditions{}) {
		return []link.Conditions{s.Link}
	}
	return []link.Conditions{s.Link, s.SecondLink}
}

// Site returns a farm, counted from 1. Its link is as when no fault is in force.
func (f *Fleet) Site(farm int) Site {
	if f.Sites != nil {
		return f.Sites[farm-1]
	}
	return Site{Edges: f.Edges, Turbines: f.Turbines, Link: f.Link.conditions()}
}

// LinkSeed returns the seed of a farm's link, counted from 1.
func (f *Fleet) LinkSeed(farm, number int) uint64 {
	return f.Seed + uint64(farm) + uint64(number-1)<<32
}

// Link is the stand-in for each farm's satellite link.
type Link struct {
	// Off connects farms straight to headquarters, for a network that is shaped already.
	Off         bool    `toml:"off"`
	Mbps        float64 `toml:"mbps"`
	RoundTripMS int     `toml:"round_trip_ms"`
	LossPercent float64 `toml:"loss_percent"`
	QueueKB     int     `toml:"queue_kb"`
}

// Place deals the nodes whose names match a pattern, such as "f*-edge-*", to hosts in
// turn. A host such as "node{3..12}" stands for ten. A node takes the first Place that matches.
type Place struct {
	Nodes string   `toml:"nodes"`
	Hosts []string `toml:"hosts"`
}

// Default returns a small fleet that runs on two cores.
func Default() Fleet {
	c := link.Standard()
	return Fleet{
		Seed: 1, HQ: 1, Farms: 1, Edges: 3, Turbines: 6, Generators: 1, FirstPort: 7400,
		Link: Link{Mbps: c.Bits / 1e6, RoundTripMS: int(c.RoundTrip / time.Millisecond), LossPercent: 100 * c.Loss, QueueKB: c.QueueBytes / 1000},
	}
}

// LoadFleet reads a fleet file. What the file leaves out is as in Default. Prepare
// checks it, since a scenario may first change its shape.
func LoadFleet(file string) (Fleet, error) {
	f := Default()
	if err := settings.Read(file, &f); err != nil {
		return f, err
	}
	if f.Script != "" && !filepath.IsAbs(f.Script) {
		f.Script = filepath.Join(filepath.Dir(file), f.Script)
	}
	return f, nil
}

// Catalog returns the fleet's catalogue, which its generators follow too.
func (f *Fleet) Catalog() *catalog.Catalog {
	turbines := make([]int, f.Farms)
	for i := range turbines {
		turbines[i] = f.Site(i + 1).Turbines
	}
	return sim.Shape{Seed: f.Seed, Turbines: turbines, AllFast: f.AllFast, Sensors: f.Sensors, Wiring: f.Wiring}.Catalog()
}

func (f *Fleet) validate() error {
	for _, c := range []struct {
		name          string
		n, least, top int
	}{
		{"hq", f.HQ, 1, 7}, {"farms", f.Farms, 1, catalog.MaxFarms}, {"edges", f.Edges, 1, 30}, {"turbines", f.Turbines, 1, 1000},
		{"generators", f.Generators, 0, f.Turbines}, {"first_port", f.FirstPort, 1, 50000}, {"edge_cores", f.EdgeCores, 0, 1024},
	} {
		if c.n < c.least || c.n > c.top {
			return fmt.Errorf("%s must be from %d to %d, and is %d", c.name, c.least, c.top, c.n)
		}
	}
	if f.Twin && (f.Wiring != sim.Site || f.Edges < 2) {
		return errors.New(`twin needs wiring = "site", and at least two edges`)
	}
	if f.Relays && len(f.Place) > 0 {
		return errors.New("relays work on one machine only: leave out relays or place")
	}
	for _, p := range f.Place {
		if _, err := path.Match(p.Nodes, ""); err != nil || p.Nodes == "" || len(p.hosts()) == 0 {
			return fmt.Errorf(`the place for %q needs a pattern and hosts, such as nodes = "f*-edge-*" and hosts = ["node{1..10}"]`, p.Nodes)
		}
	}
	return errors.Join(f.Wiring.Check(), f.Sensors.Check())
}

var hostRange = regexp.MustCompile(`^(.*)\{(\d{1,4})\.\.(\d{1,4})\}(.*)$`)

func (p *Place) hosts() []string {
	var out []string
	for _, host := range p.Hosts {
		m := hostRange.FindStringSubmatch(host)
		if m == nil {
			out = append(out, host)
			continue
		}
		from, _ := strconv.Atoi(m[2])
		to, _ := strconv.Atoi(m[3])
		for n := from; n <= to; n++ {
			out = append(out, fmt.Sprintf("%s%0*d%s", m[1], len(m[2]), n, m[4]))
		}
	}
	return out
}

func (l Link) conditions() link.Conditions {
	return link.Conditions{Bits: l.Mbps * 1e6, RoundTrip: time.Duration(l.RoundTripMS) * time.Millisecond, Loss: l.LossPercent / 100, QueueBytes: 1000 * l.QueueKB}
}
