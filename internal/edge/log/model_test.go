package log

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

var seeds = flag.Int("seeds", 40, "how many random histories to check against the model")

// turbines is how many the model has. The first sends batches, and the rest field entries.
const turbines = 3

// model is a log that is a plain list and drops nothing.
type model struct {
	*rig
	rng  *rand.Rand
	all  []record
	pins map[sample.Group]sample.Spans
}

// TestAgainstModel appends, pins and reads at random, on a disk that is slow, full, failing or loses power.
func TestAgainstModel(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			budget := []int64{0, 20_000, 200_000, unlimited}[seed%4]
			pinBudget := []int64{unlimited, unlimited, 3000}[seed%3]
			inBubble(t, budget, pinBudget, func(r *rig) {
				m := &model{rig: r, rng: rand.New(rand.NewPCG(seed, 0)), pins: map[sample.Group]sample.Spans{}}
				for range 1500 {
					m.step()
				}
			})
		})
	}
}

func (m *model) step() {
	switch n := m.rng.IntN(200); {
	case n < 100:
		m.append()
	case n < 160:
		time.Sleep(time.Duration(m.rng.Int64N(int64(1500 * time.Millisecond))))
	case n < 180:
		m.checkRead()
	case n < 184:
		m.checkScans()
	case n < 192:
		m.movePins()
	case n < 194:
		m.Hurry()
	case n < 198:
		m.disk.Slow([]time.Duration{0, 10 * time.Millisecond, 700 * time.Millisecond}[m.rng.IntN(3)])
		m.disk.Break(m.rng.IntN(8) == 0)
	default:
		m.crash()
	}
}

func (m *model) someKinds() (kinds sample.Kinds) {
	for kinds == "" {
		for kind := range allKinds.All() {
			if m.rng.IntN(3) > 0 {
				kinds = kinds.Or(sample.KindsOf(kind))
			}
		}
	}
	return kinds
}

// someSpan is up to length long, and ends up to age ago. Whole seconds make ends meet often.
func (m *model) someSpan(age, length int) sample.Span {
	to := (sample.Now()/sample.Second - sample.Time(m.rng.IntN(age))) * sample.Second
	return sample.Span{From: to - sample.Time(1+m.rng.IntN(length))*sample.Second, To: to}
}

func (m *model) append() {
	turbine := m.rng.IntN(turbines)
	span := m.someSpan([]int{1, 1, 1, 200}[m.rng.IntN(4)], 3)
	e := m.entry(Batch, 0, turbine, m.someKinds(), span)
	if turbine > 0 {
		e = m.entry(Field, []Flags{0, 0, 0, Changes, Changes, Carry}[m.rng.IntN(6)], turbine, e.Kinds, span)
	}
	stamp, err := m.Append(e)
	if err != nil {
		if !m.Stalled() {
			m.t.Fatalf("it refuses (%v) but is not stalled", err)
		}
		return
	}
	if len(m.all) > 0 && stamp <= m.all[len(m.all)-1].stamp {
		m.t.Fatal("a stamp did not rise")
	}
	m.all = append(m.all, record{stamp: stamp, Entry: e})
}

// movePins drops some pins, and adds some over recent times, of which nothing can have been dropped.
func (m *model) movePins() {
	pins := map[sample.Group]sample.Spans{}
	for turbine := range turbines {
		for kind := range allKinds.All() {
			group := sample.Group{Turbine: turbine, Kind: kind}
			if m.rng.IntN(20) > 0 {
				pins[group] = m.pins[group]
			}
			if m.rng.IntN(6) == 0 {
				pins[group] = pins[group].Add(m.someSpan(10, 10))
			}
		}
	}
	m.pins = pins
	m.Pin(pins)
}

func (m *model) crash() {
	synced := m.Synced()
	m.cutPower(m.rng)
	var survivors []Stamp
	for stamp := range m.Since(synced) {
		survivors = append(survivors, stamp)
	}
	m.all = slices.DeleteFunc(m.all, func(r record) bool { return r.stamp > synced && !slices.Contains(survivors, r.stamp) })
	if problems := m.Usage().Problems; problems != nil {
		m.t.Fatalf("a power cut was taken for %v", problems)
	}
}

// reach is how far a record is in force, by the plain rule.
func (m *model) reach(r record, kind sample.KindID) sample.Span {
	span := r.Span
	if !r.lasts() {
		return span
	}
	span.To = sample.Forever
	for _, c := range m.all {
		if c.Flags&Carry != 0 && c.Turbine == r.Turbine && c.Kinds.Has(kind) && c.stamp > r.stamp && c.Span.To >= r.Span.To {
			span.To = min(span.To, c.Span.To)
		}
	}
	return span
}

