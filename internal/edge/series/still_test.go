package series

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// drawCalm makes up a gateway whose switches seldom change, and whose signs of life may pause or come late.
func drawCalm(seed uint64) *drawer {
	const gateway = 7
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 9)), story: story{shape: Shape{Kind: kind, Sensors: 3, Period: second, OnChange: true}}}
	ahead := pick(d, 0, 0, 100*ms, 900*ms)
	d.send(0, Reading{Time: t0, Gateway: gateway, Mode: Follow})
	for t := sample.Time(0); t < storyLength; t += 100 * ms {
		if d.oneIn(300) {
			t += d.upTo(6 * second)
		}
		arrived := t + 100*ms + d.upTo(20*ms)
		if d.oneIn(100) {
			arrived += d.delay()
		}
		for sensor := range uint16(3) {
			if t == 0 || d.oneIn(200) {
				d.send(arrived, Reading{Time: t0 + ahead + t + ms, Sensor: sensor, Gateway: gateway, Value: float64(d.IntN(2))})
			}
		}
		d.live(arrived, between(ahead+t, ahead+t+100*ms), gateway)
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

// expectStillAsEver returns the share of a story's stretches that needed no look at a sensor.
func expectStillAsEver(t *testing.T, d *drawer) float64 {
	t.Helper()
	feed, plain, arrived := NewFeed(d.shape, nil, t0), NewFeed(d.shape, nil, t0), 0
	var given, spared float64
	for now := t0; now < t0+storyLength && d.shape.OnChange; now += d.upTo(120 * ms) {
		for ; arrived < len(d.entries) && d.entries[arrived].Arrived <= now; arrived++ {
			feed.Add(&d.entries[arrived])
			plain.Add(&d.entries[arrived])
		}
		goOn := d.oneIn(2)
		for _, take := range []func(*Feed) (Stretch, bool){
			func(f *Feed) (Stretch, bool) { return f.Take(now, goOn) }, func(f *Feed) (Stretch, bool) { return f.TakeHeard(now) },
		} {
			plain.group.isStill(plain.through)
			plain.group.still.isFound, feed.group.columns = false, nil
			got, isGiven := take(feed)
			want, _ := take(plain)
			if len(got.Runs)+len(want.Runs) == 0 {
				got.Runs = want.Runs
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("at %d it gives %+v, and not %+v", now-t0, got, want)
			}
			if isGiven {
				if given++; feed.group.columns == nil {
					spared++
				}
			}
		}
	}
	return spared / given
}

func TestAStillGroupGivesWhatItsSensorsWould(t *testing.T) {
	check := func(t *testing.T, d *drawer) { expectStillAsEver(t, d) }
	t.Run("any", func(t *testing.T) { forStories(t, check) })
	t.Run("doubts", func(t *testing.T) { forDoubts(t, check) })
}

func TestCalmSwitchesAreSeldomLookedAt(t *testing.T) {
	var spared float64
	for seed := range *stories {
		spared += expectStillAsEver(t, drawCalm(seed)) / float64(*stories)
	}
	if spared < 0.5 {
		t.Errorf("only %.2f of their stretches came without a look", spared)
	}
}
