package link

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// flights sends a packet every millisecond, and returns how long each took. A lost one took zero.
func flights(l *Link, size int, length time.Duration) []time.Duration {
	took := make([]time.Duration, length/time.Millisecond)
	for i := range took {
		sent := time.Now()
		l.Up.Send(size, func() { took[i] = time.Since(sent) })
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second)
	l.Close()
	return took
}

func TestAHandoverLosesAllAndBringsANewDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := Conditions{Bits: 1e9, RoundTrip: 40 * time.Millisecond, QueueBytes: 1e5}
		c.Handovers = Handovers{Every: time.Second, For: 100 * time.Millisecond, Epoch: time.Now().Add(2 * time.Second).UnixNano(), TopRoundTrip: 80 * time.Millisecond}
		delays := map[time.Duration]bool{}
		for i, took := range flights(start(t, c), 100, 4*time.Second) {
			if lost := took == 0; lost != (i%1000 < 100) || !lost && !within(took.Seconds(), 0.02, 0.0401) {
				t.Fatalf("the packet of %d ms took %v", i, took)
			}
			delays[took] = true
		}
		if len(delays) != 1+4 {
			t.Errorf("four satellites gave the delays %v", delays)
		}
	})
}

func TestLowOrbitReordersByUpTo15ms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took := slices.DeleteFunc(flights(start(t, LowOrbit()), 100, 2*time.Second), func(d time.Duration) bool { return d == 0 })
		if least, most := slices.Min(took), slices.Max(took); !within(least.Seconds(), 0.020, 0.021) || !within(most.Seconds(), 0.034, 0.036) {
			t.Errorf("packets took from %v to %v", least, most)
		}
	})
}

func TestAFullLineSendsItsCapacityAtChangingRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := LowOrbit()
		c.Handovers.Every = time.Second
		l := start(t, c)
		var rates []float64
		for range 30 {
			from, before := time.Now(), l.Stats().Up.Bytes
			for range 25 {
				for range 100 { // 30 Mbps.
					l.Up.Send(mtu, func() {})
				}
				time.Sleep(40 * time.Millisecond)
			}
			sent, want := 8*float64(l.Stats().Up.Bytes-before), c.Capacity(1, from, time.Now())
			if math.Abs(sent/want-1) > 0.01 {
				t.Errorf("sent %.0f bits in a second that has room for %.0f", sent, want)
			}
			rates = append(rates, want)
		}
		if least, most := slices.Min(rates), slices.Max(rates); !within(least, 5e6, 9e6) || !within(most, 21e6, 25e6) {
			t.Errorf("the rates ran from %.0f to %.0f", least, most)
		}
	})
}

func TestImpossibleHandoversAreRefused(t *testing.T) {
	for _, h := range []Handovers{
		{TopBits: 9e6}, {For: time.Second}, {Every: -time.Second}, {Every: time.Second, For: time.Second},
		{Every: time.Second, TopBits: 1e6}, {Every: time.Second, TopBits: math.NaN()}, {Every: time.Second, TopRoundTrip: time.Millisecond},
	} {
		c := Standard()
		if c.Handovers = h; c.check() == nil {
			t.Errorf("took %+v", h)
		}
	}
}
