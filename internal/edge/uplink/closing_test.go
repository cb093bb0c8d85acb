package uplink

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	milli         = sample.Millisecond
	stormTurbines = 30
)

// stormOf has an alert on each turbine in turn, which saves the whole farm.
func stormOf(id string, at, spread sample.Time) *cut.Cut {
	c := &cut.Cut{ID: id, Rev: 1}
	var all []int
	for turbine := range stormTurbines {
		all = append(all, 1+turbine)
	}
	for i, turbine := range all {
		window := plan.Window(t0 + at + spread*sample.Time(i)/(stormTurbines-1))
		c.Wants = cut.AddWant(c.Wants, cut.Want{Part: plan.Part{Turbines: []int{turbine}, Kinds: []sample.KindID{0}, Span: window}, Weight: cut.Heavy, Rule: 1, Cause: true})
		c.Wants = cut.AddWant(c.Wants, cut.Want{Part: plan.Part{Turbines: all, Kinds: []sample.KindID{0}, Span: window}, Weight: cut.Heavy, Rule: 1})
	}
	return c
}

// closeStorms plays gateways whose batches end at different moments. It returns how long after each time all of that had been pulled, and the pieces of a group.
func closeStorms(batch sample.Time, queued int, cuts ...*cut.Cut) (waited func(sample.Time) sample.Time, pieces int) {
	s, now := newScheduler(nil, func(sample.Group) float64 { return 100 }), t0+25*second
	s.setCuts(now, cuts, func(p *plan.Part) (groups []sample.Group) {
		for _, turbine := range p.Turbines {
			groups = append(groups, sample.Group{Turbine: turbine})
		}
		return groups
	})
	type taken struct {
		at   sample.Time
		span sample.Span
	}
	var sent []taken
	var waiting []*pull
	for ; now < t0+50*second; now += milli {
		s.setLink(now, 4e6)
		pulls, _ := s.next(now, 1<<20, func(satlink.Class, int64) int { return queued })
		waiting = slices.DeleteFunc(append(waiting, pulls...), func(p *pull) bool {
			frontier := now - (now+sample.Time(p.group.Turbine)*batch/stormTurbines)%batch
			if frontier < p.least {
				return false
			}
			piece := records.Piece{Group: p.group, Span: sample.Span{From: p.span.From, To: min(frontier, p.span.To)}}
			s.measure(p, &piece, now)
			s.pulled(p, &piece, 0, now)
			s.saved(&piece, 0)
			sent = append(sent, taken{now, piece.Span})
			return true
		})
	}
	return func(end sample.Time) (longest sample.Time) {
		groups := 0
		for _, p := range sent {
			if p.span.Has(end) {
				longest, groups = max(longest, p.at-end), groups+1
			}
		}
		if groups != stormTurbines {
			return sample.Forever
		}
		return longest
	}, len(sent) / stormTurbines
}

func TestAStormsPictureWaitsForNoLaterWindow(t *testing.T) {
	for _, batch := range []sample.Time{10 * milli, 70 * milli, 100 * milli, 250 * milli, second} {
		for _, spread := range []sample.Time{0, 300 * milli, 900 * milli} {
			t.Run(fmt.Sprint(batch/milli, spread/milli), func(t *testing.T) {
				const later = 13 * second
				waited, pieces := closeStorms(batch, 0, stormOf("a", 0, spread), stormOf("b", later, spread))
				for after := sample.Time(0); after <= spread; after += 10 * milli {
					for _, at := range []sample.Time{0, later} {
						if took := waited(t0 + plan.After + at + after); took > max(batch, leastStride)+5*milli {
							t.Fatalf("the window that ends %d ms after the first has waited %d ms", after/milli, took/milli)
						}
					}
				}
				if most := 2 * (8 + int((closingLead+spread)/max(batch, leastStride))); pieces > most {
					t.Errorf("a group has %d pieces, want %d at most", pieces, most)
				}
			})
		}
	}
}

func TestAStormClosesInOnePieceBehindAQueue(t *testing.T) {
	_, free := closeStorms(100*milli, 0, stormOf("a", 0, 300*milli))
	waited, behind := closeStorms(100*milli, 400_000, stormOf("a", 0, 300*milli))
	if free-behind < 5 || waited(t0+plan.After+300*milli) > 105*milli {
		t.Errorf("a group has %d pieces on a free link, and %d behind a queue", free, behind)
	}
}
