package store

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

// rowWith has a sample in each of some seconds of its period. The value changes every so many.
func rowWith(turbine int, p trend.Period, version uint64, from, to, every int) trend.Row {
	l := events.NewLog(3*sample.Second, 1)
	for second := from; second < to; second++ {
		l.Note(0, p.Start()+sample.Time(second)*sample.Second, float64(second/every%2), events.Good)
	}
	return trend.Row{Group: sample.Group{Turbine: turbine}, Period: p, Version: version, Stats: []trend.Stat{{Count: uint32(to - from)}}, Events: l.Append(nil)}
}

func openClashing() *Store {
	return must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default(), Clash: func(sample.Group, trend.Period) {}}))
}

func TestRowsThatWereMadeApartKeepAllTheirEvents(t *testing.T) {
	p := trend.PeriodOf(sample.Now()) - 1
	whole, bare, moved := rowWith(1, p, 10, 0, 600, 50), rowWith(1, p, 20, 0, 600, 50), rowWith(1, p, 20, 0, 100, 50)
	bare.Base, bare.Events, moved.Base = 10, nil, 10
	for name, c := range map[string]struct{ a, b, want trend.Row }{
		"two parts":                  {rowWith(1, p, 10, 0, 420, 50), rowWith(1, p, 20, 420, 600, 50), whole},
		"a revision without any":     {whole, bare, whole},
		"one that rightly has fewer": {whole, moved, moved},
	} {
		for _, order := range [][]trend.Row{{c.a, c.b}, {c.b, c.a}} {
			s := openClashing()
			for _, row := range append(order, order...) {
				must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
			}
			if got := must.Get(s.Row(t.Context(), 1, whole.Group, p)); string(got.Events) != string(c.want.Events) || got.Version > 21 {
				t.Errorf("%s: version %d has %x, want %x", name, got.Version, got.Events, c.want.Events)
			}
		}
	}
}

func TestASummaryGivesTheSameEventsInFewerRows(t *testing.T) {
	s, day := openClashing(), trend.PeriodOf(sample.Now()).Floor(trend.Day)-2*trend.Day
	var rows []trend.Row
	for p := day; p < day+trend.Day; p++ {
		rows = append(rows, rowWith(1, p, 1, 0, 600, 300), rowWith(2, p, 1, 0, 600, 10))
	}
	must.Do(s.Put(t.Context(), 1, trend.Chunks(rows)))
	var first map[int]*events.Log
	check := func(want string) {
		t.Helper()
		logs, counts := map[int]*events.Log{1: {}, 2: {}}, map[int]int{}
		must.Do(s.Read(t.Context(), Query{Farm: 1, From: day, To: day + trend.Day, Events: true}, func(r *trend.Row) error {
			var l events.Log
			l.Decode(r.Events)
			logs[r.Group.Turbine].Extend(&l)
			counts[r.Group.Turbine]++
			return nil
		}))
		if first == nil {
			first = logs
		}
		if got := fmt.Sprint(counts[1], counts[2], logs[1].Stays()); got != want || fmt.Sprint(*logs[1], *logs[2]) != fmt.Sprint(*first[1], *first[2]) {
			t.Errorf("got %s, want %s and the same events", got, want)
		}
	}
	check("144 144 288")
	b := s.booksOf(1)[0]
	must.Do(b.summarise(t.Context(), b.digest.Load()))
	check("4 144 288")

	head := must.Get(b.entryAt(summarySuffix, false))
	head.cell.Kind = 0 // As from a machine that doesn't know of events.
	must.Do(b.replace(summarySuffix, append(head.append(nil), must.Get(durable.Read(s.FS, b.path(summarySuffix)))[entrySize:]...)))
	check("144 144 288")
	must.Do(b.scrub(t.Context()))
	check("4 144 288")
}
