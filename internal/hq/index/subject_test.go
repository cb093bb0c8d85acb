package index_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var (
	components = []string{"gearbox", "pitch", "yaw", "generator", "tower", "converter", "brake", "hub"}
	vocabulary = []string{"oil", "bearing", "cooler", "fan", "loose", "probe", "replaced", "icing", "grid", "crew", "filter", "leak", "7"}
	fleet      = fleetOf(500)
)

const codeKind, kinds, codes = 0, 40, 300

type rulesAndCatalog struct {
	rules []records.Rule // By id.
	cat   catalog.Catalog
}

// fleetOf has rules that read two kinds each, but for every tenth, which reads the alarm code.
func fleetOf(rules int) *rulesAndCatalog {
	f, rng := &rulesAndCatalog{rules: make([]records.Rule, 1+rules)}, rand.New(rand.NewPCG(3, 3))
	for id := range kinds {
		component := components[id%len(components)]
		f.cat.Kinds = append(f.cat.Kinds, catalog.Kind{ID: sample.KindID(id), Name: component + " " + word(rng), Component: component, Count: 1000})
	}
	for code := range codes {
		f.cat.Kinds[codeKind].States = append(f.cat.Kinds[codeKind].States, catalog.StateName{Value: code, Name: word(rng) + " error"})
	}
	for id := range f.rules {
		read := []plan.Sensors{{Kind: sample.KindID(1 + rng.IntN(kinds-1))}, {Kind: sample.KindID(1 + rng.IntN(kinds-1))}}
		if id%10 == 3 {
			read = []plan.Sensors{{Kind: codeKind}}
		}
		f.rules[id] = records.Rule{ID: id, Name: fmt.Sprint("Rule", id, " ", word(rng))}
		f.rules[id].Plan.Read = read
	}
	return f
}

func word(rng *rand.Rand) string { return vocabulary[skewed(rng, len(vocabulary))-1] }

func (f *rulesAndCatalog) known() *index.Known {
	return &index.Known{
		RuleOf: func(a *records.Alert) (*records.Rule, *catalog.Catalog) { return &f.rules[a.Rule], &f.cat },
		EachRule: func(visit func(*records.Rule, *catalog.Catalog)) error {
			for id := range f.rules {
				visit(&f.rules[id], &f.cat)
			}
			return nil
		},
	}
}

// giveSubject makes a row fit its rule. One in rare has a verdict, and as many have each sort of note.
func giveSubject(rng *rand.Rand, r *index.Row, rare int) {
	read := fleet.rules[r.Alert.Rule].Plan.Read
	if r.Alert.Key.Kind = read[skewed(rng, len(read))-1].Kind; r.Alert.Key.Kind == codeKind {
		r.Alert.Value = float64(skewed(rng, codes) - 1)
	} else if rng.IntN(10) == 0 {
		r.Alert.Key.Kind, r.Alert.Key.Sensor = 0, 0
	}
	note := func() string { return fmt.Sprintf("The %s, and the %s. WO-%d", word(rng), word(rng), rng.IntN(100)) }
	if rng.IntN(rare) == 0 {
		r.Review = &listing.Review{Verdict: api.Verdicts()[skewed(rng, 4)-1], By: "ada"}
		if rng.IntN(2) == 0 {
			r.Review.Note = note()
		}
	}
	if r.Alert.Ack != nil && rng.IntN(rare) == 0 {
		r.Alert.Ack.Note = note()
	}
}

// askSubject adds to a query what only a Known can search for.
func askSubject(rng *rand.Rand, q *listing.Query) {
	if rng.IntN(5) == 0 {
		q.Verdict = api.Verdicts()[rng.IntN(4)]
	} else if rng.IntN(5) == 0 {
		q.NoVerdict = true
	}
	if rng.IntN(6) == 0 {
		q.Code = new(skewed(rng, codes) - 1)
	}
	if rng.IntN(4) == 0 {
		q.Component = components[rng.IntN(len(components))]
	}
	for rng.IntN(3) == 0 {
		q.Words = append(q.Words, []string{word(rng), word(rng), "err", "nowhere", fmt.Sprint("wo-", rng.IntN(100)), fmt.Sprint("rule", skewed(rng, 500))}[rng.IntN(6)])
	}
}

