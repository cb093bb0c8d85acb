package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Stories of farms with two links. The faults of the whole link strike both. Those of one excuse nothing.

// A million seeds from this one on draw such farms.
const firstOfTwoLinks = 24_000_000

// The value of these faults is the index of their link.
const (
	oneLinkDown faultKind = "one link down"
	oneLinkDeaf faultKind = "nothing from headquarters on one link"
	oneLinkMute faultKind = "nothing to headquarters on one link"
)

var lowOrbit = memnet.Conditions{Delay: 20 * time.Millisecond, Jitter: 15 * time.Millisecond, Loss: 0.01, Bits: 15e6, Queue: 130 * time.Millisecond}

// twoLinks returns their settings, in the order of their conditions in shapeLink.
func twoLinks(metered string) []settings.Link {
	return []settings.Link{{Name: "far", Metered: metered == "far"}, {Name: "near", Metered: metered == "near"}}
}

// linkIndex is 0 for the nameless link of a farm that has only one.
func (s *script) linkIndex(name string) int {
	return max(slices.IndexFunc(s.links, func(l settings.Link) bool { return l.Name == name }), 0)
}

// on returns what a fault is to the link with some index.
func (f fault) on(link int) faultKind {
	whole, ok := map[faultKind]faultKind{oneLinkDown: linkDown, oneLinkDeaf: linkDeaf, oneLinkMute: linkMute}[f.kind]
	if ok && int(f.value) == link {
		return whole
	}
	return f.kind
}

// awaitConfig waits until every edge has the catalogue. Over a short link, a farm is ready before that is imported.
func (r *run) awaitConfig(ctx context.Context) {
	for _, g := range r.groups[1:] {
		for _, m := range g.machines {
			for {
				has, err := m.api.Catalog(ctx)
				if r.check(err); len(has.Farms) > 0 {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
	}
}

// twoLinksStory is any story, in which the links also fail by turns.
func (d *drawer) twoLinksStory(allowed []kind) {
	d.story(allowed)
	d.links = twoLinks(pick(d, "", "", "far", "near"))
	for farm := 1; farm <= d.farms; farm++ {
		for at := d.between(0, 20*second); at < 90*second; at += d.between(3*second, 15*second) {
			f := fault{kind: pick(d, oneLinkDown, oneLinkDown, oneLinkDeaf, oneLinkMute), at: at, farm: farm, value: pick(d, 0.0, 1)}
			f.length = d.between(100*milli, pick(d, 2*second, 30*second))
			d.add(f)
			at += f.length
		}
	}
}

func TestEitherOfTwoLinksIsEnough(t *testing.T) {
	for lost, metered := range []string{"near", ""} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			s := everyRule(10 * second)
			s.links = twoLinks(metered)
			s.add(fault{kind: oneLinkMute, at: 9 * second, length: 10 * second, farm: 1, value: float64(1 - lost)},
				fault{kind: oneLinkDown, at: 25 * second, length: never, farm: 1, value: float64(lost)},
				fault{kind: kill, at: 39 * second, length: 2 * second, farm: 1, machine: leader})
			play(t, s, nil, func(r *run) {
				allComplete(r)
				fleet, err := r.groups[0].api.Fleet(r.ctx)
				r.check(err)
				if links := fleet.Farms[0].Links; len(links) != 2 || links[lost].Up || !links[1-lost].Up {
					r.Errorf("headquarters shows the links as %+v", links)
				}
			})
		})
	}
}
