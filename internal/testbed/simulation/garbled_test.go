package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/garble"
)

// A million seeds from this one on follow the requests between machines with garbled and stale copies.
// Those are lies, so no answer is checked. Each machine must only go on running, and answer its API.
const firstOfGarbled = 95_000_000

// garbler keeps the requests that it has seen, by their kind.
type garbler struct {
	*run
	mu   sync.Mutex
	rng  *rand.Rand
	seen map[string][][]byte
}

// follow returns what is to go after a request, if anything. Rare kinds get as many as common ones.
func (g *garbler) follow(kind string, request []byte) (others [][]byte) {
	const firstFew, eachGets = 5, 6
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.begun || g.rng.IntN(1+len(g.seen[kind])) > firstFew {
		return nil
	}
	g.seen[kind] = append(g.seen[kind], slices.Clone(request))
	for range eachGets {
		if garbled, change := garble.Record(g.rng, request); garbled != nil {
			g.log.of("script").Info("a garbled request", "kind", kind, "change", change)
			others = append(others, garbled)
		}
	}
	return append(others, g.seen[kind][0])
}

func (g *garbler) followCall(c call) (others []call) {
	kinds := []mesh.Kind{c.kind}
	if c.kind == mesh.KeepNotices { // That takes the same request, and is made only after a lost quorum.
		kinds = append(kinds, mesh.Knows)
	}
	for _, kind := range kinds {
		for _, request := range g.follow(callName(kind), c.request) {
			others = append(others, call{kind, c.class, request})
		}
	}
	return others
}

func callName(kind mesh.Kind) string { return fmt.Sprint("call ", kind) }

// garbledLink is the farm's end. A message's kind is the keys that it has.
type garbledLink struct {
	satlink.Conn
	*garbler
	received [][]byte
}

func (l *garbledLink) Send(msg []byte, class satlink.Class, rank int64) error {
	err := l.Conn.Send(msg, class, rank)
	for _, other := range l.follow(fmt.Sprint("up ", garble.Keys(msg)), msg) {
		_ = l.Conn.Send(other, class, rank) // The connection may have ended.
	}
	return err
}

func (l *garbledLink) Receive(ctx context.Context) (msg []byte, err error) {
	if len(l.received) > 0 {
		msg, l.received = l.received[0], l.received[1:]
		return msg, nil
	}
	if msg, err = l.Conn.Receive(ctx); err == nil {
		l.received = l.follow(fmt.Sprint("down ", garble.Keys(msg)), msg)
	}
	return msg, err
}

// playGarbled has the story of a seed of slow faults, with a change of settings, a support bundle, and an edge that fails as a window ends.
func playGarbled(t *testing.T, seed uint64, after func(*garbler)) {
	t.Parallel()
	s := draw(firstOfCourses+seed%1_000_000, must.Get(parseKinds("")))
	s.trip(rawLimit, 1, 1, 70*second)
	s.rules = append(slices.DeleteFunc(s.rules, func(r rule) bool { return r == rawLimit }), rawLimit)
	s.faults = []fault{away(pause, 1+int(seed%3), 99_900, 102_900), away(isolate, leader, 40_000, 55_000)}
	for machine := range s.edges { // The last alert is then shown before it is committed.
		s.add(fault{kind: slowDisk, at: 69 * second, length: 10 * second, farm: 1, machine: machine + 1, value: 0.5})
	}
	synctest.Test(t, func(t *testing.T) {
		r, finish := newRun(t, s)
		defer finish()
		g := &garbler{run: r, rng: rand.New(rand.NewPCG(seed, 2)), seen: map[string][][]byte{}}
		if seed%2 == 0 {
			r.onCall = g.followCall
		} else {
			r.onLink = func(c satlink.Conn) satlink.Conn { return &garbledLink{Conn: c, garbler: g} }
		}
		r.build()
		r.configure()
		r.at(second, func() {
			text := "link_mbps = 3.9"
			_, _ = r.groups[0].api.SetFarmSettings(r.ctx, 1, api.SettingsRequest{Text: &text}) // A lie may have it refused, and so the bundle.
			r.work.Go(func() {
				if bundle, err := r.groups[0].api.Bundle(r.ctx, 1, ""); err == nil {
					bundle.Close()
				}
			})
		})
		r.perform()
		r.sleepUntil(3 * sample.Minute)
		for _, group := range r.groups {
			for _, m := range group.machines {
				if _, err := m.api.Fleet(r.ctx); err != nil {
					r.Errorf("%s no longer answers: %v", m.name, err)
				}
			}
		}
		if after != nil {
			after(g)
		}
	})
}

func TestGarbledRequestsStopNoMachine(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(firstOfGarbled+seed), func(t *testing.T) {
			playGarbled(t, firstOfGarbled+seed, func(g *garbler) {
				g.mu.Lock()
				defer g.mu.Unlock()
				// Settings and bundles cross the link. Notices and bundles go between edges.
				kinds := [][]string{{callName(mesh.KeepNotices), callName(mesh.Bundle)}, {"down [180]", "down [6]"}}
				for _, kind := range kinds[seed%2] {
					if g.seen[kind] == nil {
						g.Errorf("the story had no %s", kind)
					}
				}
			})
		})
	}
}
