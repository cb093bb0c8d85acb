package client

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// replaceOil imports a catalogue in which the oil temperature has a new id.
func (p *probe) replaceOil(change func(*catalog.Kind)) sample.KindID {
	return p.replace(oilTemp, change)
}

func (p *probe) replace(kind sample.KindID, change func(*catalog.Kind)) sample.KindID {
	cat := catalog.Reference(1, 3)
	was := p.site.Catalog()
	cat.Version, cat.Kinds, cat.Models = was.Version, slices.Clone(was.Kinds), slices.Clone(was.Models)
	heir := cat.Kinds[kind]
	heir.ID = sample.KindID(len(cat.Kinds))
	change(&heir)
	cat.Version, cat.Kinds = cat.Version+1, append(cat.Kinds, heir)
	for i := range cat.Models {
		m := &cat.Models[i]
		m.Kinds = append(slices.DeleteFunc(slices.Clone(m.Kinds), func(id sample.KindID) bool { return id == kind }), heir.ID)
	}
	p.site.SetCatalog(cat)
	return heir.ID
}

func TestASensorThatGetsANewIDIsKeptUnderBoth(t *testing.T) {
	for _, components := range [][]string{nil, {"gearbox"}} {
		withProbe(t, PublishOptions{Components: components}, func(p *probe) {
			p.send(time.Second)
			p.expectAll(0)
			heir := p.replaceOil(func(k *catalog.Kind) { k.Component = "drivetrain" })
			p.send(time.Second)
			p.expectAll(0)
			if got := p.site.Points(1, heir, 0); len(got) != 10 || got[0].Value != 10 {
				p.Errorf("under its new id it has %+v", got)
			}
		})
	}
}

func TestASensorWhoseUnitHasChangedMustBeLookedUpAgain(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		heir := p.replaceOil(func(k *catalog.Kind) { k.Unit = "°F" })
		p.send(2 * tenth)
		time.Sleep(tenth)
		if err := p.Add(p.oil, time.Now(), 60); !errors.Is(err, ErrUnitChanged) {
			p.Errorf("in the old unit: %v", err)
		}
		p.oil, _ = p.Sensors("Gear_Oil_Temp")
		p.send(tenth)
		if got := p.site.Await(1, heir, 0, 1); len(got) != 1 || got[0].Value != 2 {
			p.Errorf("under its new id it has %+v", got)
		}
	})
}

func TestABatchSpeaksForNoKindThatAFieldGatewaySentLast(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		const pump = 2
		name := p.site.Catalog().Kinds[pump].Name
		expect := func(value float64) {
			p.Helper()
			p.send(5 * time.Second)
			var points []sample.Point
			for r := range sample.Runs(p.site.Read(1, pump, sample.Span{From: sample.Now() - 4*sample.Second, To: sample.Now() - sample.Second}).Runs) {
				points = r.AppendPoints(points, 0)
			}
			if len(points) != 3 || slices.ContainsFunc(points, func(p sample.Point) bool { return p.Value != value }) {
				p.Errorf("want %v each second, and have %+v", value, points)
			}
		}
		w, err := p.site.Field().NewWrite("test", ingesttest.Gateway)
		must(p.T, err)
		w.Add(0, w.Turbine(0, []byte("T1")), []byte(name), field.Reading{Time: sample.Now(), Value: 1})
		_, _, err = w.Commit(p.Context())
		must(p.T, err)
		expect(1)

		set, err := p.Sensors(name)
		must(p.T, errors.Join(err, p.Add(set, time.Now().Add(time.Millisecond), 2)))
		expect(2)
	})
}

func TestASourceOutlastsOneOfItsComponents(t *testing.T) {
	withProbe(t, PublishOptions{Components: []string{"gearbox", "generator"}}, func(p *probe) {
		cat := catalog.Reference(1, 3)
		cat.Version++
		for i := range cat.Models {
			m := &cat.Models[i]
			m.Kinds = slices.DeleteFunc(slices.Clone(m.Kinds), func(id sample.KindID) bool { return cat.Kinds[id].Component == "generator" })
		}
		p.site.SetCatalog(cat)
		p.send(time.Second)
		p.expectAll(0)
	})
}

func TestAnIncarnationOfTheFarmsIsRefused(t *testing.T) {
	if _, err := Publish(t.Context(), PublishOptions{Edges: []string{"edge-1"}, Incarnation: 0xfff00000}); err == nil || !strings.Contains(err.Error(), "the farm's") {
		t.Errorf("it gives %v", err)
	}
}

func TestAChangeOfUnitIsToldAfterARenameToo(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.replaceOil(func(k *catalog.Kind) { k.Name, k.Unit = "sump temp", "°F" })
		p.send(2 * tenth)
		time.Sleep(tenth)
		if err := p.Add(p.oil, time.Now(), 60); !errors.Is(err, ErrUnitChanged) {
			p.Errorf("in the old unit: %v", err)
		}
	})
}

func TestASensorThatIsLookedUpAgainKeepsItsNumbers(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.send(time.Second)
		heir := p.replaceOil(func(k *catalog.Kind) { k.Component = "drivetrain" })
		p.send(time.Second)
		p.oil, _ = p.Sensors("Gear_Oil_Temp")
		p.send(time.Second)
		time.Sleep(tenth / 2)
		first, points := p.site.Points(1, oilTemp, 0)[0], p.site.Points(1, heir, 0)
		hasRestarted := func(point sample.Point) bool {
			return point.Incarnation != first.Incarnation || float64(point.Seq) != point.Value
		}
		if p.oil.kind.id != heir || len(points) < 15 || slices.ContainsFunc(points, hasRestarted) {
			p.Errorf("after %+v, its new id has %+v", first, points)
		}
	})
}

