package hq_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// rig is headquarters' machines, on a network in memory.
type rig struct {
	testing.TB
	world    *memnet.World
	peers    map[string]string
	machines []*machine
	cat      *catalog.Catalog
	api      net.Listener // For the first machine.
	hooks    http.RoundTripper
	realDisk bool
}

type machine struct {
	*hq.HQ
	name string
	disk *memdisk.Disk
	host *memnet.Host
	door *door
}

// inBubble runs a test in virtual time, with a fleet of farms of three turbines.
func inBubble(t *testing.T, machines, farms int, test func(*rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{TB: t}
		r.start(machines, catalog.Reference(farms, 3))
		test(r)
	})
}

func (r *rig) start(machines int, cat *catalog.Catalog) {
	r.world, r.peers = memnet.New(1), map[string]string{}
	for i := range machines {
		m := &machine{name: fmt.Sprint("hq", i), disk: memdisk.New()}
		r.machines, r.peers[m.name] = append(r.machines, m), m.name+":1"
	}
	for _, m := range r.machines {
		r.boot(m)
	}
	r.Cleanup(func() {
		for _, m := range r.live() {
			r.check(m.Close())
			m.host.Close()
		}
	})
	r.settle()
	cat.Version, r.cat = 2, cat
	r.edit(model.Edit{Catalog: cat})
}

// withAPI starts one machine in real time, and returns an admin's client of it.
// Such a test must not be parallel: under the race detector, those in virtual time would keep it from its one thread.
func withAPI(t testing.TB) (*rig, *client.API) {
	r := &rig{TB: t, realDisk: true}
	var err error
	r.api, err = net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	r.start(1, catalog.Reference(2, 3))
	return r, webtest.Client(t, webtest.Token, "http://"+r.api.Addr().String())
}

func (r *rig) RoundTrip(req *http.Request) (*http.Response, error) { return r.hooks.RoundTrip(req) }

func (r *rig) boot(m *machine) {
	m.host = r.world.Host(r.peers[m.name], trust.Identity{Role: trust.HQ, Name: m.name})
	m.door = &door{conns: make(chan *pipe), closed: make(chan struct{})}
	o := hq.Options{
		Settings: settings.HQ{Node: settings.Node{Name: m.name, Data: "/data", Peers: r.peers, Site: "https://hq.example/"}},
		FS:       m.disk, Net: m.host, Listener: m.door, Hooks: r,
	}
	if r.realDisk {
		o.FS, o.Settings.Data = vfs.Default, r.TempDir()
	}
	if r.api != nil && m == r.machines[0] {
		o.WebListener = r.api
		r.check(access.WriteSetup(o.Settings.Data, webtest.Token))
	}
	if os.Getenv("LOG") != "" {
		o.Log = slog.Default().With("hq", m.name)
	}
	var err error
	m.HQ, err = hq.Start(o)
	r.check(err)
}

// powerOff loses all that a machine had not synced.
func (r *rig) powerOff(machines ...*machine) {
	for _, m := range machines {
		m.host.PowerOff()
		_ = m.door.Close()
		m.disk = m.disk.Crash(nil)
	}
	for _, m := range machines {
		_ = m.Close()
		m.HQ = nil
	}
}

func (r *rig) live() []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.HQ == nil })
}

// any is a live machine.
func (r *rig) any() *machine { return r.live()[0] }

func (r *rig) settle() {
	r.Helper()
	r.await("every machine to be ready", time.Minute, func() bool {
		return !slices.ContainsFunc(r.live(), func(m *machine) bool { return m.Ready() != nil })
	})
}

// roles returns the leader, and another machine if there is one.
func (r *rig) roles() (leader, other *machine) {
	fleet, err := r.any().Fleet(r.Context())
	r.check(err)
	for _, m := range r.live() {
		if slices.ContainsFunc(fleet.HQ, func(h records.EdgeHealth) bool { return h.Leader && h.Name == m.name }) {
			leader = m
		} else {
			other = m
		}
	}
	return leader, other
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) await(what string, limit time.Duration, done func() bool) {
	r.Helper()
	for start := time.Now(); !done(); time.Sleep(max(time.Millisecond, time.Since(start)/500)) {
		if time.Since(start) > limit {
			r.Fatalf("waited %v for %s", limit, what)
		}
	}
}

func (r *rig) edit(e model.Edit) {
	r.Helper()
	e.Base = r.any().Config().Version
	r.check(r.any().Edit(r.Context(), e))
	r.await("the edit to spread", time.Minute, func() bool {
		return !slices.ContainsFunc(r.live(), func(m *machine) bool { return m.Config().Version <= e.Base })
	})
}

func (r *rig) rule(text string) *records.Rule {
	r.Helper()
	rule := snapshottest.Rule(r, r.cat, r.any().LastRuleID()+1, text)
	r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: model.RuleAdded, By: "ada", At: sample.Now()}}})
	return rule
}

