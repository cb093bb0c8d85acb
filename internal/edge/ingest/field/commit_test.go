package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// begin hands one reading to the farm, and doesn't wait for its disks.
func (s *site) begin(r reading) (wait func() error) {
	time.Sleep(10 * time.Millisecond)
	w, err := s.edges[s.edge].NewWrite("test", ingesttest.Gateway)
	if err != nil {
		s.Fatal(err)
	}
	w.Add(0, w.Turbine(0, []byte("T1")), []byte(s.farm.Catalog().Kinds[r.kind].Name), r.Reading)
	return w.Start(s.Context())
}

func TestACommitFailsIfItsDisksNeverAnswer(t *testing.T) {
	withSite(t, func(s *site) {
		s.farm.HoldAcks(true)
		if s.try(at(oil, s.start, 1)) == nil {
			s.Error("it succeeded")
		}
	})
}

func TestACommitThatIsAskedLateStillSucceeds(t *testing.T) {
	withSite(t, func(s *site) {
		for range 20 {
			wait := s.begin(at(oil, sample.Now(), 1))
			time.Sleep(time.Minute)
			if err := wait(); err != nil {
				s.Fatal(err)
			}
		}
	})
}

func TestASampleIsNoRepeatOfOneThatWasOvertaken(t *testing.T) {
	withSite(t, func(s *site) {
		good := at(inlet, s.start-sample.Hour, 7)
		bad := good
		bad.Quality = sample.Bad
		s.keep(good)
		waitGood, waitBad := s.begin(good), s.begin(bad)
		errGood := waitGood()
		waitAgain := s.begin(good)
		if errGood != nil || waitBad() != nil || waitAgain() != nil {
			s.Fatal("a commit failed")
		}
		if got := s.farm.Changes(inlet, s.start-sample.Hour, 2*sample.Hour); got != "0=7 3600=7! 3600=7 order_unknown(0-3600)" {
			s.Error(got)
		}
	})
}
