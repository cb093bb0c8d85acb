package keep_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestATwinsBacklogThatComesInOrderIsLookedForInNoLog(t *testing.T) {
	log.HeadersRead = new(atomic.Int64)
	defer func() { log.HeadersRead = nil }()
	cost := func(messages sample.Time) (headers int64) {
		story(t, func(f *farm) {
			origin := sample.Now() - sample.Hour
			f.sendTwin("a", origin, 1, 10)
			time.Sleep(time.Minute)
			before := log.HeadersRead.Load()
			for n := range messages {
				f.sendTwin("a", origin, 10*n+11, 10*n+20)
				f.sendTwin("c", origin, 10*n+11, 10*n+20)
			}
			headers = log.HeadersRead.Load() - before
		})
		return headers
	}
	if few, many := cost(5), cost(50); many > few {
		t.Errorf("it looks at %d headers, and at %d for ten times the backlog", few, many)
	}
}

// A leg that has left the failed edge resends its last seconds, whose first copies the new primary got as the standby.
func TestANewPrimaryLogsNoResendOfATwinAndAcknowledgesItFromTwoDisks(t *testing.T) {
	story(t, func(f *farm) {
		origin := sample.Now() - sample.Second
		f.sendTwin("a", origin, 1, 10)
		time.Sleep(time.Second)
		f.powerOff("a")
		f.Evict("a")
		f.route("b", "c")
		f.machines["c"].SyncTakes.Store(int64(time.Second))
		resends := []*sent{f.sendTwin("b", origin, 1, 5), f.sendTwin("b", origin, 6, 15)}
		time.Sleep(500 * time.Millisecond)
		if resends[0].acks.Load()+resends[1].acks.Load() > 0 {
			t.Error("a resend was acknowledged from one disk")
		}
		time.Sleep(3 * time.Second)
		if acks := resends[0].acks.Load() + resends[1].acks.Load(); acks != 2 || f.samplesOn("b") != 15 || f.samplesOn("c") != 15 {
			t.Errorf("there are %d acknowledgements, and the holders have %d and %d samples", acks, f.samplesOn("b"), f.samplesOn("c"))
		}
	})
}

func TestASecondLegsEntryIsNotDecodedThoughItsSpanMeetsItsNeighbours(t *testing.T) {
	series.Decodes = new(atomic.Int64)
	defer func() { series.Decodes = nil }()
	story(t, func(f *farm) {
		origin := sample.Now() - sample.Second
		send := func(taker string, from sample.Time) {
			var readings []series.Reading
			for sensor := range uint16(2) { // The second is a step ahead.
				for at := from; at < from+10; at++ {
					readings = append(readings, series.Reading{Sensor: sensor, Time: origin + (at+sample.Time(sensor))*sample.Millisecond})
				}
			}
			f.keepTwin(sample.Now(), taker, readings)
		}
		send("a", 1)
		send("a", 11)
		before := series.Decodes.Load()
		send("c", 1)
		send("c", 11)
		if decodes := series.Decodes.Load() - before; decodes > 0 || f.samplesOn("a") != 40 {
			t.Errorf("it has decoded %d samples, and logged %d", decodes, f.samplesOn("a"))
		}
	})
}
