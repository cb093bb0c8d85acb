package field_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// reimport puts a changed catalogue in force from now on.
func (s *site) reimport(change func(*catalog.Catalog)) {
	old := s.farm.Catalog()
	next := catalog.Reference(1, 3)
	next.Version, next.Kinds = old.Version+1, slices.Clone(old.Kinds)
	change(next)
	former := []catalog.Former{{Catalog: old, Through: sample.Now()}}
	for _, edge := range s.edges {
		edge.Former = func() []catalog.Former { return former }
	}
	s.farm.SetCatalog(next)
}

// giveNewID imports a change of a kind that gives it a new id, and returns that.
func (s *site) giveNewID(kind sample.KindID, change func(*catalog.Kind)) (id sample.KindID) {
	s.reimport(func(cat *catalog.Catalog) {
		id = sample.KindID(len(cat.Kinds))
		k := cat.Kinds[kind]
		k.ID = id
		change(&k)
		cat.Kinds = append(cat.Kinds, k)
		cat.Models[0].Kinds = append(slices.DeleteFunc(slices.Clone(cat.Models[0].Kinds), func(k sample.KindID) bool { return k == kind }), id)
	})
	return id
}

func (s *site) backlog(kind sample.KindID) (readings []reading) {
	for t := s.start + 100*ms; t <= sample.Now(); t += 100 * ms {
		readings = append(readings, at(kind, t, 60))
	}
	return readings
}

func TestABacklogAcrossAnImportIsKeptUnderTheIDsOfItsTimes(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(*catalog.Kind)
		before, after int
	}{
		"another component": {func(k *catalog.Kind) { k.Component = "lubrication" }, 100 + 310, 500},
		"another unit":      {func(k *catalog.Kind) { k.Unit = "°F" }, 100, 400},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				time.Sleep(10 * time.Second)
				id := s.giveNewID(oil, c.change)
				time.Sleep(40 * time.Second)
				s.keep(s.backlog(oil)...)
				if before, after := len(s.samples(oil)), len(s.samples(id)); before != c.before || after != c.after {
					s.Errorf("the old id has %d samples and the new one %d, want %d and %d", before, after, c.before, c.after)
				}
			})
		})
	}
}

func TestWhatAnImportTookOutIsKeptUntilThenAndRefusedAfterwards(t *testing.T) {
	for refusal, change := range map[string]func(*catalog.Catalog){
		"has no turbine 1": func(cat *catalog.Catalog) { cat.Farms[0].Turbines = cat.Farms[0].Turbines[1:] },
		"has no sensor": func(cat *catalog.Catalog) {
			cat.Models[0].Kinds = slices.DeleteFunc(slices.Clone(cat.Models[0].Kinds), func(k sample.KindID) bool { return k == oil })
		},
	} {
		withSite(t, func(s *site) {
			time.Sleep(10 * time.Second)
			readings, before := s.backlog(oil), s.farm.Catalog()
			s.reimport(change)
			time.Sleep(time.Minute)
			s.keep(readings...)
			for _, late := range []sample.Time{s.start + 11*second, sample.Now()} {
				if err := s.try(at(oil, late, 60)); err == nil || !strings.Contains(err.Error(), refusal) {
					s.Errorf("a later sample got %v, want %q", err, refusal)
				}
			}
			s.farm.SetCatalog(before)
			if got := len(s.samples(oil)); got != len(readings) {
				s.Errorf("%s: %d samples of %d are kept", refusal, got, len(readings))
			}
		})
	}
}

func TestASwitchThatIsGoneHoldsThroughItsGatewaysBacklog(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(stop, s.start, 0), at(oil, s.start, 60))
		time.Sleep(20 * time.Second)
		id := s.giveNewID(stop, func(k *catalog.Kind) { k.Component = "safety" })
		time.Sleep(20 * time.Second)
		s.keep(append(s.backlog(oil), at(stop, s.start+8*second, 1))...)
		if holes := s.farm.Read(1, stop, sample.Span{From: s.start, To: s.start + 20*second}).Holes; len(holes) > 0 {
			s.Errorf("before the import, its value is not known in %+v", holes)
		}
		if before, after := s.samples(stop), s.samples(id); len(before) != 2 || len(after) != 1 {
			s.Errorf("the old id has %+v, and the new one %+v", before, after)
		}
	})
}

func TestASwitchThatAnImportAddsFollowsItsGatewayAtOnce(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(pressure, sample.Now(), 5))
		time.Sleep(time.Second)
		id := s.giveNewID(oil, func(k *catalog.Kind) { k.OnChange = true })
		time.Sleep(time.Second)
		s.keep(at(pressure, sample.Now(), 5), at(oil, sample.Now(), 60))
		time.Sleep(30 * time.Second)
		if got := s.farm.Read(1, id, sample.Span{From: sample.Now() - 10*sample.Second, To: sample.Now()}); len(got.Runs) > 0 {
			s.Error("its value holds, 20 s after its gateway's last sample")
		}
	})
}