// alert makes an alert of a turbine, on the first sensor that the rule reads unless it merges them.
func (r *rig) alert(rule *records.Rule, farm, turbine int, at sample.Time) *assemble.Scope {
	a := &records.Alert{
		Farm: farm, Rule: rule.ID, Version: rule.Version, Key: plan.Key{Turbine: turbine},
		Severity: plan.Alert, Time: at, Raised: at, Snapshot: fmt.Sprintf("s%d-%d", farm, at/(10*sample.Second)),
	}
	if !slices.ContainsFunc(rule.Plan.Steps, func(s plan.Step) bool { return s.Group != "" }) {
		a.Key.Kind, a.Key.Sensor = rule.Plan.Read[0].Kind, 1
	}
	return assemble.NewScope(a, rule, r.cat)
}

// pieces is all of one farm's raw data for a scope, in a span.
func (r *rig) pieces(scope *assemble.Scope, farm int, span sample.Span) []records.Piece {
	var out []records.Piece
	for _, g := range scope.Groups() {
		if g.Farm == farm {
			out = append(out, snapshottest.Whole(r.cat, g.Place, g.Span.Clip(span)))
		}
	}
	return out
}

func (r *rig) picture(m *machine, scope *assemble.Scope, revision int) *assemble.Picture {
	r.Helper()
	p, err := m.Picture(r.Context(), scope.Alert.ID(), revision)
	r.check(err)
	return p
}

// served counts a picture's samples, and fails if a raw one is not what was sent or any is listed as missing.
func (r *rig) served(p *assemble.Picture) int {
	r.Helper()
	total, reader := 0, p.Reader()
	for _, s := range p.Streams() {
		points, err := reader.Points(nil, s.StreamID)
		r.check(err)
		missing := slices.DeleteFunc(slices.Clone(p.Missing), func(m assemble.Missing) bool { return !m.Covers(s.StreamID) })
		for _, point := range points {
			if s.Step == 0 && point.Value != snapshottest.Value(s.Place(), s.Key.Sensor-1, point.Seq) ||
				slices.ContainsFunc(missing, func(m assemble.Missing) bool { return m.Span.Has(point.Time) }) {
				r.Fatalf("stream %+v serves %+v, with %+v missing", s, point, missing)
			}
		}
		total += len(points)
	}
	return total
}

// door is a transport.Listener for pipes.
type door struct {
	conns  chan *pipe
	closed chan struct{}
	once   sync.Once
}

func (d *door) Accept(ctx context.Context) (satlink.Conn, error) {
	select {
	case p := <-d.conns:
		return p, nil
	case <-d.closed:
		return nil, satlink.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *door) Addr() net.Addr { return memnet.Addr("10.0.0.1:1") }

func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return nil
}

// pipe is headquarters' end of a link with no delay.
type pipe struct {
	farm   *farm
	door   *door
	up     chan []byte
	closed chan struct{}
	once   sync.Once
	// Each message of the class Tail takes tailTakes, and those so far keep the link busy until busyUntil.
	tailTakes, busyUntil atomic.Int64
}

func (p *pipe) Send(msg []byte, class satlink.Class, _ int64) error {
	if p.isClosed() {
		return satlink.ErrClosed
	}
	var down records.Down
	if err := records.Unmarshal(msg, &down); err != nil {
		return err
	}
	if takes := p.tailTakes.Load(); takes > 0 && class == satlink.Tail {
		now := int64(sample.Now())
		p.busyUntil.Store(max(now, p.busyUntil.Load()) + takes)
		time.AfterFunc(time.Duration(p.busyUntil.Load()-now), func() { p.farm.hear(&down) })
		return nil
	}
	p.farm.hear(&down)
	return nil
}