func TestOnlyTheLastIDOfASwitchIsRestated(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		const pump = 2
		name := p.site.Catalog().Kinds[pump].Name
		report := func(set SensorSet, value float64) {
			must(p.T, p.Add(set, time.Now().Add(time.Millisecond), value))
			p.send(5*time.Second + 3*tenth)
		}
		old, _ := p.Sensors(name)
		report(old, 1)
		heir := p.replace(pump, func(k *catalog.Kind) { k.Component = "drivetrain" })
		p.send(time.Second)
		renewed, _ := p.Sensors(name)
		for i, set := range []SensorSet{renewed, old} {
			report(set, float64(2+i))
			var values []float64
			for r := range sample.Runs(p.site.Read(1, heir, sample.Span{From: sample.Now() - 4*sample.Second, To: sample.Now()}).Runs) {
				for _, point := range r.AppendPoints(nil, 0) {
					values = append(values, point.Value)
				}
			}
			if !slices.Equal(slices.Compact(values), []float64{float64(2 + i)}) {
				p.Errorf("after %d was reported, it reads %v", 2+i, values)
			}
		}
	})
}

func TestABacklogIsTakenByTheCatalogueOfItsTime(t *testing.T) {
	for name, change := range map[string]func(*probe){
		"another unit": func(p *probe) { p.replaceOil(func(k *catalog.Kind) { k.Unit = "°F" }) },
		"no sensor": func(p *probe) {
			p.replaceOil(func(k *catalog.Kind) { k.Name, k.Tags, k.Aliases = "cellar damp", nil, nil })
		},
		"no turbine": func(p *probe) {
			cat := catalog.Reference(1, 3)
			cat.Version, cat.Farms[0].Turbines = cat.Version+1, cat.Farms[0].Turbines[1:]
			p.site.SetCatalog(cat)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withProbe(t, PublishOptions{}, func(p *probe) {
				pause := func(paused bool) {
					for _, host := range p.site.Hosts {
						host.Pause(paused)
					}
				}
				pause(true)
				p.send(3 * time.Second)
				p.site.Formers.Store(&[]catalog.Former{{Catalog: p.site.Catalog(), Through: sample.Now()}})
				change(p)
				pause(false)
				time.Sleep(10 * time.Second)
				p.site.SetCatalog(p.site.Former()[0].Catalog) // To read by.
				p.expectAll(0)
			})
		})
	}
}

func TestASensorIsKeptUnderTheIDBetweenTwoImports(t *testing.T) {
	for last, components := range map[string][]string{"tower": nil, "gearbox": {"gearbox"}, "nacelle": {"gearbox"}} {
		withProbe(t, PublishOptions{Components: components}, func(p *probe) {
			middle := p.replaceOil(func(k *catalog.Kind) { k.Component = "drivetrain" })
			p.site.Formers.Store(&[]catalog.Former{{Catalog: p.site.Catalog(), Through: sample.Now()}})
			p.replace(middle, func(k *catalog.Kind) { k.Component = last })
			p.send(time.Second)
			p.expectAll(0)
			if got := p.site.Points(1, middle, 0); len(got) != 10 {
				p.Errorf("it has %d of 10 samples", len(got))
			}
		})
	}
}

// The generator's gateway goes on too, and has no samples of the sensor.
func TestASensorThatMovesToAnotherSourcesComponentStaysWithItsSender(t *testing.T) {
	t.Run("with its id", func(t *testing.T) { moveOil(t, func(*probe) sample.KindID { return oilTemp }) })
	t.Run("just after a new id", func(t *testing.T) {
		moveOil(t, func(p *probe) sample.KindID {
			p.site.Formers.Store(&[]catalog.Former{{Catalog: p.site.Catalog(), Through: sample.Now()}})
			return p.replaceOil(func(*catalog.Kind) {})
		})
	})
}

func moveOil(t *testing.T, prepare func(*probe) sample.KindID) {
	withProbe(t, PublishOptions{Components: []string{"gearbox"}}, func(p *probe) {
		other, err := Publish(p.Context(), PublishOptions{Edges: p.site.Addrs, Turbine: 1, Components: []string{"generator"}, Dial: p.site.Dial, Log: slog.New(slog.DiscardHandler)})
		must(p.T, err)
		defer other.Close(p.Context())
		p.send(time.Second)
		id := prepare(p)
		cat := catalog.Reference(1, 3)
		cat.Version, cat.Kinds, cat.Models = p.site.Catalog().Version+1, slices.Clone(p.site.Catalog().Kinds), p.site.Catalog().Models
		cat.Kinds[id].Component = "generator"
		cat.NoteChanges(p.site.Catalog())
		p.site.SetCatalog(cat)
		p.send(time.Second)
		p.oil, err = p.Sensors("Gear_Oil_Temp")
		must(p.T, err)
		since := sample.Now()
		for range 10 {
			must(p.T, other.Flush(time.Now()))
			p.send(tenth)
		}
		p.expectAll(0)
		others := 0
		for _, e := range p.site.Entries(1) {
			if isOthers := !e.Kinds.Has(0) && e.Span.From > since; isOthers && e.Kinds.Meets(sample.KindsOf(oilTemp, id)) {
				p.Errorf("the generator's gateway speaks for the sensor in %v", e.Span)
			} else if isOthers {
				others++
			}
		}
		if others == 0 {
			p.Error("the generator's gateway has sent nothing")
		}
	})
}
