package mqtt

import (
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAResendWithNoTimeCountsOnceWhenTheEdgesWithItsFirstCopyReturn(t *testing.T) {
	for name, c := range map[string]struct {
		isReleased, takerDies bool
		want                  []float64
	}{
		"a copy":                            {want: []float64{1, 2}},
		"a copy whose edge has died":        {takerDies: true, want: []float64{1, 2}},
		"a new message, just like the last": {isReleased: true, want: []float64{1, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				connect := func() {
					time.Sleep(time.Second)
					b.reconnect()
					b.Cleanup(b.inputs.Stalls.Watch(b.Context()))
					b.unreleased = map[uint16]*field.Message{}
				}
				publish := func(id uint16, value string, resent bool) {
					time.Sleep(100 * time.Millisecond)
					b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"power":` + value + `,"stop_command":` + value + `}`), qos: 2, id: id, resent: resent})
				}
				b.sparkplug.all.stop()
				connect()
				if publish(1, "1", false); c.isReleased {
					b.send(b.session, packet{typ: v5.PUBREL, id: 1})
				}
				b.sparkplug.all.stop()
				left := sample.Now()
				b.farm.Away.Store(new(func(e *log.Entry) bool { return e.Arrived <= left }))
				connect()
				publish(1, "1", true)
				publish(2, "2", true)
				if time.Sleep(time.Minute); c.takerDies {
					b.sparkplug.all.stop()
					connect()
					time.Sleep(time.Minute)
				}
				b.farm.Away.Store(nil)
				b.farm.Rejoins.Add(1)
				time.Sleep(time.Minute)
				checkValues(t, b.farm.Points(1, power, 0), c.want...)
				checkValues(t, b.farm.Points(1, stopCommand, 0), c.want...)
			})
		})
	}
}

func TestAFirstCopyThatIsReadOnWakingCountsOnceWhenTheEdgesWithItsResendReturn(t *testing.T) {
	onBench(t, func(b *bench) {
		message := packet{topic: "windsnap/1/power", payload: []byte("1"), qos: 2, id: 1}
		b.unreleased = map[uint16]*field.Message{}
		b.send(b.session, packet{typ: v5.PINGREQ})
		frozen, resend := b.freeze(), message
		b.unreleased, resend.resent = map[uint16]*field.Message{}, true
		b.deliver(resend)
		b.send(b.session, packet{typ: v5.PUBREL, id: 1})
		left := sample.Now()
		b.farm.Away.Store(new(func(e *log.Entry) bool { return e.Arrived <= left }))
		time.Sleep(time.Second)
		b.session = frozen
		b.deliver(message)
		time.Sleep(time.Minute)
		checkValues(t, b.farm.Points(1, power, 0), 1, 1)
		b.farm.Away.Store(nil)
		time.Sleep(time.Minute)
		checkValues(t, b.farm.Points(1, power, 0), 1)
	})
}
