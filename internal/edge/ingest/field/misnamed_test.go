package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAValueUnderTheNewNameOutlastsRefusalsUnderTheOld(t *testing.T) {
	withSite(t, func(s *site) {
		s.reimport(func(cat *catalog.Catalog) { cat.Kinds[stop].Aliases = []string{"DI7"} })
		old := s.farm.Catalog()
		s.reimport(func(cat *catalog.Catalog) { cat.Kinds[stop].Aliases = []string{"DI9"} })
		dropped := catalog.Dropped{}.With(1, old.Names(), s.farm.Catalog().Names(), sample.Now())
		s.edges[0].Dropped = func() catalog.Dropped { return dropped }
		for _, tag := range []string{"DI9", "DI7"} {
			time.Sleep(time.Minute)
			w := must.Get(s.edges[0].NewWrite("test", s.who))
			w.Add(0, w.Turbine(0, []byte("T1")), []byte(tag), at(stop, sample.Now(), 1).Reading)
			if problems, _, err := w.Commit(s.Context()); err != nil || (problems != nil) != (tag == "DI7") {
				s.Fatalf("%s: %v, %v", tag, problems, err)
			}
		}
		time.Sleep(10 * time.Second)
		if got := s.farm.Read(1, stop, sample.Span{From: sample.Now() - sample.Minute, To: sample.Now()}); len(got.Holes) > 0 {
			s.Errorf("it is unknown in %+v", got.Holes)
		}
	})
}
