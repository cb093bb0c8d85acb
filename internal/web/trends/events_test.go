package trends

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
	"github.com/windsnap/windsnap/internal/trend/store"
)

var (
	storeDays     = flag.Int("days", 3, "how many days the searched store has")
	storeTurbines = flag.Int("turbines", 4, "how many turbines each of its farms has")
	storeFarms    = flag.Int("farms", 2, "how many farms it has, which share their files")
)

const rareCode = 62003

// drawDay gives the first turbines' sensors most of the changes: the nth changes in one period of 20n. One period has the rare code.
func drawDay(rng *rand.Rand, cat *catalog.Catalog, day, rare trend.Period) (rows []trend.Row, changes int) {
	for p := day; p < day+trend.Day; p++ {
		for id := range allEventSensors(cat) {
			for turbine := 1; turbine <= *storeTurbines; turbine++ {
				kind, last := &cat.Kinds[id], p.End()-sample.Second
				log, row := events.NewLog(3*sample.Second, kind.Count), trend.Row{Group: sample.Group{Turbine: turbine, Kind: id}, Period: p, Version: 1}
				for sensor := range log.Tracks {
					log.Tracks[sensor], row.Stats = events.Track{{From: p.Start(), To: last}}, append(row.Stats, trend.Stat{Count: 600})
					isRare := p == rare && turbine == 2 && kind.IsCode()
					if at := p.Start() + sample.Time(1+rng.IntN(500))*sample.Second; isRare || rng.IntN(20*turbine) == 0 {
						value := map[bool]float64{false: 1, true: rareCode}[isRare]
						log.Tracks[sensor], changes = events.Track{{From: p.Start(), To: at}, {From: at, To: at + sample.Minute, Value: value}, {From: at + sample.Minute, To: last}}, changes+2
					}
				}
				row.Events = log.Append(nil)
				rows = append(rows, row)
			}
		}
	}
	return rows, changes
}

// With -v, it gives each search's time.
func TestSearchesOfAStoreWhoseDaysAreSummedUp(t *testing.T) {
	cat, options := catalog.Reference(*storeFarms, *storeTurbines), store.Options{FS: vfs.Default, Dir: t.TempDir(), Log: slog.Default()}
	var first, end trend.Period
	synctest.Test(t, func(t *testing.T) {
		end = trend.PeriodOf(sample.Now()) - trend.Day
		first = end - trend.Period(*storeDays)*trend.Day
		s, rng, all := must.Get(store.Open(options)), rand.New(rand.NewPCG(1, 1)), 0
		for day := first; day < end; day += trend.Day {
			if day == end-trend.Day { // The last day is left as today's would be.
				ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
				s.Run(ctx, func() trend.Period { return longestSpan })
				stop()
			}
			rows, changes := drawDay(rng, cat, day, first+trend.Hour)
			must.Do(s.Put(t.Context(), 1, trend.Chunks(rows)))
			all += changes
		}
		t.Logf("each farm has %d changes", all)
	})
	fleet := []store.Query{{Farm: 1}}
	for turbine := range *storeTurbines {
		fleet[0].Turbines = append(fleet[0].Turbines, turbine+1)
	}
	for farm := 2; farm <= *storeFarms; farm++ {
		must.Do(os.Symlink("1", filepath.Join(options.Dir, fmt.Sprint(farm))))
		fleet = append(fleet, store.Query{Farm: farm, Turbines: fleet[0].Turbines})
	}
	s, one := must.Get(store.Open(options)), []store.Query{{Farm: 1, Turbines: []int{2}}}
	for _, c := range []struct {
		name   string
		places []store.Query
		from   trend.Period
		codes  []string
		want   int
	}{
		{"a turbine's last day", one, end - trend.Day, nil, usualEvents},
		{"a farm's newest", fleet[:1], first, nil, usualEvents},
		{"the fleet's newest", fleet, first, nil, usualEvents},
		{"a rare code in a turbine's past", one, first, []string{fmt.Sprint(rareCode)}, 2},
		{"a rare code in a farm's past", fleet[:1], first, []string{fmt.Sprint(rareCode)}, 2},
		{"a rare code in the fleet's past", fleet, first, []string{fmt.Sprint(rareCode)}, 2 * len(fleet)},
	} {
		var took []time.Duration
		for range 3 {
			q := eventSearch{cat: cat, places: c.places, sensors: allEventSensors(cat), span: sample.Span{From: c.from.Start() + sample.Minute, To: end.Start() - 2*sample.Second}, limit: usualEvents}
			must.Do(q.setCodes(c.codes, false))
			began := time.Now()
			got := must.Get(q.find(func(q store.Query, visit visitor) error { return s.Read(t.Context(), q, visit) }))
			if took = append(took, time.Since(began).Round(time.Millisecond/10)); len(got.Events) != c.want || len(got.Gaps) > 0 {
				t.Fatalf("%s has %d events, want %d, and the gaps %v", c.name, len(got.Events), c.want, got.Gaps)
			}
		}
		t.Log(c.name, slices.Sorted(slices.Values(took)))
	}
}
