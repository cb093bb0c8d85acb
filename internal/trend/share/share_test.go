package share

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const farm = 1

type machine struct {
	*store.Store
	disk *memdisk.Disk
}

func newMachine(disk *memdisk.Disk) *machine {
	return &machine{must.Get(store.Open(store.Options{FS: disk, Dir: "/trends", Log: slog.New(slog.DiscardHandler)})), disk}
}

func (m *machine) pullerOf(other *machine) *Puller {
	return &Puller{Store: m.Store, Farm: farm, Peer: func(ctx context.Context, ask Ask) (Answer, error) { return Reply(ctx, other.Store, ask, 100) }}
}

// contents has each row's values, by its place.
type contents map[string]string

func (c contents) add(r *trend.Row) error {
	c[fmt.Sprint(r.Group, r.Period)] = fmt.Sprint(r.Stats)
	return nil
}

func (m *machine) read(t *testing.T, step trend.Period) contents {
	all := contents{}
	for kind := range sample.KindID(3) {
		must.Do(m.Read(t.Context(), store.Query{Farm: farm, Kind: kind, To: 1e6 * trend.Day, Step: step}, all.add))
	}
	return all
}

func today() trend.Period { return trend.PeriodOf(sample.Now()).Floor(trend.Day) }

func randomRow(rng *rand.Rand, version int) trend.Row {
	v := rng.Float32()
	return trend.Row{
		Group: sample.Group{Turbine: 1 + rng.IntN(4), Kind: sample.KindID(rng.IntN(3))}, Period: today() - 2*trend.Day - trend.Period(13*rng.IntN(30)),
		Version: uint64(version), Stats: []trend.Stat{{Mean: v, Min: v - 1, Max: v + 1, Deviation: 0.5, Count: 10}},
	}
}

func TestStoresAgreeWhateverTheOrderAndTheCrashes(t *testing.T) {
	for seed := range uint64(10) {
		rng, want := rand.New(rand.NewPCG(seed, 1)), contents{}
		machines := []*machine{newMachine(memdisk.New()), newMachine(memdisk.New()), newMachine(memdisk.New())}
		for version := 1; version < 200; version++ {
			m, row := machines[rng.IntN(3)], randomRow(rng, version)
			chunks := trend.Chunks([]trend.Row{row})
			switch rng.IntN(12) {
			case 0:
				must.Do(m.pullerOf(machines[rng.IntN(3)]).Pull(t.Context(), 0))
			case 1, 2:
				if m.disk.Break(true); m.Put(t.Context(), farm, chunks) == nil || m.Problems() == nil {
					t.Fatal("a broken disk went unnoticed")
				}
				if m.disk.Break(false); version%2 == 0 {
					*m = *newMachine(m.disk.Crash(rng))
				}
			}
			must.Do(errors.Join(m.Put(t.Context(), farm, chunks), want.add(&row)))
		}
		for _, m := range machines {
			*m = *newMachine(m.disk.Crash(rng))
			for _, other := range machines {
				must.Do(m.pullerOf(other).Pull(t.Context(), 0))
			}
			if !maps.Equal(m.read(t, 1), want) || !slices.Equal(m.Days(farm, 0), machines[0].Days(farm, 0)) {
				t.Fatalf("seed %d: got %v, want %v", seed, m.read(t, 1), want)
			}
		}
	}
}

func (m *machine) runFor(t *testing.T, d time.Duration, keeps trend.Period) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	m.Run(ctx, func() trend.Period { return keeps })
}

func filled(t *testing.T) *machine {
	m, rng := newMachine(memdisk.New()), rand.New(rand.NewPCG(1, 1))
	for version := 1; version < 300; version++ {
		must.Do(m.Put(t.Context(), farm, trend.Chunks([]trend.Row{randomRow(rng, version)})))
	}
	return m
}

func TestTidyingChangesNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := filled(t)
		rows, steps, days := m.read(t, 1), m.read(t, 6*trend.Hour), m.Days(farm, 0)
		m.runFor(t, 5*time.Minute, trend.FarmKeeps)
		m = newMachine(m.disk.Crash(nil))
		files, _ := m.disk.Files("/trends")
		if names := strings.Join(files, " "); strings.Count(names, ".summary") != len(days) || strings.Contains(names, ".rows0") {
			t.Errorf("it has the files %s", names)
		}
		if !maps.Equal(m.read(t, 1), rows) || !maps.Equal(m.read(t, 6*trend.Hour), steps) || !slices.Equal(m.Days(farm, 0), days) {
			t.Error("its answers have changed")
		}
		must.Do(m.Put(t.Context(), farm, trend.Chunks([]trend.Row{randomRow(rand.New(rand.NewPCG(2, 2)), 1000)})))
		if maps.Equal(m.read(t, 6*trend.Hour), steps) {
			t.Error("a late row has not changed the longer steps")
		}
	})
}

func TestAgeCountsFromTheNewestDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := filled(t)
		days := m.Days(farm, 0)
		time.Sleep(1000 * time.Hour)
		m.runFor(t, 2*time.Minute, 2*trend.Day)
		if got := newMachine(m.disk).Days(farm, 0); len(days) < 3 || !slices.Equal(got, days[:2]) {
			t.Errorf("of %v, it has kept %v", days, got)
		}
	})
}

func TestDamageIsFoundAndMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		good := filled(t)
		good.runFor(t, 5*time.Minute, trend.FarmKeeps)
		rows, steps := good.read(t, 1), good.read(t, 6*trend.Hour)
		files, _ := good.disk.Files("/trends")
		for _, file := range files[:3] {
			for _, place := range []float64{0, 0.4, 0.999, -1} {
				disk := good.disk.Crash(nil)
				if place < 0 {
					must.Do(disk.Remove(file))
				} else {
					must.Do(disk.Flip(file, place))
				}
				m := newMachine(disk)
				puller := m.pullerOf(good)
				must.Do(puller.Pull(t.Context(), 0))
				m.runFor(t, 8*24*time.Hour, 1000*trend.Day)
				must.Do(puller.Pull(t.Context(), 0))
				if !maps.Equal(m.read(t, 1), rows) || !maps.Equal(m.read(t, 6*trend.Hour), steps) {
					t.Errorf("damage to %s at %v has changed its answers", file, place)
				}
			}
		}
	})
}

// wire is one direction of a 4 Mbps link with a long delay.
type wire struct {
	satlink.Conn
	to        chan []byte
	bytes     chan int
	busyUntil time.Time
}

func (w *wire) Rate() float64 { return 4e6 }

func (w *wire) Queued(satlink.Class, int64) int { return max(0, int(time.Until(w.busyUntil))) }

func (w *wire) Send(record []byte, _ satlink.Class, _ int64) error {
	var message []byte
	w.bytes <- len(record)
	err := records.Unmarshal(record, &message)
	time.AfterFunc(300*time.Millisecond, func() { w.to <- message })
	return err
}

// trade links a farm and headquarters for some time, of which other traffic fills the first. It returns the bytes that the farm has sent.
func trade(t *testing.T, edge, hq *machine, busy, lasts time.Duration) (bytes int) {
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	up := &wire{to: make(chan []byte, 4), bytes: make(chan int, 1<<16), busyUntil: time.Now().Add(busy)}
	down := &wire{to: make(chan []byte, 4), bytes: make(chan int, 1<<16)}
	wrap := func(m []byte) any { return m }
	go (&Link{Store: edge.Store, Farm: farm, Conn: up, Received: down.to, Wrap: wrap}).Trade(ctx)
	(&Link{Store: hq.Store, Farm: farm, Conn: down, Received: up.to, Wrap: wrap}).Trade(ctx)
	for time.Sleep(time.Second); len(up.bytes) > 0; {
		bytes += <-up.bytes
	}
	return bytes
}

func TestAFarmsTrendsTakeUnderOnePercentOfItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge, hq, rng := newMachine(memdisk.New()), newMachine(memdisk.New()), rand.New(rand.NewPCG(1, 1))
		var rows []trend.Row
		for _, kind := range catalog.Reference(1, 90).Kinds {
			for turbine := 1; turbine <= 90; turbine++ {
				row := trend.Row{Group: sample.Group{Turbine: turbine, Kind: kind.ID}, Period: today(), Version: rng.Uint64N(1 << 41)}
				for range kind.Count { // No sensor is steady, and nothing compresses.
					row.Stats = append(row.Stats, trend.Stat{Mean: rng.Float32(), Min: rng.Float32(), Max: rng.Float32(), Deviation: rng.Float32(), Count: 1 + rng.Uint32N(60_000)})
				}
				rows = append(rows, row)
			}
		}
		must.Do(edge.Put(t.Context(), farm, trend.Chunks(rows)))
		must.Do(hq.Put(t.Context(), farm+1, trend.Chunks(rows[:1])))
		if bytes := trade(t, edge, hq, time.Hour, 5*time.Minute); bytes > 0 {
			t.Errorf("%d bytes went while others waited", bytes)
		}
		share := float64(8*trade(t, edge, hq, 5*time.Minute, 10*time.Minute)) / 600 / 4e6
		if t.Logf("%.2f%% of the link", 100*share); share > 0.008 { // Packets' headers add a twentieth.
			t.Fail()
		}
		if !slices.Equal(hq.Days(farm, 0), edge.Days(farm, 0)) || len(edge.Farms()) != 1 {
			t.Error("headquarters lacks rows, or the farm has another's")
		}
	})
}

func TestAWeeksOutageLosesNothingEitherWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge, hq, rng := newMachine(memdisk.New()), filled(t), rand.New(rand.NewPCG(3, 3))
		want := hq.read(t, 1)
		for range 7 * trend.Day {
			row := randomRow(rng, 1)
			row.Period = trend.PeriodOf(sample.Now())
			time.Sleep(10 * time.Minute)
			must.Do(errors.Join(edge.Put(t.Context(), farm, trend.Chunks([]trend.Row{row})), want.add(&row)))
		}
		if trade(t, edge, hq, 0, 5*time.Minute); !maps.Equal(hq.read(t, 1), want) || !maps.Equal(edge.read(t, 1), want) {
			t.Error("they don't both have all the rows")
		}
	})
}