func TestAChangeThatIsRefusedForADroppedNameMakesTheValueUnknown(t *testing.T) {
	for name, c := range map[string]struct {
		turbine, sensor string
		refused         bool
	}{
		"the turbine's": {"Anna", "StopSw", true},
		"the sensor's":  {"T1", "Stop_Sw", true},
		"neither":       {"T1", "StopSw", false},
	} {
		withSite(t, func(s *site) {
			s.reimport(func(cat *catalog.Catalog) {
				cat.Farms[0].Turbines[0].Name, cat.Kinds[stop].Aliases = "Anna", []string{"StopSw", "Stop Sw"}
			})
			s.keep(at(stop, sample.Now(), 0))
			time.Sleep(10 * time.Second)
			old := s.farm.Catalog()
			s.reimport(func(cat *catalog.Catalog) { cat.Kinds[stop].Aliases = []string{"StopSw"} })
			dropped := catalog.Dropped{}.With(1, old.Names(), s.farm.Catalog().Names(), sample.Now())
			s.edges[0].Dropped = func() catalog.Dropped { return dropped }
			time.Sleep(time.Minute)

			w := must.Get(s.edges[0].NewWrite("test", s.who))
			if p := w.Turbine(0, []byte(c.turbine)); p != nil {
				w.Add(0, p, []byte(c.sensor), at(stop, sample.Now(), 1).Reading)
			}
			problems, _, err := w.Commit(s.Context())
			time.Sleep(10 * time.Second)
			before := s.farm.Read(1, stop, sample.Span{From: s.start, To: s.start + sample.Minute})
			after := s.farm.Read(1, stop, sample.Span{From: sample.Now() - 5*second, To: sample.Now()})
			if err != nil || (problems != nil) != c.refused || len(before.Holes) > 0 || (after.Runs == nil) != c.refused {
				s.Errorf("%s: %v, %v; the holes are %+v, and then %+v", name, err, problems, before.Holes, after.Holes)
			}
		})
	}
}

func TestAPolledSwitchGoesToTheSensorThatHasItsNameNow(t *testing.T) {
	withSite(t, func(s *site) {
		time.Sleep(10 * time.Second)
		s.reimport(func(cat *catalog.Catalog) {
			cat.Kinds[stop].Name, cat.Kinds[inlet].Name = cat.Kinds[inlet].Name, cat.Kinds[stop].Name
		})
		time.Sleep(time.Minute)
		s.keep(at(stop, s.start+second, 1))
		if now, before := s.samples(stop), s.samples(inlet); len(now) != 1 || len(before) != 0 {
			s.Errorf("the sensor with that name has %+v, and the one that had it %+v", now, before)
		}
	})
}

func TestAGatewayGoesOnWhenAnImportAddsASecondSensor(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 1))
		s.steady(10*time.Second, 0)
		s.reimport(func(cat *catalog.Catalog) {
			cat.Kinds[oil].Count, cat.Kinds[inlet].Count = 2, 2
			cat.NoteChanges(s.farm.Catalog())
		})
		s.steady(time.Minute, 0)
		s.keep(at(inlet, sample.Now(), 2))
		s.expectTrueTimes(oil, 700)
		if changes := s.samples(inlet); len(changes) != 2 {
			s.Errorf("the changes are %+v", changes)
		}
	})
}

// redateAcrossImport is redate, by the edges' former catalogues too.
func (s *site) redateAcrossImport() {
	s.farm.Redate(1, 0, s.edges[0].Former()...)
	if n := s.farm.Redate(1, 0, s.edges[0].Former()...); n > 0 {
		s.Errorf("a second look logged %d entries", n)
	}
}

func TestAWrongClocksBacklogAcrossAnImportGetsTheIDsOfItsTrueTimes(t *testing.T) {
	unit, component := func(k *catalog.Kind) { k.Unit = "°F" }, func(k *catalog.Kind) { k.Component = "lubrication" }
	for name, c := range map[string]struct {
		change        func(*catalog.Kind)
		ahead         sample.Time
		inOne         bool
		before, after int
	}{
		"fast":                  {unit, 20 * second, false, 300, 750},
		"fast, in one message":  {unit, 20 * second, true, 300, 750},
		"slow":                  {unit, -sample.Hour, false, 300, 750},
		"fast, in another part": {component, sample.Hour, false, 300 + 310, 1050},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				backlog := s.buffer(30*time.Second, c.ahead)
				id := s.giveNewID(oil, c.change)
				if backlog = append(backlog, s.buffer(time.Minute, c.ahead)...); c.inOne {
					backlog = [][]reading{slices.Concat(backlog...)}
				}
				s.drain(backlog)
				s.steady(15*time.Second, c.ahead)
				s.redateAcrossImport()
				s.expectTrueTimes(oil, c.before)
				s.expectTrueTimes(id, c.after)
			})
		})
	}
}

func TestAFastClocksChangeFromBeforeAnImportGetsTheOldIDToo(t *testing.T) {
	withSite(t, func(s *site) {
		backlog := s.buffer(30*time.Second, 20*second)
		backlog[25] = append(backlog[25], at(inlet, backlog[25][0].Time, backlog[25][0].Value))
		id := s.giveNewID(inlet, func(k *catalog.Kind) { k.Unit = "°F" })
		s.drain(append(backlog, s.buffer(30*time.Second, 20*second)...))
		s.redateAcrossImport()
		s.expectTrueTimes(inlet, 1)
		s.expectTrueTimes(id, 1)
	})
}
