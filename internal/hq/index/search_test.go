package index_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

var (
	stored   = flag.Int("alerts", 200_000, "how many alerts BenchmarkSearch stores")
	farms    = flag.Int("farms", 14, "how many farms they are of")
	subjects = flag.Bool("subjects", true, "whether it also searches by verdict, code, component and words")
	draw     = flag.Uint64("draw", 0, "which searches it makes")
	folder   = flag.String("folder", "", "where it keeps them, for later runs with -alerts 0")
)

const (
	start = 1_800_000_000 * sample.Second
	year  = 365 * 24 * sample.Hour
)

func open(t testing.TB, fs vfs.FS, dir string) *archive.Archive {
	host := memnet.New(1).Host("hq:1", trust.Identity{Role: trust.HQ, Name: "hq"})
	a, err := archive.Open(archive.Config{Name: "hq", Peers: map[string]string{"hq": "hq:1"}, Dir: dir, FS: fs, Net: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = a.Close() })
	if err := a.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	return a
}

// skewed picks from 1 to n, and a few of them most of the time.
func skewed(rng *rand.Rand, n int) int {
	f := rng.Float64()
	return 1 + int(f*f*f*float64(n))
}

// row is one of a year's alerts. One in rare has each unusual property.
func row(rng *rand.Rand, at sample.Time, rare int) *index.Row {
	unusual := func() bool { return rng.IntN(rare) == 0 }
	farm := 1 + rng.IntN(*farms)
	r := &index.Row{Received: at, Due: at, Alert: records.Alert{
		Farm: farm, Rule: skewed(rng, 500), Version: 1, Key: plan.Key{Turbine: skewed(rng, 90), Sensor: 1 + rng.IntN(1000)},
		Severity: plan.Severity(skewed(rng, 3)), Time: at, Raised: at, Value: rng.Float64(),
		Snapshot: fmt.Sprintf("s%d-%d", farm, at/(10*sample.Second)), Shelved: unusual(), Standing: standings[rng.IntN(4)], Cleared: at + sample.Minute,
	}}
	if unusual() {
		r.Alert.Cleared = 0
	}
	if rng.IntN(2) == 0 {
		r.Alert.Ack = &records.Ack{By: "ada", At: at}
	}
	switch {
	case unusual():
		if r.Open = true; unusual() {
			r.Alert.Snapshot = ""
		}
	case unusual():
		r.Revisions = []index.Revision{{State: records.Partial, Saved: at}}
	default:
		r.Revisions = []index.Revision{{State: records.Complete, Saved: at}}
	}
	giveSubject(rng, r, min(rare, 50))
	return r
}

func put(t testing.TB, a *archive.Archive, rows map[records.AlertID]*index.Row) {
	var b archive.Batch
	for id, row := range rows {
		before, err := index.GetRow(a, id)
		if err != nil {
			t.Error(err)
		}
		index.PutRow(&b, before, row)
	}
	index.SortLists(&b)
	if _, err := a.Write(t.Context(), &b); err != nil {
		t.Error(err)
	}
}

// query combines conditions at random, so that many have few answers or none.
func query(rng *rand.Rand) listing.Query {
	q := listing.Query{Limit: 100}
	sometimes := func(oneIn int, set func()) {
		if rng.IntN(oneIn) == 0 {
			set()
		}
	}
	sometimes(2, func() { q.Farm = 1 + rng.IntN(*farms) })
	sometimes(3, func() { q.Turbine = skewed(rng, 90) })
	sometimes(3, func() { q.Rule = skewed(rng, 500) })
	sometimes(3, func() { q.Since = start + sample.Time(rng.Int64N(int64(year))) })
	sometimes(3, func() { q.Until = start + sample.Time(rng.Int64N(int64(year))) })
	sometimes(3, func() { q.State = []string{api.Pending, api.Collecting, api.Partial, api.Complete}[rng.IntN(4)] })
	sometimes(6, func() { q.Severity = plan.Severity(1 + rng.IntN(3)) })
	sometimes(6, func() { q.Active = new(rng.IntN(2) == 0) })
	sometimes(6, func() { q.Acked = new(rng.IntN(2) == 0) })
	sometimes(6, func() { q.Standing = standings[1+rng.IntN(3)] })
	sometimes(6, func() { q.Shelved = new(rng.IntN(2) == 0) })
	return q
}

