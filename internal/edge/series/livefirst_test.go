package series

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// liveFirst is a gateway that sends what it has kept from an outage, or has had no answer for, between its live samples.
type liveFirst struct {
	*rand.Rand
	entries    []log.Entry
	live, kept []Reading
}

func (g *liveFirst) send(now sample.Time, queue *[]Reading, most int) {
	message := (*queue)[:min(len(*queue), most)]
	if *queue = (*queue)[len(message):]; len(message) == 0 {
		return
	}
	e := log.Entry{ID: log.ID{Taker: 1, Number: uint64(len(g.entries) + 1)}, Form: log.Field, Arrived: now, Kinds: sample.KindsOf(0)}
	for _, r := range message {
		e.Span = e.Span.Hull(sample.Span{From: r.Time - 1, To: r.Time})
	}
	e.Data = log.AppendSection(nil, 0, AppendReadings(nil, message))
	g.entries = append(g.entries, e)
}

// drawnLiveFirst has a right clock and steady live samples, unless it has faults. Its backlog comes at changing speeds, at times just the clock's.
func drawnLiveFirst(dice *rand.Rand, outage sample.Time, hasFaults bool) []log.Entry {
	const period = 100 * ms
	g, back := liveFirst{Rand: dice}, watchBegins+15*second+outage
	var wrong, delay, quietUntil, deafUntil sample.Time
	every, most, levels := 5, 5, 1+dice.IntN(2)*100
	for now, tick := watchBegins, 0; now < back+sample.Minute; now, tick = now+period, tick+1 {
		switch draw, some := g.IntN(500), sample.Time(1+g.IntN(150))*period; {
		case draw < 5:
			every, most = []int{1, 2, 5, 5, 5, 10}[g.IntN(6)], []int{1, 5, 5, 5, 30}[g.IntN(5)]
		case !hasFaults:
		case draw == 5:
			wrong += []sample.Time{some, -some, -5 * some, -outage / 2}[g.IntN(4)] + sample.Time(g.IntN(2)*g.IntN(100))*ms
		case draw == 6:
			quietUntil = now + some
		case draw == 7:
			deafUntil = now + some
		case draw == 8:
			delay = sample.Time(g.IntN(2)) * some / 3
		case draw == 9 && len(g.entries) > 0:
			for r := range readingsOf(&g.entries[len(g.entries)-1], 0) {
				g.kept = append([]Reading{*r}, g.kept...)
			}
		}
		r := Reading{Time: now + wrong, Value: float64(g.IntN(levels))}
		if now > back-outage && now < back {
			g.kept = append(g.kept, r)
			continue
		}
		if g.live = append(g.live, r); now < deafUntil {
			continue
		}
		if due := len(g.live) - int(delay/period); now >= quietUntil && due > 0 {
			g.send(now+10*ms, &g.live, due)
		}
		if now >= back && tick%every == 0 {
			g.send(now+sample.Time(20+g.IntN(40))*ms, &g.kept, most)
		}
	}
	return g.entries
}

// The first run ends, and the second begins, in one flush. They have no stamp in common.
func TestAStepFarBackWithinAFlushIsEvidence(t *testing.T) {
	var g liveFirst
	for i := range 150 {
		r := Reading{Time: tenth(i), Value: lively(i)}
		if i >= 110 {
			r.Time -= sample.Hour
		}
		if g.live = append(g.live, r); i == 109 {
			g.send(tenth(150), &g.live, 50)
		} else if i%50 == 49 {
			g.send(tenth(i+1), &g.live, 50)
		}
	}
	if c := Correct(g.entries, []Shape{oneSensor}, Lineages{}, sample.KindsOf(0), dating.Terms{Settled: tenth(100)}, tenth(150)); len(c.Clocks) != 1 {
		t.Errorf("it finds the clocks %+v", c.Clocks)
	}
}

func drawnOutage(dice *rand.Rand) sample.Time {
	return []sample.Time{3, 12, 20, 20, 40, 40, 70, 640}[dice.IntN(8)] * second
}

func TestABacklogBesideLiveSamplesIsNoEvidence(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 5))
		entries := drawnLiveFirst(dice, drawnOutage(dice), false)
		if found, _ := searchInSlices(entries, []Shape{oneSensor}, 7*second); found {
			t.Errorf("seed %d has some", seed)
		}
	}
}

