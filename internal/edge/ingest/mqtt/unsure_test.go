package mqtt

import (
	"fmt"
	"os"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/sample"
)

// expectValue checks how the switch will stand, if nothing more comes.
func (b *bench) expectValue(want string) {
	b.Helper()
	if got := b.farm.Value(stopCommand, sample.Now()+sample.Minute); got != want {
		b.Errorf("the value is %q, want %q", got, want)
	}
}

func TestAReportFromASlowClockEndsAWill(t *testing.T) {
	for _, slow := range []int64{2500, 12_000, 300_000} {
		for _, hasWill := range []bool{true, false} {
			withWills(t, func(b *bench) {
				b.deliver(change(nowMillis()-slow, 1))
				time.Sleep(5 * time.Second)
				b.die(b.session)
				b.expectValue("0")
				b.comeBack(200 * time.Millisecond)
				if !hasWill {
					b.will = nil
				}
				for value := 1; value < 4; value++ {
					b.deliver(change(nowMillis()-slow, value))
					b.expectValue(fmt.Sprint(value))
					time.Sleep(2 * time.Second)
				}
			})
		}
	}
}

func TestAWillThatIsNoticedLateEndsAtASlowClocksNextReport(t *testing.T) {
	withWills(t, func(b *bench) {
		b.deliver(change(nowMillis()-12_000, 1))
		left := b.session
		b.comeBack(5 * time.Second)
		b.deliver(change(nowMillis()-12_000, 2))
		time.Sleep(time.Minute)
		must(b, left.hangUp(b.Context(), os.ErrDeadlineExceeded)())
		b.expectValue("2")
		if away := b.farm.Value(stopCommand, left.heard+3*sample.Second); away != "0" {
			t.Errorf("while the gateway is away, the value is %q", away)
		}
	})
}

// In one world the gateway has moved, and its old connection's close was held up. In the other it had both, and the old one's will is true.
func TestAWillIsUnsureIfItsGatewayMayHaveMoved(t *testing.T) {
	for name, visit := range map[string]func(b *bench){
		"under another client id": func(b *bench) { b.hello.clientID = "another"; b.deliver(change(nowMillis(), 1)) },
		"and said goodbye":        func(b *bench) { b.deliver(change(nowMillis(), 1)); b.sayGoodbye() },
	} {
		for truth := range 2 {
			t.Run(fmt.Sprint(name, truth), func(t *testing.T) {
				withWills(t, func(b *bench) {
					b.deliver(change(nowMillis(), 1))
					left := b.session
					b.comeBack(100 * time.Millisecond)
					visit(b)
					b.die(left)
					b.expectValue("0 will_disputed")
					b.comeBack(time.Second)
					b.deliver(change(nowMillis(), truth))
					b.expectValue(fmt.Sprint(truth))
				})
			})
		}
	}
}

// "Shut" is read as its edge wakes, and has the same time as an "open" at another edge. Either may have been sent last.
func TestChangesWithOneTimeAtTwoEdgesLeaveTheValueUnsure(t *testing.T) {
	for truth := range 2 {
		onBench(t, func(b *bench) {
			frozen := b.freeze()
			frozen.inputs.Stalls.UnreadSince()
			second := nowMillis() - 100
			time.Sleep(50 * time.Millisecond)
			b.deliver(change(second, 1))
			time.Sleep(50 * time.Millisecond)
			b.session = frozen
			b.deliver(change(second, 0))
			b.expectValue("1 order_unknown")
			time.Sleep(time.Second)
			b.deliver(change(nowMillis(), truth))
			b.expectValue(fmt.Sprint(truth))
		})
	}
}

// The second "open" is a copy that the network held up, or else a second pulse.
func TestAChangeThatMayBeAHeldUpCopyLeavesTheValueUnsure(t *testing.T) {
	for atAnotherEdge, want := range map[bool]string{true: "1 order_unknown", false: "1"} {
		onBench(t, func(b *bench) {
			second := nowMillis()
			for i, value := range []int{1, 0, 1} {
				if time.Sleep(10 * time.Millisecond); i == 2 && atAnotherEdge {
					b.reconnect()
				}
				b.deliver(change(second, value))
			}
			b.expectValue(want)
		})
	}
}

// The old connection's last value has no time, and was read on waking. So its will comes after what the gateway has since sent elsewhere.
func TestAWillBehindAnUntimedValueIsUnsureBesideALaterConnection(t *testing.T) {
	onBench(t, func(b *bench) {
		online := packet{topic: stopWill.topic, payload: []byte("1")}
		b.will = new(stopWill)
		b.deliver(online)
		frozen := b.freeze()
		b.will = new(stopWill)
		b.deliver(online)
		time.Sleep(time.Second)
		b.session = frozen
		b.deliver(online)
		b.die(frozen)
		b.expectValue("0 will_disputed")
	})
}

// The edge that has a will is cut off. In one world its gateway dies meanwhile, and in the other it stays connected.
func TestAWillOnAnEdgeThatIsAwayLeavesTheValueUnknown(t *testing.T) {
	for dies, want := range map[bool]string{true: "0", false: "1"} {
		withWills(t, func(b *bench) {
			b.deliver(change(nowMillis(), 1))
			time.Sleep(time.Second)
			b.loseEdge()
			if b.expectValue("?"); b.farm.IsHeard(stopCommand, sample.Now()) {
				t.Error("it is not silent")
			}
			if b.send(b.session, packet{typ: v5.PINGREQ}); dies {
				b.die(b.session)
			}
			b.expectValue(want)
		})
	}
}
