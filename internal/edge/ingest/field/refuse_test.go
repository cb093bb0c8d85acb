package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mixed sends changes of the inlet, each at a second since the start. One with a negative value is sent as text.
func (s *site) mixed(changes ...[2]sample.Time) {
	w, err := s.edges[0].NewWrite("test", s.who)
	if err != nil {
		s.Fatal(err)
	}
	p, name := w.Turbine(0, []byte("T1")), []byte(s.farm.Catalog().Kinds[inlet].Name)
	for _, c := range changes {
		r := field.Reading{Time: s.start + c[0]*second, Value: float64(c[1])}
		if c[1] < 0 {
			w.AddText(0, p, name, r)
		} else {
			w.Add(0, p, name, r)
		}
	}
	if _, _, err := w.Commit(s.Context()); err != nil {
		s.Fatal(err)
	}
}

func TestARefusedChangeEndsTheValueBeforeIt(t *testing.T) {
	const in1970 = -946_684_000
	for name, c := range map[string]struct {
		changes [][2]sample.Time
		want    string
	}{
		"text":                      {[][2]sample.Time{{10, -1}}, "[1 ? ? ?]"},
		"text, and then a change":   {[][2]sample.Time{{10, -1}, {20, 2}}, "[1 ? 2 2]"},
		"a change, and then text":   {[][2]sample.Time{{10, 2}, {20, -1}}, "[1 2 ? ?]"},
		"text that is out of date":  {[][2]sample.Time{{-10, -1}}, "[1 1 1 1]"},
		"1970":                      {[][2]sample.Time{{in1970, 2}}, "[1 1 1 ?]"},
		"1970, and then a change":   {[][2]sample.Time{{in1970, 2}, {20, 3}}, "[1 1 3 3]"},
		"a change, and then a 1970": {[][2]sample.Time{{20, 3}, {in1970, 2}}, "[1 1 3 ?]"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.mixed([2]sample.Time{0, 1})
				time.Sleep(30 * time.Second)
				s.mixed(c.changes...)
				s.expectHeld(inlet, c.want, 5, 15, 25, 35)
			})
		})
	}
}

func TestAnAdminsOffsetBringsAClockFrom1970(t *testing.T) {
	withSite(t, func(s *site) {
		behind := s.start - 120*second
		if s.try(at(oil, sample.Now()-behind, 0)) == nil {
			s.Error("it was taken with no offset")
		}
		if err := s.farm.SetClock(s.Context(), records.Clock{Turbine: 1, Offset: behind, At: s.start, By: "admin"}); err != nil {
			s.Fatal(err)
		}
		s.steady(2*time.Second, -behind)
		s.expectTrueTimes(oil, 20)
	})
}

func TestASparseBacklogMakesFewEntries(t *testing.T) {
	const count = 5000
	for _, kind := range []sample.KindID{oil, inlet} {
		withSite(t, func(s *site) {
			var backlog []reading
			for i := range sample.Time(count) {
				backlog = append(backlog, at(kind, s.start+(i-count)*4*second, float64((i-count)*4)))
			}
			s.keep(at(stop, s.start-sample.Hour, 1))
			s.keep(backlog...)
			if n := len(s.farm.Entries(1)); n > 300 {
				s.Errorf("%d entries", n)
			}
			s.expectTrueTimes(kind, count)
		})
	}
}
