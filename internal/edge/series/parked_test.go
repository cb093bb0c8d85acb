package series

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// cutOff keeps back what a story's gateway sends in an outage. That then comes at ten times its pace, ahead of live entries or among them.
func (d *drawer) cutOff() {
	from, isLiveFirst := t0+5*second+d.upTo(10*second), d.oneIn(2)
	back := from + pick(d, 4*second, 15*second, 35*second)
	for i := range d.entries {
		if e := &d.entries[i]; e.Arrived > from && (e.Arrived < back || !isLiveFirst) {
			e.Arrived = max(e.Arrived, back+(e.Arrived-from)/10)
		}
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
}

// twoFrontiers plays a channel, and holds all that its feeds give and say against the log.
type twoFrontiers struct {
	*testing.T
	*drawer
	had     []log.Entry
	feed    *Feed
	parked  *Parked
	doubted sample.Time
	// These count the entries that landed behind the feed's frontier, and those that a parked one had in order.
	late, inOrder int
}

func (c *twoFrontiers) advance(now sample.Time, goOn bool) {
	for {
		if c.parked == nil && goOn {
			c.parked = c.feed.Park(now, false)
		} else if c.parked != nil {
			if stretch, ok := c.parked.Take(now, c.feed.Through(), false); ok {
				c.expectLogged(stretch, false)
			}
			if c.parked.feed.through == c.feed.through {
				c.parked = nil
			}
		}
		stretch, ok := c.feed.Take(now, goOn)
		if !ok {
			c.feed.SkipHeard(now)
			return
		}
		if !c.shape.OnChange { // Only periodic entries pass it by.
			c.expectLogged(stretch, c.feed.heard == stretch.Span.To)
		}
	}
}

func (c *twoFrontiers) expectLogged(stretch Stretch, heard bool) {
	c.Helper()
	got, want := tell(c.shape, stretch), tell(c.shape, Read(c.had, c.shape, stretch.Span, heard))
	if !heard {
		got.Heard = want.Heard
	}
	if difference := got.differs(want); difference != "" {
		c.Fatalf("in %v, with hearings %t: %s", stretch.Span, heard, difference)
	}
}

func (c *twoFrontiers) add(e *log.Entry) {
	before := c.had
	c.had = append(c.had, *e)
	replays := ReplaysIn(e, kind)
	c.doubted = max(c.doubted, replays.Doubted)
	c.feed.SetDoubtedThrough(c.doubted)
	if e.Flags == log.Changes && replays.From > c.doubted {
		expectSame(c.T, tell(c.shape, Read(c.had, c.shape, all, true)), tell(c.shape, Read(before, c.shape, all, true)))
	}
	isBehind := c.feed.Add(e)
	isInOrder := c.parked != nil && c.parked.Add(e, e.Data, c.feed, isBehind, e.Arrived)
	if !isBehind {
		return
	}
	if c.late++; isInOrder {
		c.inOrder++
	}
	if c.late > 10 && e.Flags == 0 && !c.oneIn(10) {
		return
	}
	if confined := c.feed.Confined(); !confined.Empty() {
		for _, same := range (sample.Spans{confined}).Holes(sample.Span{From: t0, To: c.feed.through}) {
			expectSame(c.T, samplesAndHoles(c.had, c.shape, same), samplesAndHoles(before, c.shape, same))
		}
	}
	if isInOrder {
		given := sample.Span{From: t0, To: c.parked.feed.through}
		expectSame(c.T, samplesAndHoles(c.had, c.shape, given), samplesAndHoles(before, c.shape, given))
	}
	if heard := (sample.Span{From: t0, To: c.feed.heard}); c.feed.IsHeardAhead(0) {
		got, want := tell(c.shape, Read(c.had, c.shape, heard, true)), tell(c.shape, Read(before, c.shape, heard, true))
		if !reflect.DeepEqual(got.Heard, want.Heard) {
			c.Fatalf("the entry of %v, which came at %v, changes hearings up to %v", e.Span, e.Arrived, heard.To)
		}
	}
}

func playOutage(t *testing.T, d *drawer) *twoFrontiers {
	d.cutOff()
	c, now := &twoFrontiers{T: t, drawer: d, feed: NewFeed(d.shape, nil, t0), doubted: 1}, t0
	for i := range d.entries {
		e := &d.entries[i]
		for ; now < e.Arrived; now += 500 * ms {
			c.advance(now, true)
		}
		if c.add(e); c.feed.IsOutdated() {
			break
		}
		c.advance(e.Arrived, false)
	}
	return c
}

func TestAParkedFrontierGivesWhatTheLogHas(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) { playOutage(t, d) })
}

