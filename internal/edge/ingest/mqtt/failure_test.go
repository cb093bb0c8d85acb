package mqtt

import (
	"fmt"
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