func TestSearchAgreesWithLookingAtEveryAlert(t *testing.T) {
	a, rng := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(1, 1))
	rows := map[records.AlertID]*index.Row{}
	for range 3000 {
		r := row(rng, start+sample.Time(rng.IntN(400))*(year/400), 4) // Many share a time.
		rows[r.Alert.ID()] = r
	}
	put(t, a, rows)
	var all []listing.Alert
	for id, old := range rows {
		next := row(rng, old.Alert.Time, 4)
		next.Alert.Farm, next.Alert.Rule, next.Alert.Key, next.Alert.Severity = old.Alert.Farm, old.Alert.Rule, old.Alert.Key, old.Alert.Severity
		if rows[id] = nil; rng.IntN(5) > 0 {
			rows[id], all = next, append(all, next.View())
		}
	}
	put(t, a, rows)

	found := 0
	for i := range 500 {
		q := query(rng)
		if i%20 == 0 {
			q = listing.Query{Snapshot: all[i].Snapshot}
		}
		for range 2 {
			got, err := index.Search(t.Context(), a, q)
			want := q.Select(slices.Values(all))
			if err != nil || !slices.EqualFunc(got, want, func(a, b listing.Alert) bool { return a.ID() == b.ID() }) {
				t.Fatalf("%+v gave %d alerts (%v), want %d", q, len(got), err, len(want))
			}
			if found += len(got); len(got) > 0 {
				middle := got[len(got)/2]
				q.Before = listing.Position{Time: middle.Time, ID: middle.ID()}
			}
		}
	}
	if found < 5000 {
		t.Errorf("the queries found only %d alerts", found)
	}
}

func TestASearchSiftsByTheShortListBeforeTheLongOne(t *testing.T) {
	a, rng, rows := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(4, 4)), map[records.AlertID]*index.Row{}
	const alerts = 20_000
	for i := range alerts {
		r := row(rng, start+sample.Time(i)*sample.Minute, alerts)
		r.Alert.Standing, r.Alert.Key.Turbine, r.Alert.Shelved = records.Provisional, 1+i%20, i%19 == 0 && i%20 != 0
		r.Alert.Ack, r.Review = nil, nil
		rows[r.Alert.ID()] = r
	}
	put(t, a, rows)
	from := &counting{Reader: a}
	got, err := index.Search(t.Context(), from, listing.Query{Limit: 100, Turbine: 1, Shelved: new(true), Standing: records.Provisional, Acked: new(false)})
	if len(got) > 0 || err != nil || from.entries > alerts/2 || from.gets > 20 {
		t.Errorf("it found %d alerts (%v), with %d entries and %d rows read", len(got), err, from.entries, from.gets)
	}
}

// BenchmarkSearch has 50 people each search about once a second, on the real disk.
func BenchmarkSearch(b *testing.B) {
	const batch, people = 2000, 50
	a := open(b, vfs.Default, cmp.Or(*folder, b.TempDir()))
	listSubjects(b, a)
	var writers errgroup.Group
	writers.SetLimit(4)
	for from := 0; from < *stored; from += batch {
		writers.Go(func() error {
			rng, rows := rand.New(rand.NewPCG(uint64(from), 2)), map[records.AlertID]*index.Row{}
			for i := range batch {
				r := row(rng, start+year/sample.Time(*stored)*sample.Time(from+i), 200)
				rows[r.Alert.ID()] = r
			}
			put(b, a, rows)
			return nil
		})
	}
	_ = writers.Wait()

	var mu sync.Mutex
	var times []time.Duration
	var worst listing.Query
	for round := uint64(0); b.Loop(); round++ {
		var users sync.WaitGroup
		for person := range uint64(people) {
			users.Go(func() {
				rng := rand.New(rand.NewPCG(*draw<<32|round, person))
				time.Sleep(time.Duration(rng.Int64N(int64(time.Second))))
				q := query(rng)
				if *subjects {
					askSubject(rng, &q)
				}
				began := time.Now()
				if _, err := fleet.known().Search(b.Context(), a, q); err != nil {
					b.Error(err)
				}
				took := time.Since(began)
				mu.Lock()
				defer mu.Unlock()
				if times = append(times, took); took == slices.Max(times) {
					worst = q
				}
			})
		}
		users.Wait()
	}
	slices.Sort(times)
	b.Logf("slowest: %+v", worst)
	b.ReportMetric(times[len(times)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(0, "ns/op")
}

var standings = []records.Standing{"", records.Provisional, records.Confirmed, records.Withdrawn}
