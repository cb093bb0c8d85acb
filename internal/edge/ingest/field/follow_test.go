package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func slowDownOil(cat *catalog.Catalog) { cat.Kinds[oil].Hz = 0.4 }

// sendEvery sends some kinds, each in a message of its own, until some second.
func (s *site) sendEvery(step time.Duration, until sample.Time, kinds ...sample.KindID) {
	for sample.Now() < s.start+until*second {
		time.Sleep(step)
		for _, kind := range kinds {
			s.keep(at(kind, sample.Now(), 5))
		}
	}
}

func TestAValueHoldsOnceAnImportHasMadeItsGatewayTooSlowToFollow(t *testing.T) {
	for name, c := range map[string]struct {
		pause time.Duration
		edge  int
		want  string
	}{
		"it goes on":               {0, 0, "[1 1 1 1 1]"},
		"it goes to another edge":  {0, 1, "[1 1 1 1 1]"},
		"it is away":               {20 * time.Second, 0, "[1 ? ? 1 1]"},
		"it is back at a new edge": {20 * time.Second, 1, "[1 ? ? 1 1]"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.keep(at(stop, sample.Now(), 1), at(oil, sample.Now(), 5))
				s.sendEvery(2500*time.Millisecond, 10, oil)
				time.Sleep(time.Second / 4)
				s.reimport(slowDownOil)
				time.Sleep(c.pause)
				s.edge = c.edge
				s.sendEvery(2500*time.Millisecond, 60, oil)
				s.expectHeld(stop, c.want, 9, 11, 25, 40, 600)
			})
		})
	}
}

func TestAValueHoldsOnceAnImportHasTakenOutItsGatewaysPeriodicSensors(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(stop, sample.Now(), 1), at(oil, sample.Now(), 5))
		s.sendEvery(time.Second, 10, oil)
		s.reimport(func(cat *catalog.Catalog) {
			cat.Models[0].Kinds = slices.DeleteFunc(slices.Clone(cat.Models[0].Kinds), func(kind sample.KindID) bool { return kind == oil })
		})
		time.Sleep(time.Second)
		if s.try(at(oil, sample.Now(), 5)) == nil {
			s.Fatal("the sensor is still there")
		}
		s.expectHeld(stop, "[1 1 1]", 9, 11, 600)
	})
}

func TestAGatewayThatKeepsOneFastSensorIsStillFollowed(t *testing.T) {
	for _, edge := range []int{0, 1} {
		for _, kinds := range [][]sample.KindID{{oil, pressure}, {pressure, oil}} {
			withSite(t, func(s *site) {
				s.keep(at(stop, sample.Now(), 1))
				s.sendEvery(time.Second, 10, kinds...)
				s.reimport(slowDownOil)
				s.edge = edge
				s.sendEvery(time.Second, 20, kinds...)
				s.edge = 2
				s.sendEvery(time.Second, 21, oil)
				s.expectHeld(stop, "[1 1 ?]", 11, 19, 30)
			})
		}
	}
}

func TestAGatewayIsFollowedAgainOnceAnImportHasMadeItFast(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(stop, sample.Now(), 1))
		s.sendEvery(time.Second, 10, oil)
		s.reimport(slowDownOil)
		s.sendEvery(5*time.Second, 30, oil)
		s.reimport(func(cat *catalog.Catalog) { cat.Kinds[oil].Hz = 1 })
		s.sendEvery(time.Second, 40, oil)
		s.expectHeld(stop, "[1 1 ?]", 23, 35, 50)
	})
}
