package mqtt

import (
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

func TestAnIDThatIsReleasedOnAnotherConnectionNamesANewMessage(t *testing.T) {
	onBench(t, func(b *bench) {
		publish := func(id uint16, resent bool) {
			time.Sleep(time.Second)
			b.unreleased = map[uint16]*field.Message{}
			b.deliver(packet{topic: "windsnap/1/power", payload: []byte{'0' + byte(id)}, qos: 2, id: id, resent: resent})
		}
		publish(1, false)
		publish(2, false)
		time.Sleep(time.Second)
		b.reconnect()
		w, err := b.inputs.NewWrite(protocol, b.who)
		must(b, err)
		_, err = b.handle(w, []packet{{typ: v5.PUBREL, id: 1}})
		must(b, err)
		b.reconnect()
		publish(2, true)
		publish(1, true)
		checkValues(b.T, b.farm.Points(1, power, 0), 1, 2, 1)
	})
}
