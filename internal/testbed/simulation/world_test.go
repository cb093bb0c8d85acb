package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/influx"
	"github.com/windsnap/windsnap/internal/edge/ingest/mqtt"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/web/access"
)

const (
	port          = ":7000"
	dataDir       = "/data"
	ingestService = "ingest/1"
	influxService = "influx/1"
	mqttService   = "mqtt/1"
	webService    = "web/1"
	// operator is whom the API takes the holder of the set-up token for.
	operator = "setup"
	// linkPorts is how many sockets an edge uses in turn for each headquarters machine.
	linkPorts = 2
)

var satellite = memnet.Conditions{Delay: 300 * time.Millisecond, Loss: 0.005, Bits: 4e6, Queue: 500 * time.Millisecond}

func anyone(trust.Identity) bool { return true }

// world is the machines of one run. Only the goroutine that plays the script changes them.
type world struct {
	*verdict
	*script
	ctx  context.Context // Ends with the run.
	work sync.WaitGroup
	rng  *rand.Rand
	log  *logbook

	net       *memnet.World
	cuts      map[[2]string]int
	authority *trust.Authority
	token     string
	setupDir  string // What the installer puts in every data folder.
	operator  *memnet.Host
	groups    []*group // Headquarters, and then each farm.
	traffic   traffic
	// protocols, if set, gives a process its way to the turbines that it reads itself.
	protocols func(edge string, p *process) map[string]direct.Protocol
	begun     bool // The origin has come, and disks take their time.
}

// group is headquarters or a farm.
type group struct {
	farm     int
	founders map[string]string
	machines []*machine
	api      *client.API
	leader   atomic.Pointer[machine] // The edge that last dialled or greeted headquarters.
	greeted  atomic.Pointer[string]  // The address that it greeted.
	link     []*fault                // Those in force.
	starved  []*fault                // Likewise.
}

type machine struct {
	*group
	name, ip string
	creds    *trust.Credentials
	api      *client.API
	disk     *memdisk.Disk
	oldDisk  *memdisk.Disk // As it was at the origin.
	// off counts the faults that keep it from running.
	off, paused     int
	joins, retiring bool
	retired         atomic.Int64 // When the farm agreed to that, or zero.
	process         *process
	processor       processor
}

// process is one run of a machine.
type process struct {
	close func() error
	edge  *edge.Edge // Nil at headquarters.

	mu      sync.Mutex
	hosts   map[string]*memnet.Host // Its own, and one for each socket on the link.
	dials   map[string]int
	paused  bool
	stopped bool
}

func ipOf(farm, machine int) string { return fmt.Sprintf("10.0.%d.%d", farm, machine) }

func (m *machine) addr() string { return m.ip + port }

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) build() {
	var err error
	w.net, w.cuts, w.token, w.setupDir = memnet.New(w.seed), map[[2]string]int{}, access.NewToken(), w.TempDir()
	w.authority, err = trust.NewAuthority()
	w.check(err)
	w.check(access.WriteSetup(w.setupDir, w.token))
	w.operator = w.net.Host("operator", trust.Identity{Name: "operator"})
	for farm := range w.farms + 1 {
		g, size := &group{farm: farm, founders: map[string]string{}}, w.edges
		if farm == 0 {
			size = w.hq
		}
		w.groups = append(w.groups, g)
		for range size {
			m := w.addMachine(g)
			g.founders[m.name] = m.addr()
		}
		g.api = w.client(g.machines...)
	}
	for _, g := range w.groups {
		w.shapeLink(g)
		for _, m := range g.machines {
			w.boot(m)
		}
	}
}

func (w *world) addMachine(g *group) *machine {
	n := len(g.machines) + 1
	m := &machine{group: g, name: fmt.Sprintf("f%d-edge-%d", g.farm, n), ip: ipOf(g.farm, n), disk: w.emptyDisk(), oldDisk: w.emptyDisk()}
	id := trust.Identity{Role: trust.Edge, Farm: g.farm, Name: m.name}
	if g.farm == 0 {
		m.name = fmt.Sprint("hq-", n)
		id = trust.Identity{Role: trust.HQ, Name: m.name}
	}
	var err error
	m.creds, err = w.authority.Issue(id, m.ip)
	w.check(err)
	for _, other := range g.machines {
		lan := memnet.Conditions{Delay: 100 * time.Microsecond, Jitter: w.jitter}
		w.net.Set(m.addr(), other.addr(), lan)
		w.net.Set(other.addr(), m.addr(), lan)
	}
	m.api, g.machines = w.client(m), append(g.machines, m)
	return m
}

