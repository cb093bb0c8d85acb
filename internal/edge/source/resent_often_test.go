package source_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const ofSilence = "read nacelle temp | alert if silent for 10s"

// cost is the work of all edges.
type cost struct{ decodes, bytes, headers atomic.Int64 }

func counted(t *testing.T) *cost {
	c := new(cost)
	series.Decodes, log.BytesRead, log.HeadersRead = &c.decodes, &c.bytes, &c.headers
	t.Cleanup(func() { series.Decodes, log.BytesRead, log.HeadersRead = nil, nil, nil })
	return c
}

func (c *cost) take() map[string]int64 {
	return map[string]int64{"decodes": c.decodes.Swap(0), "bytes read": c.bytes.Swap(0), "headers read": c.headers.Swap(0)}
}

// wantNoGrowth compares a cost at one size and at ten times it.
func wantNoGrowth(t *testing.T, small, large map[string]int64) {
	t.Helper()
	t.Logf("%v at one size, and %v at ten times that", small, large)
	for what, count := range large {
		if count > small[what]*3/2 {
			t.Errorf("%s grew from %d to %d", what, small[what], count)
		}
	}
}

// resendFrom has a gateway that got no answer go to the next edge, and send 24 s again. That edge cuts them in its own way.
func (f *farm) resendFrom(from sample.Time, try int) {
	length := sample.Time(2 + try%3)
	for s := from; s < from+24; s += length {
		f.sendLively(edges[try%3], s, s+length)
	}
	time.Sleep(4 * time.Second)
}

func TestTheHundredthResendCostsWhatAnEarlyOneDid(t *testing.T) {
	for name, rule := range map[string]string{"a limit": "read nacelle temp | alert if above 900", "a silence": ofSilence} {
		t.Run(name, func(t *testing.T) {
			work := counted(t)
			story(t, func(f *farm) {
				f.SetRule(rule)
				f.route(edges...)
				for s := range sample.Time(40) {
					f.runUntil(s + 1)
					f.sendLively("c", s, s+1)
				}
				f.runUntil(100)
				tries := 0
				costUpTo := func(last int) map[string]int64 {
					for ; tries < last; tries++ {
						if tries == last-6 {
							work.take()
						}
						f.resendFrom(40, tries)
					}
					costs := work.take()
					costs["bytes held"] = f.stages["a"].BytesHeldFor(nacelle)
					return costs
				}
				wantNoGrowth(t, costUpTo(12), costUpTo(120))
			})
		})
	}
}

// A script that has no answer keeps its samples, and sends them all again with the next.
func TestAResendThatGrowsCostsOnlyItsOwnLength(t *testing.T) {
	work := counted(t)
	story(t, func(f *farm) {
		sent := sample.Time(0)
		costOfASecondUpTo := func(last sample.Time) map[string]int64 {
			for ; sent < last; sent += 2 {
				f.runUntil(sent + 2)
				work.take()
				f.sendLively("c", 0, sent+2)
			}
			return map[string]int64{"decodes": work.decodes.Load() / int64(last), "bytes read": work.bytes.Load() / int64(last)}
		}
		wantNoGrowth(t, costOfASecondUpTo(20), costOfASecondUpTo(200))
	})
}

func TestATestOfSilenceHearsEachResendAsAReadOfTheLogsDoes(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule(ofSilence)
		f.route(edges...)
		for s := range sample.Time(40) {
			f.runUntil(s + 1)
			f.sendLively("c", s, s+1)
		}
		for try := range 6 {
			f.resendFrom(16, try)
		}
		f.runUntil(80)
		span := f.span(35, 75)
		var pushed []sample.Time
		f.mu.Lock()
		for _, p := range f.pushes {
			pushed = append(pushed, edgetest.Times(p.Hearings())...)
		}
		f.mu.Unlock()
		pushed = slices.DeleteFunc(pushed, func(at sample.Time) bool { return !span.Has(at) })
		_, seen := f.late()
		read, err := f.stages["c"].Fetch(f.t.Context(), nacelle, span, true, seen)
		if err != nil {
			t.Fatal(err)
		}
		if want := edgetest.Times(read.Hearings()); !slices.Equal(pushed, want) || want[len(want)-1] < f.at(60) {
			t.Errorf("the task has heard %d times, and a read has %d", len(pushed), len(want))
		}
	})
}

// It has waited between two edges for longer than the channel does.
func TestAResendThatIsHeardBehindTheFrontierIsListedAsLate(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule(ofSilence)
		f.route(edges...)
		for s := range sample.Time(40) {
			f.runUntil(s + 1)
			f.sendLively("c", s, s+1)
		}
		f.runUntil(48)
		e := f.lively(36, 40)
		f.runUntil(56)
		f.keep("b", e)
		f.runUntil(58)
		if late, _ := f.late(); !late.Covers(sample.Span{From: e.Arrived - 1, To: e.Arrived}) {
			t.Errorf("the ledger lists %v as late, from %v", late, f.t0)
		}
	})
}
