package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A format makes a message that is sent at one time, and reports the switch as 1 with another.
var failureFormats = map[string]func(seq, sent, stamp int64, isGood bool) packet{
	"json": func(_, sent, stamp int64, isGood bool) packet {
		return packet{topic: "windsnap/1", payload: fmt.Appendf(nil, `[{"time":%d,"heartbeat":1},{"time":%d,"stop_command":1,"quality":%t}]`, sent, stamp, isGood)}
	},
	"kepware": func(_, sent, stamp int64, isGood bool) packet {
		return packet{topic: "windsnap", payload: fmt.Appendf(nil, `{"timestamp":%d,"values":[{"id":"Farm.T1.stop_command","v":1,"q":%t,"t":%d}]}`, sent, isGood, stamp)}
	},
	"sparkplug": func(seq, sent, stamp int64, isGood bool) packet {
		typ, quality := "NDATA", "500"
		if seq == 0 {
			typ = "NBIRTH"
		}
		if isGood {
			quality = "192"
		}
		payload := appendNumber(appendNumber(nil, payloadSeq, seq), payloadTimestamp, sent)
		return packet{topic: "spBv1.0/farm/" + typ + "/T1", payload: append(payload, wholeMetric("stop command", stamp, 1, qualityProperty(quality)...)...)}
	},
}

func TestAChangeOfQualityThatKeepsItsValuesTimeCountsFromWhenItCame(t *testing.T) {
	for name, format := range failureFormats {
		for _, isQueued := range []bool{false, true} {
			withWills(t, func(b *bench) {
				b.will = nil
				start, stamp := sample.Now(), nowMillis()
				var queue []packet
				for second := range int64(30) {
					queue = append(queue, format(second, nowMillis(), stamp, second < 10 || second >= 25))
					for ; len(queue) > 0 && (!isQueued || second < 5 || second == 29); queue = queue[1:] {
						b.deliver(queue[0])
						time.Sleep(time.Microsecond)
					}
					time.Sleep(time.Second)
				}
				if got := b.farm.Changes(stopCommand, start, 30*sample.Second); got != "0=1 10=1! 25=1" {
					b.Errorf("%s, queued %t: got %q", name, isQueued, got)
				}
			})
		}
	}
}

func TestOnlyAReportThatIsNoResendEndsAFailureWithATimeOfItsOwn(t *testing.T) {
	for name, want := range map[string]string{"resend": "0=1 10=1!", "kepware": "0=1 10=1! 20=1"} {
		withWills(t, func(b *bench) {
			b.will = nil
			start, stamp, kepware := sample.Now(), nowMillis(), failureFormats["kepware"]
			b.deliver(kepware(0, stamp, stamp, true))
			time.Sleep(10 * time.Second)
			b.deliver(kepware(0, nowMillis(), nowMillis(), false))
			time.Sleep(10 * time.Second)
			b.deliver(map[string]packet{"resend": kepware(0, stamp, stamp, true), "kepware": kepware(0, nowMillis(), stamp, true)}[name])
			if got := b.farm.Changes(stopCommand, start, 30*sample.Second); got != want {
				b.Errorf("%s: got %q", name, got)
			}
		})
	}
}

// A change's first message often has the change's own time.
func TestAChangeOfQualityGoesByItsMessagesWrongClock(t *testing.T) {
	for _, name := range []string{"kepware", "sparkplug"} {
		for _, behind := range []int64{25, -20} {
			withWills(t, func(b *bench) {
				b.will = nil
				start, stamp := sample.Now(), nowMillis()-1000*behind
				for seq, isGood := range []bool{true, false, true, false} {
					b.deliver(failureFormats[name](int64(seq), nowMillis()-1000*behind, stamp, isGood))
					time.Sleep(10 * time.Second)
				}
				if got := b.farm.Changes(stopCommand, start-sample.Time(max(behind, 0))*sample.Second, 35*sample.Second); got != "0=1 10=1! 20=1 30=1!" {
					b.Errorf("%s, %d s behind: got %q", name, behind, got)
				}
			})
		}
	}
}