func (w *world) emptyDisk() *memdisk.Disk {
	disk := memdisk.New()
	w.check(durable.MakeDir(disk, dataDir))
	names, err := vfs.Default.List(w.setupDir)
	w.check(err)
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(w.setupDir, name))
		w.check(err)
		file, err := durable.Replace(disk, disk.PathJoin(dataDir, name), data)
		w.check(err)
		w.check(file.Close())
	}
	return disk
}

// webTransport carries an operator's requests.
func (w *world) webTransport() *http.Transport {
	return &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return w.operator.Dial(ctx, addr, webService, anyone)
		},
		DisableKeepAlives: true, ResponseHeaderTimeout: 20 * time.Second,
	}
}

// client returns the API of some machines of one group, as an operator reaches it.
func (w *world) client(machines ...*machine) *client.API {
	options := client.APIOptions{Token: w.token, Transport: w.webTransport()}
	for _, m := range machines {
		options.Addresses = append(options.Addresses, m.addr())
	}
	api, err := client.NewAPI(options)
	w.check(err)
	return api
}

func (w *world) boot(m *machine) {
	host := w.net.Host(m.addr(), m.creds.Identity())
	p := &process{hosts: map[string]*memnet.Host{m.addr(): host}, dials: map[string]int{}}
	node := settings.Node{Name: m.name, Data: dataDir, Peers: map[string]string{m.name: m.addr()}, Join: m.joins}
	for name, addr := range m.founders {
		node.Peers[name] = addr
	}
	server := &http.Server{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)}
	if m.farm == 0 {
		h, err := hq.Start(hq.Options{
			Settings: settings.HQ{Node: node}, FS: m.disk, Net: host, Log: w.log.of(m.name),
			Listener: satlink.ListenOver(host.ListenPacket(), m.creds),
		})
		w.check(err)
		server.Handler, p.close = h.Handler(), h.Close
	} else {
		set := settings.Edge{Node: node, Farm: m.farm, HoldMB: w.holdMB, OutboxMB: w.outboxMB, Links: w.links, Faults: true}
		for _, h := range w.groups[0].machines {
			set.HQ = append(set.HQ, h.addr())
		}
		var protocols map[string]direct.Protocol
		if w.protocols != nil {
			protocols = w.protocols(m.name, p)
		}
		var network mtls.Network = host
		if w.onCall != nil {
			network = tappedNetwork{host, w.onCall}
		}
		e, err := edge.Start(edge.Options{
			Protocols: protocols, Scheduler: m.processor.scheduler(), Yield: m.processor.yield,
			Settings: set, FS: m.disk, Net: network, Ingest: host.Listen(ingestService, anyone), Log: w.log.of(m.name),
			Dial: func(ctx context.Context, addr string, opts satlink.Options) (satlink.Conn, error) {
				return w.dialHQ(ctx, m, p, addr, opts)
			},
		})
		w.check(err)
		server.Handler, p.close, p.edge = e.Web().Handler(), e.Close, e
		w.serveField(m, host, e)
	}
	listener := host.Listen(webService, anyone)
	w.work.Go(func() { _ = server.Serve(listener) }) // It ends with the host.
	m.process = p
	if w.begun {
		m.disk.Slow(w.sync)
	}
	p.pause(m.paused > 0)
}

// serveField gives an edge its listeners for line protocol and MQTT.
func (w *world) serveField(m *machine, host *memnet.Host, e *edge.Edge) {
	lines, messages := host.Listen(influxService, anyone), host.Listen(mqttService, anyone)
	w.work.Go(func() { influx.Serve(w.ctx, lines, field.TLS(m.creds), e.Inputs()) })
	w.work.Go(func() { mqtt.Serve(w.ctx, messages, field.TLS(m.creds), e.Inputs()) })
}