// asEarlierRelease writes rows as release 0.5.0 does, which knows nothing of some lists, or of an entry's kind.
func asEarlierRelease(t *testing.T, a *archive.Archive, rows map[records.AlertID]*index.Row) {
	var b archive.Batch
	for id, row := range rows {
		index.PutRow(&b, must.Get(index.GetRow(a, id)), row)
	}
	isNew := func(key []byte) bool { return key[0] == byte(index.Lists) && slices.Contains([]byte("VCN"), key[1]) }
	b.Set, b.Delete = slices.DeleteFunc(b.Set, func(p archive.Pair) bool { return isNew(p.Key) }), slices.DeleteFunc(b.Delete, isNew)
	for i, p := range b.Set {
		if p.Key[0] == byte(index.Lists) {
			b.Set[i].Value = p.Value[:len(p.Value)-1]
		}
	}
	must.Get(a.Write(t.Context(), &b))
}

func listSubjects(t testing.TB, a *archive.Archive) {
	for isDone := false; !isDone; {
		var b archive.Batch
		isDone = must.Get(index.Subjects.List(a, &b))
		must.Get(a.Write(t.Context(), &b))
	}
}

func TestSearchBySubjectFindsWhatAnyReleaseStored(t *testing.T) {
	a, rng, known := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(2, 2)), fleet.known()
	all := map[records.AlertID]*index.Row{}
	// change adds some alerts, and gives a third of the others new reviews and notes, or none.
	change := func() map[records.AlertID]*index.Row {
		rows := map[records.AlertID]*index.Row{}
		for id, old := range all {
			if id%3 == records.AlertID(len(all)/500%3) || id%7 == 0 {
				other := row(rand.New(rand.NewPCG(uint64(id), uint64(len(all)))), old.Alert.Time, 3)
				next := *old
				next.Alert.Ack, next.Review = other.Alert.Ack, other.Review
				if next.Review == nil {
					next.Review = &listing.Review{By: "bob"}
				}
				rows[id] = &next
			}
		}
		for range 500 {
			r := row(rng, start+sample.Time(rng.IntN(400))*(year/400), 3)
			rows[r.Alert.ID()] = r
			if len(rows)%50 == 0 {
				known.Reviews[r.Alert.Snapshot] = listing.Review{Verdict: "bad rule", Note: "A Loose cooler"}
			}
		}
		for id, r := range rows {
			all[id] = r
		}
		return rows
	}
	check := func(queries int) (found int) {
		var alerts []listing.Alert
		for _, r := range all {
			alerts = append(alerts, known.Reviewed(r.View()))
		}
		for i := range queries {
			q := listing.Query{Limit: 100}
			if i%3 == 0 {
				q = query(rng)
			}
			askSubject(rng, &q)
			got := must.Get(known.Search(t.Context(), a, q))
			want := q.Select(slices.Values(slices.DeleteFunc(slices.Clone(alerts), func(a listing.Alert) bool { return !q.Has(&a, known.RuleOf) })))
			if !slices.EqualFunc(got, want, func(a, b listing.Alert) bool { return a.ID() == b.ID() }) {
				t.Fatalf("%+v gave %d alerts, want %d", q, len(got), len(want))
			}
			found += len(got)
		}
		return found
	}
	known.Reviews = map[string]listing.Review{}
	put(t, a, change())
	asEarlierRelease(t, a, change())
	check(15)
	listSubjects(t, a)
	put(t, a, change())
	if found := check(120); found < 2000 {
		t.Errorf("the queries found only %d alerts", found)
	}

	for _, q := range []listing.Query{{Verdict: "test"}, {Subject: listing.Subject{Code: new(0)}}, {Subject: listing.Subject{Words: []string{"wo-1"}}}} {
		from := &counting{Reader: a}
		if got := must.Get(known.Search(t.Context(), from, q)); len(got) == 0 || from.gets > 2*len(got)+5 {
			t.Errorf("%+v read %d records to find %d", q, from.gets, len(got))
		}
	}
}