func TestMostOfASteadyBacklogComesInOrder(t *testing.T) {
	t.Parallel()
	var late, inOrder int
	for seed := range *stories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := playOutage(t, drawSteady(seed))
			late, inOrder = late+c.late, inOrder+c.inOrder
		})
	}
	if inOrder < late/4 {
		t.Errorf("only %d of %d late entries came in order", inOrder, late)
	}
}

func TestOnlyAnExactResendOfAPassedBatchIsInOrder(t *testing.T) {
	for incarnation, want := range map[uint32]int{1: 1, 2: 0} {
		d := &drawer{story: story{shape: Shape{Kind: kind, Sensors: 2, Period: 100 * ms}}}
		c := &twoFrontiers{T: t, drawer: d, feed: NewFeed(d.shape, nil, t0), doubted: 1}
		c.add(d.batch(second, between(0, second), 1, ""))
		c.advance(t0+second, false)
		c.advance(t0+10*second, true)
		if c.add(d.batch(10*second, between(0, second), incarnation, "")); c.late != 1 || c.inOrder != want {
			t.Errorf("of the source's run %d, %d batches came late, and %d in order", incarnation, c.late, c.inOrder)
		}
	}
}

func TestAChangeLateInABacklogIsNoNewsToATestOfSilence(t *testing.T) {
	const back = sample.Minute
	d := &drawer{story: story{shape: switches}}
	c := &twoFrontiers{T: t, drawer: d, feed: NewFeed(d.shape, nil, t0), doubted: 1}
	c.feed.Add(d.send(0, says(0, 0), Reading{Time: t0, Mode: Follow}))
	c.feed.Add(d.live(second, between(0, second), 0))
	c.feed.Take(t0+back, true)
	c.feed.Add(d.send(back, Reading{Time: t0 + back, Mode: Follow}))
	for n := sample.Time(1); n < 25; n++ {
		c.feed.Add(d.live(back+n*second, between(back+(n-1)*second, back+n*second), 0))
		c.feed.Take(t0+back+n*second, true)
	}
	c.had = slices.Clone(d.entries)
	if c.add(d.send(back+25*second, says(50*second+500*ms, 1))); !c.feed.IsHeardAhead(0) {
		t.Error("it may have changed hearings behind their frontier")
	}
}

// memoryOf adds the slices, maps and pointers that can be reached from a value, but for entries and their bytes.
func memoryOf(v reflect.Value, path string, all map[uintptr]string) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[*log.Entry](), v.Type() == reflect.TypeFor[[]byte]():
	case kind == reflect.Struct:
		for i := range v.NumField() {
			memoryOf(v.Field(i), path+"."+v.Type().Field(i).Name, all)
		}
	case kind == reflect.Pointer && !v.IsNil():
		all[v.Pointer()] = path
		memoryOf(v.Elem(), path, all)
	case kind == reflect.Slice && v.Cap() > 0:
		all[v.Pointer()] = path
		for i := range v.Len() {
			memoryOf(v.Index(i), path, all)
		}
	case kind == reflect.Map && !v.IsNil():
		all[v.Pointer()] = path
		for _, value := range v.Seq2() {
			memoryOf(value, path, all)
		}
	}
}

func TestAFeedSharesNoMemoryWithItsClone(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		feed := NewFeed(d.shape, d.entries, t0+storyLength/2)
		feed.Take(t0+storyLength, true)
		original, cloned := map[uintptr]string{}, map[uintptr]string{}
		memoryOf(reflect.ValueOf(feed), "", original)
		memoryOf(reflect.ValueOf(feed.clone()), "", cloned)
		for at, path := range cloned {
			if _, isShared := original[at]; isShared {
				t.Errorf("both have %s", path)
			}
		}
	})
}
