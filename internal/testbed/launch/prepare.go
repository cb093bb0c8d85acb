package launch

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/web/access"
)

// sharedHoldMB caps each edge's log, since a cluster's edges share one disk.
const sharedHoldMB = 16_000

// The files of a cluster's folder, and of each node's.
const (
	adminDir     = "admin"
	scriptFile   = "script.jsonl"
	startFile    = "start"
	settingsFile = "settings.toml"
	dataDir      = "data"
	// LogFile has a node's standard error, and OutputFile its standard output.
	LogFile    = "log"
	OutputFile = "output"
)

// Prepare writes a cluster into an empty folder: settings and credentials for each node,
// and the first admin's token. The layout holds its loopback ports until it is released.
func Prepare(dir string, f Fleet) (*Layout, error) {
	if err := f.validate(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: choose a new folder for the cluster", dir)
	}
	l := &Layout{Version: layoutVersion, Fleet: f, Dir: dir}
	if err = l.arrange(); err == nil {
		err = l.write()
	}
	if err != nil {
		l.Release()
		return nil, err
	}
	return l, nil
}

// TokenFile returns the path of the first admin's token.
func (l *Layout) TokenFile() string { return filepath.Join(l.Dir, adminDir, "token") }

// AuthorityFile returns the path of the certificate by which clients know the cluster.
func (l *Layout) AuthorityFile() string { return trust.AuthorityFile(l.Path(l.Nodes[0], dataDir)) }

func (l *Layout) write() error {
	var script []byte
	if l.Fleet.Script != "" {
		var err error
		if script, err = os.ReadFile(l.Fleet.Script); err != nil {
			return err
		}
	}
	authority, err := trust.NewAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(filepath.Join(l.Dir, adminDir)); err != nil {
		return err
	}
	token := access.NewToken()
	for _, n := range l.Nodes {
		if err := l.writeNode(n, authority, token); err != nil {
			return fmt.Errorf("prepare %s: %w", n.Name, err)
		}
	}
	if err := l.giveExportKeys(); err != nil {
		return err
	}
	text, err := json.MarshalIndent(l, "", " ")
	return errors.Join(err,
		os.WriteFile(l.TokenFile(), []byte(token+"\n"), 0o600),
		os.WriteFile(filepath.Join(l.Dir, scriptFile), script, 0o600),
		os.WriteFile(filepath.Join(l.Dir, layoutFile), text, 0o600))
}

// giveExportKeys gives one to each headquarters machine that has none, as in a folder of an earlier release.
// They don't hold the authority's key, since they have no port for a registrar.
func (l *Layout) giveExportKeys() error {
	for _, n := range l.Find(HQ, 0) {
		data := l.Path(n, dataDir)
		if key, err := trust.LoadExportKey(data, n.Name); key != nil || err != nil {
			continue // A damaged one is for the machine to report.
		}
		authority, err := trust.LoadAuthority(filepath.Join(l.Dir, adminDir))
		if err == nil {
			err = authority.GiveExportKey(data, n.Name)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) { // A host may have been given only some of the folders.
			return err
		}
	}
	return nil
}

func (l *Layout) writeNode(n *Node, authority *trust.Authority, token string) error {
	data := l.Path(n, dataDir)
	if err := os.MkdirAll(data, 0o700); err != nil || n.Role == Satellite {
		return err
	}
	id := trust.Identity{Role: trust.Role(n.Role), Farm: n.Farm, Name: n.Name}
	if n.Role == Generator {
		id.Role = trust.Gateway
		for t, last := l.turbines(n); t <= last; t++ {
			id.Turbines = append(id.Turbines, t)
		}
	}
	credentials, err := authority.Issue(id, cmp.Or(n.Host, loopback), "localhost")
	if err != nil {
		return err
	}
	if err := credentials.Save(data); err != nil || n.Role == Generator {
		return err
	}
	if err := access.WriteSetup(data, token); err != nil {
		return err
	}
	return settings.Save(l.Path(n, settingsFile), l.settings(n))
}