func (m *model) mustStay(r record, kind sample.KindID) bool {
	reach := m.reach(r, kind)
	pinned := m.pins[sample.Group{Turbine: r.Turbine, Kind: kind}].Meets(reach)
	young := time.Since(r.Arrived.UTC()) < recent
	return m.budget == unlimited || young || reach.To == sample.Forever || pinned && m.pinBudget == unlimited
}

func (m *model) checkRead() {
	q := Query{Turbine: m.rng.IntN(turbines), Kinds: m.someKinds(), Span: m.someSpan(400, 60), Arrived: m.rng.IntN(4) == 0}
	found := m.Read(q)
	for kind := range q.Kinds.All() {
		lost := lostSpans(found, kind)
		var had sample.Spans
		var next *record
		covered := false
		for _, r := range m.all {
			if r.Turbine != q.Turbine || !r.Kinds.Has(kind) {
				continue
			}
			reach, present := m.reach(r, kind), has(found.Entries, r.Entry, kind)
			had = had.Add(r.Span)
			if meet(reach, q.Span) && !present && !lost.Covers(reach.Clip(q.Span)) {
				m.t.Fatalf("%+v: kind %d of %+v is neither there nor lost (%v)", q, kind, r, lost)
			}
			wanted := meet(reach, q.Span) || q.Arrived && q.Span.Has(r.Arrived)
			if wanted && !present && m.mustStay(r, kind) {
				m.t.Fatalf("%+v: kind %d of %+v should have stayed", q, kind, r)
			}
			if r.Form == Batch && r.Span.From >= q.Span.To && (next == nil || r.Span.From < next.Span.From) {
				next = &r
			}
			covered = covered || r.Span.Has(q.Span.To)
		}
		if q.Turbine == 0 && len(lost.Minus(had)) > 0 {
			m.t.Fatalf("%+v: kind %d never had %v", q, kind, lost.Minus(had))
		}
		if next != nil && !covered && m.mustStay(*next, kind) {
			alike := func(e Entry) bool { return e.Kinds.Has(kind) && e.Span.From == next.Span.From }
			if !slices.ContainsFunc(found.Entries, alike) {
				m.t.Fatalf("%+v: kind %d lacks the next batch, %+v", q, kind, next)
			}
		}
	}
	m.checkTrue(found.Entries)
}

// checkTrue checks that entries are ones that were appended.
func (m *model) checkTrue(entries []Entry) {
	for _, e := range entries {
		i := slices.IndexFunc(m.all, func(r record) bool { return r.ID == e.ID })
		for kind := range e.Kinds.All() {
			if i < 0 || !has([]Entry{e}, m.all[i].Entry, kind) {
				m.t.Fatalf("%+v was never appended", e)
			}
		}
	}
}

func (m *model) checkScans() {
	after := Stamp(m.someSpan(300, 1).To)
	var stamps []Stamp
	for stamp := range m.Since(after) {
		stamps = append(stamps, stamp)
	}
	if !slices.IsSorted(stamps) || len(stamps) > 0 && stamps[0] <= after {
		m.t.Fatalf("Since(%d) gave %v", after, stamps)
	}

	turbine, kinds := m.rng.IntN(turbines), m.someKinds()
	var exported []Entry
	for before := m.Last() + 1; before != 0; {
		var parts [][]Header
		parts, before = m.Before(before)
		for _, part := range parts {
			if part[0].Turbine != turbine {
				continue
			}
			for i := range part {
				part[i].Kinds = part[i].Kinds.And(kinds)
			}
			for _, loaded := range m.Load(part) {
				exported = append(exported, loaded.Entry)
			}
		}
	}
	m.checkTrue(exported)

	for _, r := range m.all {
		for kind := range r.Kinds.And(kinds).All() {
			if r.Turbine != turbine || !m.mustStay(r, kind) {
				continue
			}
			if !has(exported, r.Entry, kind) || r.stamp > after && !slices.Contains(stamps, r.stamp) {
				m.t.Fatalf("Before or Since lacks kind %d of %+v", kind, r)
			}
			if m.Holds([]Entry{r.Entry}).Lacks[0].Has(kind) {
				m.t.Fatalf("Holds denies kind %d of %+v", kind, r)
			}
		}
	}
}