func (p *pipe) Receive(ctx context.Context) ([]byte, error) {
	select {
	case msg := <-p.up:
		return msg, nil
	case <-p.closed:
		return nil, satlink.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *pipe) Queued(satlink.Class, int64) int {
	return int(max(0, p.busyUntil.Load()-int64(sample.Now())))
}

func (p *pipe) Promote([]byte, satlink.Class, int64) {}

func (p *pipe) Waits([]byte) bool { return false }

func (p *pipe) HoldBulk(time.Duration)     {}
func (p *pipe) Rate() float64              { return 4e6 }
func (p *pipe) Paths() []satlink.PathState { return nil }
func (p *pipe) Expect(float64)             {}
func (p *pipe) Silence() time.Duration     { return 0 }
func (p *pipe) Vouched() time.Time         { return time.Now() }
func (p *pipe) Peer() trust.Identity       { return p.farm.identity }

func (p *pipe) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

func (p *pipe) isClosed() bool {
	select {
	case <-p.closed:
		return true
	case <-p.door.closed:
		return true
	default:
		return false
	}
}

// farm is a farm that does only what its test tells it to.
type farm struct {
	r           *rig
	identity    trust.Identity
	pipe        *pipe
	sent        uint64
	revises     bool                  // It sends late samples, which can add a revision to a complete record.
	marksItself bool                  // Its test gives pieces their marks, or none.
	tally       atomic.Pointer[tally] // If set, it takes all that the farm hears.

	mu       sync.Mutex
	saved    map[uint64]bool
	verdicts map[records.AlertID]records.Verdict
	heardAt  time.Time // Of the last verdict.
	heard    []*records.Down
}

func (r *rig) farm(id int) *farm {
	return &farm{
		r: r, identity: trust.Identity{Role: trust.Edge, Farm: id, Name: "e1"},
		saved: map[uint64]bool{}, verdicts: map[records.AlertID]records.Verdict{},
	}
}

func (f *farm) hear(down *records.Down) {
	if t := f.tally.Load(); t != nil {
		t.hear(down)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range down.Saved {
		f.saved[n] = true
	}
	for _, v := range down.Verdicts {
		ids := v.Alerts
		v.Alerts, f.heardAt = nil, time.Now()
		for _, id := range ids {
			if old := f.verdicts[id]; old.Revision == v.Revision && (old.State != v.State || old.Saved != v.Saved) ||
				old.State == records.Complete && v.Revision > old.Revision && !f.revises {
				f.r.Errorf("alert %s was %+v, and now is %+v", id, old, v)
			} else if v.Revision > old.Revision {
				f.verdicts[id] = v
			}
		}
	}
	if down.Saved == nil && down.Verdicts == nil {
		f.heard = append(f.heard, down)
	}
}

func (f *farm) dial(m *machine) {
	f.pipe = &pipe{farm: f, door: m.door, up: make(chan []byte, 1<<12), closed: make(chan struct{})}
	m.door.conns <- f.pipe
}

func (f *farm) connect(m *machine, hello records.Hello) *records.Welcome {
	f.r.Helper()
	f.forget()
	f.dial(m)
	f.post(records.Up{Hello: &hello})
	return f.awaitDown("a welcome", func(d *records.Down) bool { return d.Welcome != nil }).Welcome
}

func (f *farm) post(up records.Up) uint64 {
	f.sent++
	up.N = f.sent
	if up.Hello != nil {
		up.Hello.Release = cmp.Or(up.Hello.Release, records.Release)
	}
	if up.Marks == nil && !f.marksItself {
		up.Marks = marksOf(up.Pieces, 0)
	}
	f.pipe.up <- records.Pack(up)
	return up.N
}

func marksOf(pieces []records.Piece, edition uint64) (marks []records.Mark) {
	for _, p := range pieces {
		marks = append(marks, snapshottest.Marked(p, edition).Mark)
	}
	return marks
}

func (f *farm) isSaved(n uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved[n]
}

// send waits for the acknowledgement.
func (f *farm) send(up records.Up) {
	f.r.Helper()
	n := f.post(up)
	f.r.await("an acknowledgement", time.Minute, func() bool { return f.isSaved(n) })
}

func (f *farm) raise(scopes ...*assemble.Scope) {
	f.r.Helper()
	var up records.Up
	for _, scope := range scopes {
		up.Alerts = append(up.Alerts, *scope.Alert)
	}
	f.send(up)
}

func (f *farm) seal(scope *assemble.Scope, through sample.Time) {
	f.r.Helper()
	scope.Alert.Seals = snapshottest.Seals(scope, snapshottest.Always, through)
	scope.Alert.Rev++
	f.raise(scope)
}

// wait lets time pass, with a status every two seconds.
func (f *farm) wait(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(min(2*time.Second, time.Until(end))) {
		f.pipe.up <- records.Pack(records.Up{Status: &records.Status{At: sample.Now(), Config: 1 << 20}})
	}
}

func (f *farm) verdict(scope *assemble.Scope) records.Verdict {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.verdicts[scope.Alert.ID()]
}

func (f *farm) awaitVerdict(scope *assemble.Scope, state records.State, revision int, limit time.Duration) records.Verdict {
	f.r.Helper()
	f.r.await(fmt.Sprint("revision ", revision), limit, func() bool { return f.verdict(scope).Revision >= revision })
	v := f.verdict(scope)
	if v.State != state || v.Revision != revision {
		f.r.Fatalf("the verdict is %+v, want revision %d, %s; missing %+v", v, revision, state, f.r.picture(f.r.any(), scope, 0).Missing)
	}
	return v
}

func (f *farm) noVerdict(scope *assemble.Scope) {
	f.r.Helper()
	if a, err := f.r.any().Alert(f.r.Context(), scope.Alert.ID()); err != nil || a.Revision != 0 || f.verdict(scope).Revision != 0 {
		f.r.Fatalf("the alert is %+v (%v), and should have no record yet", a, err)
	}
}

func (f *farm) forget() []*records.Down {
	f.mu.Lock()
	defer f.mu.Unlock()
	heard := f.heard
	f.heard = nil
	return heard
}

// awaitDown takes the first message that matches.
func (f *farm) awaitDown(what string, match func(*records.Down) bool) (found *records.Down) {
	f.r.Helper()
	f.r.await(what, 30*time.Second, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		if i := slices.IndexFunc(f.heard, match); i >= 0 {
			found = f.heard[i]
			f.heard = slices.Delete(f.heard, i, i+1)
		}
		return found != nil
	})
	return found
}
