package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway whose clock is 20 s fast sends three tags. It is cut off for 30 s before an import, and for 60 s after it.
func TestAMovedSampleFollowsItsSensorThroughAnyImport(t *testing.T) {
	tags := []string{"a", "b", "c"}
	for name, c := range map[string]struct {
		wasOnChange bool
		heirs       []catalog.Kind
	}{
		"another name":       {heirs: []catalog.Kind{{Name: "sump temp", Tags: tags}}},
		"to on change":       {heirs: []catalog.Kind{{Name: "gearbox oil temp", Tags: tags, OnChange: true}}},
		"from on change":     {true, []catalog.Kind{{Name: "gearbox oil temp", Tags: tags}}},
		"one more, in front": {heirs: []catalog.Kind{{Name: "gearbox oil temp", Tags: []string{"z", "a", "b", "c"}}}},
		"split in two":       {heirs: []catalog.Kind{{Name: "gearbox oil temp", Tags: []string{"c", "a"}}, {Name: "sump temp", Tags: []string{"b"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				old := &s.farm.Catalog().Kinds[oil]
				old.Tags, old.Count, old.OnChange = tags, len(tags), c.wasOnChange
				backlog := s.buffer(30*time.Second, 20*second)
				s.replace(oil, c.heirs)
				for _, message := range append(backlog, s.buffer(time.Minute, 20*second)...) {
					s.keepTagged(tags, message)
				}
				for range 15 {
					s.keepTagged(tags, s.buffer(time.Second, 20*second)[0])
				}
				s.redateAcrossImport()
				s.expectChangesApart()
				for n, tag := range tags {
					s.expectTagged(oil, n, n, 300)
					for _, heir := range c.heirs {
						if i := slices.Index(heir.Tags, tag); i >= 0 && heir.OnChange {
							s.expectTagged(heir.ID, i, n, 1050)
						} else if i >= 0 {
							s.expectTagged(heir.ID, i, n, 750)
						}
					}
				}
			})
		})
	}
}

// expectChangesApart checks that entries are flagged as their samples' kinds are, since a later move goes by that.
func (s *site) expectChangesApart() {
	for _, e := range s.farm.Entries(1) {
		for kind, section := range e.FieldSections {
			for r := range series.Readings(log.SectionBody(section)) {
				if r.IsSample() && s.farm.Catalog().Kinds[kind].OnChange != (e.Flags&log.Changes != 0) {
					s.Fatalf("kind %d has a sample in an entry with the flags %d", kind, e.Flags)
				}
			}
		}
	}
}

// replace imports some kinds, with another unit, in place of one.
func (s *site) replace(old sample.KindID, heirs []catalog.Kind) {
	s.reimport(func(cat *catalog.Catalog) {
		model := &cat.Models[0]
		model.Kinds = slices.DeleteFunc(slices.Clone(model.Kinds), func(k sample.KindID) bool { return k == old })
		for i := range heirs {
			k := &heirs[i]
			k.ID, k.Count, k.Component, k.Unit, k.Hz = sample.KindID(len(cat.Kinds)), len(k.Tags), "gearbox", "°F", 10
			cat.Kinds, model.Kinds = append(cat.Kinds, *k), append(model.Kinds, k.ID)
		}
	})
}

// keepTagged sends some readings under each of some tags, whose values are 1,000 apart.
func (s *site) keepTagged(tags []string, readings []reading) {
	w, err := s.edges[s.edge].NewWrite("test", s.who)
	if err != nil {
		s.Fatal(err)
	}
	for i, r := range readings {
		w.Add(i, w.Turbine(i, []byte("T1")), []byte("gearbox oil pressure"), r.Reading) // Changes are dated by it.
		for n, tag := range tags {
			w.Add(i, w.Turbine(i, []byte("T1")), []byte(tag), field.Reading{Time: r.Time, Value: r.Value + float64(1000*n)})
		}
	}
	if problems, _, err := w.Commit(s.Context()); problems != nil || err != nil {
		s.Fatal(problems, err)
	}
}

// expectTagged is expectTrueTimes for one sensor of a kind, which is to have the samples of the nth tag.
func (s *site) expectTagged(kind sample.KindID, sensor, n, count int) {
	s.Helper()
	points := slices.DeleteFunc(s.farm.Points(1, kind, sensor), func(p sample.Point) bool { return p.Quality&sample.Restated != 0 })
	isWrong := func(p sample.Point) bool { return p.Value != (p.Time-s.start).Seconds()+float64(1000*n) }
	if len(points) != count || slices.ContainsFunc(points, isWrong) {
		s.Errorf("sensor %d of kind %d has %d samples, want %d; some are wrong: %v", sensor, kind, len(points), count, slices.ContainsFunc(points, isWrong))
	}
}
