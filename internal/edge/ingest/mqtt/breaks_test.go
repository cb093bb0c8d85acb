package mqtt

import (
	"os"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
)

// withoutWill has a gateway that sends only changes report the switch as 1.
func withoutWill(t *testing.T, story func(*bench)) {
	withWills(t, func(b *bench) {
		b.will = nil
		b.deliver(change(nowMillis(), 1))
		time.Sleep(5 * time.Second)
		story(b)
	})
}

func (b *bench) comeBackWithoutWill() {
	b.comeBack(time.Second)
	b.will = nil
}

func TestAValueIsUnsureFromItsGatewaysDeathUntilItIsReported(t *testing.T) {
	withoutWill(t, func(b *bench) {
		b.die(b.session)
		b.expectValue("1 connection_lost")
		b.comeBackWithoutWill()
		b.deliver(change(nowMillis(), 1))
		b.expectValue("1")
	})
}

func TestADeathCountsAtAnEdgeThatHasHeardOnlyKeepAlives(t *testing.T) {
	withoutWill(t, func(b *bench) {
		b.send(b.session, packet{typ: v5.PINGREQ})
		b.comeBackWithoutWill()
		b.send(b.session, packet{typ: v5.PINGREQ})
		b.die(b.session)
		b.expectValue("1 connection_lost")
	})
}

func TestAValueHoldsAfterAGoodbyeOrAMove(t *testing.T) {
	withoutWill(t, func(b *bench) {
		left := b.session
		b.comeBackWithoutWill()
		b.deliver(change(nowMillis(), 1))
		must(b, left.hangUp(b.Context(), os.ErrDeadlineExceeded)())
		b.expectValue("1")
		b.saidGoodbye.Store(true)
		b.die(b.session)
		b.expectValue("1")
	})
}

func TestAMessageWhoseSensorsCannotBeMadeOutLeavesValuesUnsure(t *testing.T) {
	for _, c := range []struct {
		packet
		want string
	}{
		{packet{topic: "windsnap/1", payload: []byte(`{"power":5,"stop_com`)}, "1 message_unread"},
		{packet{topic: "windsnap", payload: []byte(`[{"time":17`)}, "1 message_unread"},
		{packet{topic: "windsnap/1", payload: []byte(`[{"power":5}`)}, "1 message_unread"},
		{packet{topic: "windsnap/1", tooBig: true}, "1 message_unread"},
		{packet{topic: "windsnap/2", tooBig: true}, "1"},
		{packet{topic: "windsnap/1/power", tooBig: true}, "1"},
		{packet{topic: "windsnap/1", payload: []byte(`{"power" 5}`)}, "1"},
	} {
		withoutWill(t, func(b *bench) {
			b.deliver(c.packet)
			for range 3 {
				time.Sleep(time.Second)
				b.deliver(packet{topic: "windsnap/1/power", payload: []byte("5")})
			}
			if got := b.farm.Value(stopCommand, b.heard); got != c.want {
				t.Errorf("after %q on %s, the value is %q", c.payload, c.topic, got)
			}
		})
	}
}

func TestAnEdgeThatWakesDoubtsNoValueThatWasReportedMeanwhile(t *testing.T) {
	onBench(t, func(b *bench) {
		b.deliver(change(nowMillis(), 1))
		frozen := b.freeze()
		b.deliver(change(nowMillis(), 2))
		time.Sleep(time.Second)
		b.send(frozen, packet{typ: v5.PINGREQ})
		b.die(frozen)
		b.expectValue("2")
	})
}

func TestTheEndOfAConnectionThatItsClientHadLeftDoubtsNoLaterReport(t *testing.T) {
	for _, c := range []struct {
		client      string
		saysGoodbye bool
		want        string
	}{{"", false, "2"}, {"another", false, "2 connection_lost"}, {"", true, "2 connection_lost"}} {
		withoutWill(t, func(b *bench) {
			left := b.session
			b.comeBackWithoutWill()
			b.hello.clientID += c.client
			b.deliver(change(nowMillis(), 2))
			if c.saysGoodbye {
				b.saidGoodbye.Store(true)
				b.die(b.session)
			}
			time.Sleep(time.Minute)
			b.send(left, packet{typ: v5.PINGREQ}) // The network has held it up.
			b.die(left)
			b.expectValue(c.want)
			b.die(b.session)
			b.expectValue("2 connection_lost")
		})
	}
}

func TestAnEarlierConnectionThatWasNeverSeenToEndHidesNoDeath(t *testing.T) {
	withoutWill(t, func(b *bench) {
		b.comeBackWithoutWill()
		b.deliver(change(nowMillis(), 2))
		b.die(b.session)
		b.expectValue("2 connection_lost")
	})
}