// halt ends a machine's process. Its peers hear of that unless the power is cut.
func (w *world) halt(m *machine, power bool) {
	p := m.process
	if p == nil {
		return
	}
	p.mu.Lock()
	p.stopped = true
	for _, host := range p.hosts {
		if power {
			host.PowerOff()
		} else {
			host.Close()
		}
	}
	p.mu.Unlock()
	left := m.disk
	m.process, m.disk = nil, left.Crash(w.rng)
	left.Slow(0)
	w.work.Go(func() { _ = p.close() }) // What it does from here on reaches nobody.
}

// pause adds to the count of faults that freeze a machine.
func (m *machine) pause(by int) {
	if m.paused += by; m.process != nil {
		m.process.pause(m.paused > 0)
	}
}

func (p *process) pause(paused bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused = paused
	for _, host := range p.hosts {
		host.Pause(paused)
	}
}

// linkAddrs lists the sockets from which a machine reaches headquarters over a link, by machine there.
func (w *world) linkAddrs(m *machine, link int) (addrs []string) {
	for i := range w.hq * linkPorts {
		addrs = append(addrs, fmt.Sprintf("%s:%d", m.ip, 8000+100*link+i))
	}
	return addrs
}

func (w *world) dialHQ(ctx context.Context, m *machine, p *process, addr string, opts satlink.Options) (satlink.Conn, error) {
	p.mu.Lock()
	if p.stopped {
		p.mu.Unlock()
		return nil, net.ErrClosed
	}
	to := slices.IndexFunc(w.groups[0].machines, func(h *machine) bool { return h.addr() == addr })
	if to < 0 {
		p.mu.Unlock()
		return nil, fmt.Errorf("no route to %s", addr)
	}
	if !opts.Scout {
		m.leader.Store(m)
	}
	p.dials[addr]++
	socket := linkPorts*to + p.dials[addr]%linkPorts
	hosts := make([]*memnet.Host, max(len(w.links), 1))
	for link := range hosts {
		from := w.linkAddrs(m, link)[socket]
		hosts[link] = w.net.Host(from, m.creds.Identity())
		hosts[link].Pause(p.paused)
		p.hosts[from] = hosts[link]
	}
	p.mu.Unlock()
	conn, err := satlink.DialThrough(ctx, func(_ context.Context, path satlink.Path) (net.PacketConn, net.Addr, error) {
		return hosts[w.linkIndex(path.Name)].ListenPacket(), memnet.Addr(path.To), nil
	}, addr, m.creds, opts)
	if err != nil {
		return nil, err
	}
	if w.onLink != nil {
		return w.onLink(conn), nil
	}
	return w.traffic.tap(m.farm, conn, func() {
		m.leader.Store(m)
		m.greeted.Store(&addr)
	}), nil
}

// shapeLink puts a farm's link under the faults that are in force.
func (w *world) shapeLink(g *group) {
	if g.farm == 0 {
		return
	}
	w.shapeOneLink(g, 0, satellite)
	if w.links != nil {
		w.shapeOneLink(g, 1, lowOrbit)
	}
}

func (w *world) shapeOneLink(g *group, link int, usual memnet.Conditions) {
	up, down := usual, usual
	for _, f := range g.link {
		switch f.on(link) {
		case linkFade:
			up.Bits, down.Bits = f.value, f.value
		case linkLoss:
			up.Loss, down.Loss = max(up.Loss, f.value), max(down.Loss, f.value)
		case linkDown:
			up.Loss, down.Loss = 1, 1
		case linkDeaf:
			down.Loss = 1
		case linkMute:
			up.Loss = 1
		}
	}
	var near, far []string
	for _, m := range g.machines {
		near = append(near, w.linkAddrs(m, link)...)
	}
	for _, h := range w.groups[0].machines {
		far = append(far, h.addr())
	}
	w.net.Share(near, far, up)
	w.net.Share(far, near, down)
}

// cut stops one direction, and returns the function that ends this cut of it.
func (w *world) cut(from, to string) (mend func()) {
	key := [2]string{from, to}
	w.cuts[key]++
	w.net.Cut(from, to)
	return func() {
		if w.cuts[key]--; w.cuts[key] == 0 {
			w.net.Mend(from, to)
		}
	}
}
