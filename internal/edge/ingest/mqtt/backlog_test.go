package mqtt

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// At QoS 0, as on Sparkplug, nothing but the edge's reading holds a gateway back.
func TestBacklogsThatWaitForNoAnswerLeaveRoomForLiveMessages(t *testing.T) {
	const gateways, messages, samples = 6, 200, 500
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 2*time.Microsecond)
		port := newFarm(t).ServeField(busy.Serving(Serve))
		live, old := connect5(t, port, errorsTopic), time.Now().Add(-2*time.Minute).UnixMilli()
		var sending sync.WaitGroup
		defer sending.Wait()
		for range gateways {
			c := connect5(t, port, errorsTopic)
			sending.Go(func() {
				for message := range int64(messages) {
					var payload []byte
					for i := range int64(samples) {
						payload = fmt.Appendf(payload, "{\"time\":%d,\"power\":%d.1}\n", old+message*samples+i, i)
					}
					if _, err := c.Publish(t.Context(), &paho.Publish{Topic: "windsnap/1", Payload: payload}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		saidBehind := false
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			live.send("windsnap/2/power", []byte("1"))
			behind := busy.Gate.Behind()
			if saidBehind = saidBehind || behind[1].From != 0; behind[2].From != 0 {
				t.Fatal("it says that it is behind with the live gateway")
			}
		}
		tally := busy.Tally()
		if t.Logf("%+v", tally); tally.LiveWait > time.Second || tally.Work < 3*time.Second || !saidBehind {
			t.Errorf("a live message waited for %v of the %v of work; the edge said that it was behind: %v", tally.LiveWait, tally.Work, saidBehind)
		}
		if behind := busy.Gate.Behind(); len(behind) > 0 {
			t.Errorf("it has not caught up with %v", behind)
		}
	})
}
