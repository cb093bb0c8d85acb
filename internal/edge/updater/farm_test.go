package updater

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// This file is a farm in virtual time: real updaters and stores, on disks in memory. Its ledger, link and headquarters are stand-ins.

var (
	key, _, _ = signed.NewKey()
	installed = program.Installed{Release: "0.6.0", Formats: 6}
	// good has 13 parts. It is made outside virtual time.
	good = pack("0.7.0", program.Processor, key, 12*signed.PartSize+5)
)

func pack(release, processor string, key ed25519.PrivateKey, size int) signed.Package {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	p := must.Get(signed.Pack(signed.Manifest{Release: release, Processor: processor, Formats: 7}, content))
	if key != nil {
		p.Sign(key)
	}
	return p
}

type farm struct {
	*testing.T
	ctx  context.Context
	work sync.WaitGroup

	mu       sync.Mutex
	edges    map[string]*edge
	turn     string
	isCutOff bool
	line     *line
	order    records.UpgradeOrder
	body     []byte
	crossed  int // Parts.
	report   []records.EdgeProgram
	tried    []string // The edges that have started on trial.
	// isBroken says on which edges release 0.7.0 is never well.
	isBroken func(edge string) bool
	// isStuck says that the tasks of release 0.7.0 stay where they were at its start.
	isStuck bool
	// standsStill says that its edge has noticed so.
	standsStill bool
	// isDeaf says that release 0.7.0 can't hold the farm's connection.
	isDeaf bool
	// garbles, if set, draws a garbled copy to go before each request and each message from headquarters.
	garbles *rand.Rand
}

type edge struct {
	*farm
	name string
	keys []string
	disk *memdisk.Disk
	// These are of its process. updater is nil while it is down.
	updater *Updater
	end     context.CancelFunc
	cut     *rand.Rand // Set if the power has gone.
}

func newFarm(t *testing.T, names ...string) *farm {
	ctx, cancel := context.WithCancel(t.Context())
	f := &farm{T: t, ctx: ctx, edges: map[string]*edge{}, isBroken: func(string) bool { return false }}
	t.Cleanup(func() { cancel(); f.work.Wait() })
	for _, name := range names {
		f.add(name, signed.PublicKey(key))
	}
	f.work.Go(f.connect)
	return f
}

func (f *farm) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *farm) add(name string, keys ...string) {
	e := &edge{farm: f, name: name, keys: keys, disk: memdisk.New()}
	f.locked(func() { f.edges[name] = e })
	f.work.Go(e.run)
}

// run is the launcher. Whatever it chooses must be whole on the disk.
func (e *edge) run() {
	for chans.Sleep(e.ctx, 2*time.Second) {
		store, err := program.Begin(e.disk, "data", installed)
		if err != nil {
			e.Errorf("%s can't choose a program: %v", e.name, err)
		}
		p, isOnTrial := store.Running()
		if m, err := p.Head.Read(); err == nil {
			file, err := e.disk.Open("data/programs/" + m.ProgramSum)
			if err == nil {
				err = errors.Join(m.CheckProgram(file), file.Close())
			}
			if err != nil {
				e.Errorf("%s has chosen a program that it lacks: %v", e.name, err)
			}
		}
		life, end := context.WithCancel(e.ctx)
		u := New(Options{Self: e.name, Keys: e.keys, Store: store, Edge: e, Log: slog.New(slog.DiscardHandler)})
		e.locked(func() {
			if e.updater, e.end = u, end; isOnTrial {
				e.tried = append(e.tried, e.name)
			}
		})
		u.Run(life)
		e.locked(func() {
			if e.updater = nil; e.cut != nil {
				e.disk, e.cut = e.disk.Crash(e.cut), nil
			}
		})
	}
}

// cutPower has the sync that is under way, and every later one, come to nothing.
func (f *farm) cutPower(name string, rng *rand.Rand) {
	f.locked(func() {
		if e := f.edges[name]; e.updater != nil {
			e.disk.Break(true)
			e.updater, e.cut = nil, rand.New(rand.NewPCG(rng.Uint64(), 0))
			e.end()
		}
	})
}

func (f *farm) leader() string {
	for _, name := range slices.Sorted(maps.Keys(f.edges)) {
		if f.edges[name].updater != nil {
			return name
		}
	}
	return ""
}

func (e *edge) Leader() (name string) {
	e.locked(func() { name = e.leader() })
	return name
}

func (e *edge) Members() (names []string) {
	e.locked(func() { names = slices.Sorted(maps.Keys(e.edges)) })
	return names
}

func (e *edge) Call(ctx context.Context, to string, r Request) (Reply, error) {
	var u *Updater
	e.locked(func() {
		if other := e.edges[to]; other != nil {
			u = other.updater
		}
	})
	if u == nil || ctx.Err() != nil {
		return Reply{}, errors.New("out of reach")
	}
	var sent Request
	if err := records.Unmarshal(records.Marshal(r), &sent); err != nil {
		return Reply{}, err
	}
	if odd, ok := garbled(e.farm, r); ok {
		_, _ = u.Answer(ctx, odd)
	}
	return u.Answer(ctx, sent)
}