func TestDatingChangesNoBacklogBesideLiveSamplesWithoutEvidence(t *testing.T) {
	shapes, plain, changed := []Shape{oneSensor}, 0, 0
	for seed := range 5 * *stories {
		dice := rand.New(rand.NewPCG(seed, 6))
		entries := drawnLiveFirst(dice, drawnOutage(dice), true)
		entries = entries[:1+dice.IntN(len(entries))]
		terms, now := dating.Terms{Settled: entries[dice.IntN(len(entries))].Arrived - 1}, entries[len(entries)-1].Arrived
		full := newCorrector(entries, Lineages{}, terms, now).correct(shapes, sample.KindsOf(0))
		found, _ := searchInSlices(entries, shapes, sample.Time(1+dice.IntN(30))*second)
		switch isEmpty := reflect.DeepEqual(*full, Correction{Unsettled: full.Unsettled}); {
		case !found && !IsEvident(entries, Lineages{}, terms):
			if plain++; !isEmpty {
				t.Errorf("seed %d has no evidence, and yet gets %d clocks and %d copies", seed, len(full.Clocks), len(full.Copies))
			}
		case !isEmpty:
			changed++
		}
	}
	if t.Log(plain, changed); plain < int(*stories) || changed < int(*stories)/5 {
		t.Errorf("%d gateways gave no evidence, and %d were corrected", plain, changed)
	}
}

// playToANewFeed begins one in the middle of some entries, as after a lane's move, and gives it the rest. It calls added after each.
func playToANewFeed(entries []log.Entry, first int, added func(i int, f *Feed)) (given []Stretch) {
	began := entries[first].Arrived
	history := slices.DeleteFunc(slices.Clone(entries[:first]), func(e log.Entry) bool { return e.Arrived < began-30*second })
	f := NewFeed(oneSensor, history, began-2*second)
	for i := first; i < len(entries); i++ {
		f.Add(&entries[i])
		added(i, f)
		if stretch, ok := f.Take(entries[i].Arrived, true); ok {
			given = append(given, stretch)
		}
	}
	return given
}

func TestANewFeedConfinesABacklogFromBeforeItBegan(t *testing.T) {
	for seed := range uint64(8) {
		dice := rand.New(rand.NewPCG(seed, 7))
		entries := drawnLiveFirst(dice, 70*second, false)
		first := slices.IndexFunc(entries, func(e log.Entry) bool { return e.Arrived > watchBegins+88*second })
		unconfined := 0
		given := playToANewFeed(entries, first, func(i int, f *Feed) {
			switch e := &entries[i]; {
			case e.Arrived-e.Span.To < 20*second:
			case f.Confined().Empty():
				unconfined++
			case dice.IntN(20) == 0 || e.Span.To > watchBegins+84*second:
				for _, same := range (sample.Spans{f.Confined()}).Holes(sample.Span{From: watchBegins, To: e.Arrived}) {
					expectSame(t, samplesAndHoles(entries[:i+1], oneSensor, same), samplesAndHoles(entries[:i], oneSensor, same))
				}
			}
		})
		if unconfined > 2 {
			t.Errorf("seed %d: %d entries must be sifted", seed, unconfined)
		}
		span := given[0].Span.Hull(given[len(given)-1].Span)
		expectSame(t, tell(oneSensor, given...), tell(oneSensor, readAny(entries, oneSensor, span, true)))
	}
}

// It reads all that is in doubt, but no sample more often because there are more.
func TestALookWithEvidenceDecodesEachSampleAFewTimes(t *testing.T) {
	const most = 5
	Decodes = new(atomic.Int64)
	defer func() { Decodes = nil }()
	shape := Shape{Sensors: 10, Period: second / 10}
	for _, length := range []sample.Time{sample.Minute, 10 * sample.Minute} {
		entries := upload(shape, length, 30*second)
		Decodes.Store(0)
		c := Correct(entries, []Shape{shape}, Lineages{}, sample.KindsOf(0), dating.Terms{}, t0)
		if each := Decodes.Load() / int64(shape.Sensors) / int64(length/shape.Period); each > most || len(c.Copies) == 0 {
			t.Errorf("each sample of %v s cost %d decodes, for %d copies", length.Seconds(), each, len(c.Copies))
		}
	}
}
