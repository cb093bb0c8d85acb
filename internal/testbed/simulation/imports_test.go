package simulation

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

var importSeeds = flag.Uint64("imports", 4, "how many seeds to play with imports among their faults")

// reimport has an admin change the catalogue at some time.
func (r *run) reimport(at sample.Time, change func(*catalog.Catalog)) {
	r.at(at, func() {
		r.insist(func() error {
			hq := r.groups[0].api
			cat, err := hq.Catalog(r.ctx)
			if err != nil {
				return err
			}
			change(cat)
			_, err = hq.SetCatalog(r.ctx, cat)
			return err
		})
	})
}

func TestImportWhileAnotherFarmsShareWaits(t *testing.T) {
	s := small(otherFarms)
	s.farms, s.turbines = 2, 2
	s.trip(otherFarms, 1, 1, 10*second)
	s.add(fault{kind: linkDown, at: second, length: 70 * second, farm: 2})
	play(t, s, func(r *run) {
		r.reimport(50*second, func(cat *catalog.Catalog) { cat.Farms[1].Turbines = []catalog.Turbine{{ID: 1, Feeder: 1}} })
		r.at(95*second, func() {
			if a := r.list(r.groups[0])[0]; a.State != "complete" {
				r.Errorf("the alert is %s: %+v", a.State, r.picture(a).Missing)
			}
		})
		r.reimport(96*second, func(cat *catalog.Catalog) { cat.Farms = r.whole.Farms }) // Its gateway has been waiting.
	}, allComplete)
}

// These imports end every task but those of totals, and change no value. So the audit of one catalogue must hold across them.
func TestImportsChangeNoAlertOrRecord(t *testing.T) {
	allowed, err := parseKinds("")
	if err != nil {
		t.Fatal(err)
	}
	for n := range *importSeeds {
		seed := firstOfKinds + 700_000 + n
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			s, rng := draw(seed, allowed), rand.New(rand.NewPCG(seed, 7))
			times := []sample.Time{sample.Time(rng.Int64N(int64(busy)))}
			for range min(3, len(s.events)) {
				near := s.events[rng.IntN(len(s.events))].At
				times = append(times, max(milli, near+sample.Time(rng.Int64N(int64(4*second)))-second))
			}
			play(t, s, func(r *run) {
				for _, at := range slices.Sorted(slices.Values(times)) {
					r.reimport(at, widenRanges)
				}
			}, nil)
		})
	}
}

func widenRanges(cat *catalog.Catalog) {
	for i := range cat.Kinds {
		if kind := &cat.Kinds[i]; kind.Name != "power" && kind.Class == catalog.Analog {
			kind.Max++
		}
	}
}
