package mqtt

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWindsnapsOwnMessagesAreNoInput(t *testing.T) {
	encode := func(v any) []byte {
		text, err := json.Marshal(v)
		must(t, err)
		return text
	}
	for _, prefix := range []string{"windsnap/hq", "windsnap/farm-1", "windsnap/site/board", "windsnap/events", "windsnap"} {
		onBench(t, func(b *bench) {
			cat := catalog.Reference(1, 2)
			cat.Version++
			cat.Kinds[stopCommand].OnChange, cat.Kinds[stopCommand].Tags, cat.Kinds[power].Tags = true, []string{"State"}, []string{"active"}
			b.farm.SetCatalog(cat)
			b.bridgeMoves()
			b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"State":1}`)})
			time.Sleep(time.Second)
			for end, payload := range map[string][]byte{
				"/status":              []byte("online"),
				"/farms/1":             encode(api.TurbineState{Farm: 1, State: api.StateOK, Watched: "yes"}),
				"/farms/1/turbines/1":  encode(api.TurbineState{Farm: 1, Turbine: 1, State: api.StateOK, Watched: "yes"}),
				"/farms/2/turbines/1":  encode(api.TurbineState{Farm: 2, Turbine: 1, State: "critical", Watched: "yes", Active: 3}),
				"/events/alert_raised": encode(api.Delivery{ID: "1", Event: "alert_raised", Count: 1}),
			} {
				if b.deliver(packet{topic: prefix + end, payload: payload}) > 0 {
					t.Errorf("%s is refused", prefix+end)
				}
			}
			if got := b.farm.Value(stopCommand, sample.Now()+sample.Second); got != "1" {
				t.Errorf("under %s, the switch is %q", prefix, got)
			}
			checkValues(t, b.farm.Points(1, power, 0))
		})
	}
}

func TestAGatewayMayUseTopicsLikeWindsnapsOwn(t *testing.T) {
	onBench(t, func(b *bench) {
		b.deliver(packet{topic: "windsnap/farms/1/turbines/1", payload: []byte(`{"turbine":1,"state":"ok","power":1}`)})
		time.Sleep(time.Second)
		b.deliver(packet{topic: "windsnap/events/trip", payload: []byte(`{"turbine":1,"event":"trip","id":"e-1","text":"Trip","power":2}`)})
		checkValues(t, b.farm.Points(1, power, 0), 1, 2)
		if b.deliver(packet{topic: "windsnap/1/status", payload: []byte("offline")}) == 0 {
			t.Error("a turbine's status is passed over")
		}
	})
}