func (e *edge) TakeTurn(context.Context) (has bool) {
	e.locked(func() {
		if e.turn == "" {
			e.turn = e.name
		}
		has = e.turn == e.name
	})
	return has
}

func (e *edge) EndTurn(context.Context) {
	e.locked(func() {
		if e.turn == e.name {
			e.turn = ""
		}
	})
}

func (e *edge) Restart(context.Context, string) {
	e.locked(func() {
		if e.turn != e.name {
			e.Errorf("%s restarts in the turn of %q", e.name, e.turn)
		}
		e.updater = nil
		e.end()
	})
}

func (e *edge) Unwatched(context.Context) (unwatched, all int) { return 0, 100 }

func (e *edge) HasJudged(t sample.Time) (has bool) {
	e.locked(func() { has = !e.isStuck && t <= sample.Now()-2*sample.Second })
	return has
}

func (e *edge) StandsStill() (does bool) {
	e.locked(func() { does = e.standsStill })
	return does
}

func (e *edge) Trouble() (err error) {
	e.locked(func() {
		if e.isBroken(e.name) {
			err = errors.New("its rules are not being judged")
		}
	})
	return err
}

func (e *edge) AwaitHQ(ctx context.Context) error {
	for isCutOff := true; chans.Sleep(ctx, time.Second); {
		if e.locked(func() { isCutOff = e.isCutOff }); !isCutOff {
			return nil
		}
	}
	return ctx.Err()
}

// line is one connection. It carries a part every half second.
type line struct {
	*farm
	from  *Updater
	wants []records.PackagePart
}

func (l *line) Waits([]byte) bool { return false }

func (l *line) Send(message []byte, _ satlink.Class, _ int64) error {
	var up records.Up
	err := records.Unmarshal(message, &up)
	l.locked(func() {
		if l.wants = append(l.wants, up.Upgrade.Wants...); up.Upgrade.Report != nil && l.line == l {
			l.report = up.Upgrade.Report.Edges
		}
	})
	return err
}

// connect keeps the leader connected, and answers as headquarters.
func (f *farm) connect() {
	hear, detach := func(*records.UpgradeDown) {}, func() {}
	for count := 1; chans.Sleep(f.ctx, 500*time.Millisecond); count++ {
		f.mu.Lock()
		var leader *Updater
		if name := f.leader(); name != "" && !f.isCutOff {
			if leader = f.edges[name].updater; f.isDeaf && leader.report().Release == "0.7.0" {
				leader = nil
			}
		}
		if f.line != nil && f.line.from != leader {
			detach()
			f.line = nil
		}
		if f.line == nil && leader != nil {
			f.line = &line{farm: f, from: leader}
			hear, detach = leader.Attach(f.line)
		}
		var down *records.UpgradeDown
		if l := f.line; l != nil {
			down = &records.UpgradeDown{Order: new(f.order), Count: count}
			if len(l.wants) > 0 {
				down.Part, l.wants, f.crossed = &l.wants[0], l.wants[1:], f.crossed+1
				rest := f.body[down.Part.Number*signed.PartSize:]
				down.Part.Data = slices.Clone(rest[:min(len(rest), signed.PartSize)])
			}
		}
		if f.mu.Unlock(); down != nil {
			if odd, ok := garbled(f, *down); ok {
				hear(&odd)
			}
			hear(down)
		}
	}
}

func (f *farm) start(p signed.Package) {
	f.locked(func() {
		f.body = p.Body
		f.order = records.UpgradeOrder{ID: sample.Now(), Goal: records.RunRelease, Release: must.Get(p.Read()).Release, Heads: []signed.Head{p.Head}, Trial: 20 * sample.Second}
	})
}

func (f *farm) aim(goal records.UpgradeGoal) { f.locked(func() { f.order.Goal = goal }) }

// await waits until something is so, which it is asked with the lock held.
func (f *farm) await(what string, isSo func() bool) {
	f.Helper()
	for began, so := time.Now(), false; ; time.Sleep(100 * time.Millisecond) {
		f.locked(func() {
			if so = isSo(); !so && time.Since(began) > 2*time.Hour {
				f.Fatalf("never %s: %+v", what, f.report)
			}
		})
		if so {
			return
		}
	}
}

// awaitAll waits until headquarters has heard something of every edge.
func (f *farm) awaitAll(what string, is func(records.EdgeProgram) bool) {
	f.Helper()
	f.await("all "+what, func() bool {
		return len(f.report) == len(f.edges) && !slices.ContainsFunc(f.report, func(e records.EdgeProgram) bool { return !is(e) })
	})
}

func (f *farm) awaitRelease(release string) {
	f.Helper()
	f.awaitAll("ran "+release, func(e records.EdgeProgram) bool { return e.Runs(release) })
}