func TestAResendOfAChangesFirstMessageEndsNoFailure(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		start, stamp, kepware := sample.Now(), nowMillis(), failureFormats["kepware"]
		b.deliver(kepware(0, stamp, stamp, true))
		time.Sleep(10 * time.Second)
		b.deliver(kepware(0, nowMillis(), stamp, false))
		time.Sleep(10 * time.Second)
		b.deliver(kepware(0, stamp, stamp, true))
		if got := b.farm.Changes(stopCommand, start, 30*sample.Second); got != "0=1 10=1!" {
			b.Error(got)
		}
	})
}

// Kepware's messages have times of their own. In JSON, a heartbeat dates them. A third report comes 5 s after the two.
func TestAShortFailureThatComesNewestFirstKeepsItsOrderOrIsMarked(t *testing.T) {
	for _, c := range []struct {
		format       string
		fast         int64 // Its clock, in seconds.
		first, later int64 // Milliseconds after the value. Both come at 30 s.
		endsGood     bool
		want         string
	}{
		{"kepware", 0, 10_000, 12_000, true, "0=1 10=1! 12=1"},
		{"kepware", 0, 10_000, 12_000, false, "0=1 12=1!"},
		{"kepware", 0, 10_000, 10_100, true, "0=1 10=1! 10.1=1"},
		{"kepware", 0, 27_000, 29_000, true, "0=1 27=1! 30=1"},
		{"kepware", 0, 28_500, 29_000, true, "0=1 30=1! 35=1 order_unknown(30-30) order_unknown(30-35)"},
		{"kepware", 25, 10_000, 12_000, true, "0=1 10=1! 12=1"},
		{"json", 0, 10_000, 12_000, true, "0=1 12=1! 35=1 order_unknown(10-12) order_unknown(12-35)"},
		{"json", 0, 10_000, 12_000, false, "0=1 12=1! 12=1 35=1! order_unknown(10-12) order_unknown(12-35)"},
		{"json", 0, 10_000, 16_000, true, "0=1 10=1! 16=1"},
	} {
		var got string
		withWills(t, func(b *bench) {
			b.will = nil
			start, stamp, format := sample.Now(), nowMillis()+1000*c.fast, failureFormats[c.format]
			b.deliver(format(0, stamp, stamp, true))
			time.Sleep(30 * time.Second)
			b.deliver(format(0, stamp+c.later, stamp, c.endsGood))
			time.Sleep(10 * time.Millisecond)
			b.deliver(format(0, stamp+c.first, stamp, !c.endsGood))
			time.Sleep(5 * time.Second)
			b.deliver(format(0, nowMillis()+1000*c.fast, stamp, c.endsGood))
			for second := int64(1); c.format == "json" && second < 35; second++ {
				b.deliver(packet{topic: "windsnap/1", payload: fmt.Appendf(nil, `{"time":%d,"heartbeat":1}`, stamp+1000*second)})
			}
			got = b.farm.Changes(stopCommand, start, 40*sample.Second)
		})
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

// The value's time may then seem to be old, the present, or yet to come.
func TestAFailureThatComesNewestFirstFromAFastClockKeepsItsOrder(t *testing.T) {
	for _, fast := range []int64{10, 29, 30, 40} {
		withWills(t, func(b *bench) {
			b.will = nil
			start, stamp, format := sample.Now(), nowMillis()+1000*fast, failureFormats["json"]
			b.deliver(format(0, stamp, stamp, true))
			time.Sleep(30 * time.Second)
			b.deliver(format(0, stamp+16_000, stamp, true))
			time.Sleep(10 * time.Millisecond)
			b.deliver(format(0, stamp+10_000, stamp, false))
			if got := b.farm.Changes(stopCommand, start, 29*sample.Second); !strings.HasPrefix(got, "0=1 10=1! 16=1") {
				b.Errorf("%d s fast: got %q", fast, got)
			}
		})
	}
}