func (l *Layout) settings(n *Node) any {
	node := settings.Node{Name: n.Name, Data: dataDir, Listen: n.Peer.Bind, Web: n.Web.Bind, Peers: map[string]string{}}
	for _, peer := range l.Find(n.Role, n.Farm) {
		node.Peers[peer.Name] = peer.Peer.Dial
	}
	if n.Role == HQ {
		return settings.HQ{Node: node}
	}
	edge := settings.Edge{Node: node, Farm: n.Farm, Ingest: n.Ingest.Bind, HoldMB: cmp.Or(l.Fleet.HoldMB, new(int64(sharedHoldMB))), Faults: l.Fleet.Faults}
	if n.Influx != (Port{}) {
		edge.Influx, edge.MQTT = n.Influx.Bind, n.MQTT.Bind
	}
	for i, hq := range l.Find(HQ, 0) {
		to := hq.Peer
		if !l.Fleet.Link.Off {
			to = l.Find(Satellite, n.Farm)[0].ToHQ[i]
		}
		edge.HQ = append(edge.HQ, to.Dial)
	}
	if links := l.Find(Satellite, n.Farm); len(links) > 1 {
		edge.Links = make([]settings.Link, len(links))
		for i, each := range links {
			edge.Links[i].Name = each.Name
			for _, to := range each.ToHQ {
				edge.Links[i].HQ = append(edge.Links[i].HQ, to.Dial)
			}
		}
	}
	return edge
}

// turbines returns the first and last turbine of a generator.
func (l *Layout) turbines(n *Node) (first, last int) {
	turbines, generators := l.Fleet.Site(n.Farm).Turbines, l.Fleet.Generators
	return (n.Number-1)*turbines/generators + 1, n.Number * turbines / generators
}

// SetScript says when the generators' data starts, and what happens in it. It comes
// before they start, and before the folder is copied to other hosts.
func (l *Layout) SetScript(start time.Time, events []sim.Event) error {
	var script bytes.Buffer
	for _, e := range events {
		if err := json.NewEncoder(&script).Encode(e); err != nil {
			return err
		}
	}
	return errors.Join(
		os.WriteFile(filepath.Join(l.Dir, scriptFile), script.Bytes(), 0o600),
		os.WriteFile(filepath.Join(l.Dir, startFile), []byte(start.UTC().Format(time.RFC3339Nano)), 0o600))
}

// arguments returns a node's command line. Its paths are relative to the node's folder.
func (l *Layout) arguments(n *Node) []string {
	f := &l.Fleet
	args := []string{string(n.Role)}
	switch n.Role {
	case HQ, Edge:
		args = append(args, "--settings", settingsFile)
	case Satellite:
		c := f.Site(n.Farm).Links()[n.Number-1]
		args = append(args, "--control", n.Web.Bind, "--seed", fmt.Sprint(f.LinkSeed(n.Farm, n.Number)),
			"--mbps", fmt.Sprint(c.Bits/1e6), "--round-trip", c.RoundTrip.String(), "--reorder", c.Jitter.String(),
			"--loss-percent", fmt.Sprint(100*c.Loss), "--queue-bytes", strconv.Itoa(c.QueueBytes),
			"--handover-every", c.Handovers.Every.String(), "--handover", c.Handovers.For.String(),
			"--top-mbps", fmt.Sprint(c.Handovers.TopBits/1e6), "--top-round-trip", c.Handovers.TopRoundTrip.String())
		for i, hq := range l.Find(HQ, 0) {
			args = append(args, "--udp", n.ToHQ[i].Bind+"="+hq.Peer.Dial)
		}
	case Generator:
		first, last := l.turbines(n)
		args = append(args, "--data", dataDir, "--seed", fmt.Sprint(f.Seed), "--farm", strconv.Itoa(n.Farm),
			"--turbines", strconv.Itoa(f.Site(n.Farm).Turbines), "--sensors="+string(f.Sensors), "--only", fmt.Sprintf("%d-%d", first, last),
			fmt.Sprintf("--all-100hz=%t", f.AllFast), "--script", filepath.Join("..", scriptFile), "--stdin")
		for _, edge := range l.Find(Edge, n.Farm) {
			args = append(args, "--edges", edge.Ingest.Dial)
			if edge.Influx != (Port{}) {
				args = append(args, "--influx", edge.Influx.Dial, "--mqtt", edge.MQTT.Dial)
			}
		}
		if f.Wiring.IsRead() {
			args = append(args, "--listen", n.Ingest.Bind)
		}
		if f.Wiring != sim.OneGateway {
			args = append(args, "--wiring", string(f.Wiring))
		}
		if f.Twin {
			args = append(args, "--twin")
		}
		if start, err := os.ReadFile(filepath.Join(l.Dir, startFile)); err == nil {
			args = append(args, "--start", string(start))
		}
	}
	return args
}
