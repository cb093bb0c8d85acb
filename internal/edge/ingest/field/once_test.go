package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// connect returns a connection to an edge, which sends one untimed value in each named message.
func (s *site) connect(edge int) func(name uint32, resent bool, value float64) {
	begin := func() *field.Write {
		w, err := s.edges[edge].NewWrite("test", s.who)
		if err != nil {
			s.Fatal(err)
		}
		return w
	}
	sender := begin().NewSender("client", sample.Now())
	return func(name uint32, resent bool, value float64) {
		w := begin()
		sender.Hear(w)
		w.AddMessage(&field.Message{From: sender, Name: name, Resent: resent}, func() {
			w.Add(0, w.Turbine(0, []byte("T1")), []byte(s.farm.Catalog().Kinds[inlet].Name), field.Reading{Time: field.NoTime, Value: value})
		})
		if _, _, err := w.Commit(s.Context()); err != nil {
			s.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAnEdgeThatWakesAddsNothingThatWasResentMeanwhile(t *testing.T) {
	withSite(t, func(s *site) {
		frozen := s.connect(0)
		frozen(1, false, 1)
		time.Sleep(10 * time.Second)
		other := s.connect(1)
		other(2, true, 2)
		other(3, true, 3)
		other(4, false, 4)
		time.Sleep(10 * time.Second)
		frozen(2, false, 2)
		frozen(3, false, 3)
		if points := s.samples(inlet); len(points) != 4 || points[3].Value != 4 {
			s.Errorf("got %+v", points)
		}
	})
}

func TestASlowClientMayUseOneNameForEachMessage(t *testing.T) {
	withSite(t, func(s *site) {
		send := s.connect(0)
		for range 3 {
			time.Sleep(5 * time.Second)
			send(1, false, 1)
			send(1, false, 1)
		}
		if points := s.samples(inlet); len(points) != 6 {
			s.Errorf("got %+v", points)
		}
	})
}
