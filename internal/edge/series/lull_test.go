package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// expectLullsHideNothing returns the share of the time for which a feed was lulled.
func expectLullsHideNothing(t *testing.T, d *drawer, values stage.Range) float64 {
	t.Helper()
	feed, arrived := NewFeed(d.shape, nil, t0), 0
	var steps, lulled float64
	for now := t0; now < t0+storyLength; now += d.upTo(200 * ms) {
		for ; arrived < len(d.entries) && d.entries[arrived].Arrived <= now; arrived++ {
			feed.Add(&d.entries[arrived])
		}
		if steps++; !feed.IsLulled(now) {
			if _, ok := feed.Take(now, true); ok {
				feed.SkipHeard(now)
				feed.Lull(Lull{Until: sample.Forever, Values: values})
			}
			continue
		}
		lulled++
		withheld, _ := feed.clone().Take(now, true)
		if has := stage.RangeOf(withheld.Runs); !values.Covers(has) || now-feed.Through() > longestLull {
			t.Fatalf("at %d it withholds %v since %d", now-t0, has, feed.Through()-t0)
		}
	}
	return lulled / steps
}

func TestALullHidesNoValueBeyondItsRange(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		expectLullsHideNothing(t, d, pick(d, stage.Range{Low: 0, High: 1}, stage.Range{Low: 1, High: 2}, stage.Range{Low: 0, High: 2.02}, stage.Range{Low: 0, High: 0}))
	})
}

func TestEachFormOfACalmSourceIsLulled(t *testing.T) {
	for form := range 3 {
		d := drawCalm(2)
		if form > 0 {
			d.story = story{shape: tenHertz}
		}
		for at := 100 * ms; form > 0 && at < storyLength; at += 100 * ms {
			if form == 1 {
				d.send(at, says(at, 1))
			} else {
				d.batch(at, between(at-100*ms, at), 1, "")
			}
		}
		if share := expectLullsHideNothing(t, d, stage.Range{Low: 0, High: 3}); share < 0.5 {
			t.Errorf("form %d was lulled for %.2f of the time", form, share)
		}
	}
}

// A pause in a gateway's signs of life, as a blackout leaves, makes its values unsure for all later times.
func TestSwitchesThatAreUnsureAreLulledToo(t *testing.T) {
	const gateway = 7
	d := &drawer{Rand: drawCalm(2).Rand, story: story{shape: Shape{Kind: kind, Sensors: 1, Period: second, OnChange: true}}}
	d.send(0, Reading{Time: t0, Gateway: gateway, Mode: Follow})
	d.send(100*ms, Reading{Time: t0 + ms, Gateway: gateway, Value: 1})
	for at := 100 * ms; at < storyLength; at += 100 * ms {
		if at < second || at > 8*second {
			d.live(at, between(at-100*ms, at), gateway)
		}
	}
	if share := expectLullsHideNothing(t, d, stage.Range{Low: 0, High: 3}); share < 0.5 {
		t.Errorf("they were lulled for %.2f of the time", share)
	}
}

func TestALullOfSwitchesHidesNoValueBeyondItsRange(t *testing.T) {
	for seed := range uint64(50) {
		expectLullsHideNothing(t, drawCalm(seed), stage.Range{Low: float64(seed % 2), High: float64(seed % 2)})
	}
}
