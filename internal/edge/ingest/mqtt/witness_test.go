package mqtt

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// gatewayOf connects under a name of its own, and reports the switch as 1.
func (b *bench) gatewayOf(name, way string) *session {
	b.comeBackWithoutWill()
	if b.who.Name = name; way == "sparkplug" {
		b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 1))
	} else {
		b.deliver(change(nowMillis(), 1))
	}
	return b.session
}

// expectKnownWhile has some gateways send heartbeats. The whole log, and a carry of it, must then say the same.
func (b *bench) expectKnownWhile(want bool, alive ...*session) {
	b.Helper()
	shape, at := series.Shape{Kind: stopCommand, Sensors: 1, OnChange: true}, sample.Now()+3*sample.Second
	for range 10 {
		time.Sleep(time.Second)
		for _, b.session = range alive {
			b.deliver(packet{topic: "windsnap/1/heartbeat", payload: []byte("1")})
		}
	}
	all, span := b.farm.Entries(1), sample.Span{From: sample.Now() - 2*sample.Second, To: sample.Now() - sample.Second}
	carried := []log.Entry{{Form: log.Field, Flags: log.Carry | log.Changes, Kinds: sample.KindsOf(stopCommand), Data: series.Carry(all, shape, at)}}
	for _, e := range all {
		if e.Span.To > at {
			carried = append(carried, e)
		}
	}
	for name, entries := range map[string][]log.Entry{"log": all, "carry": carried} {
		if holes := series.Read(entries, shape, span, false).Holes; want != (len(holes) == 0) || b.farm.IsHeard(stopCommand, span.To) != want {
			b.Errorf("by the %s, the holes are %+v. Known and heard should be %t", name, holes, want)
		}
	}
}

func TestAValueIsKnownWhileAnyGatewayThatReportedItIsAlive(t *testing.T) {
	for _, ways := range [][2]string{{"json", "sparkplug"}, {"sparkplug", "json"}, {"sparkplug", "sparkplug"}, {"json", "json"}} {
		for first := range 2 {
			t.Run(fmt.Sprint(ways, first), func(t *testing.T) {
				onBench(t, func(b *bench) {
					pair := [2]*session{b.gatewayOf("a", ways[0]), b.gatewayOf("b", ways[1])}
					beating := func(places ...int) (list []*session) {
						for _, i := range places {
							if ways[i] == "json" {
								list = append(list, pair[i])
							}
						}
						return list
					}
					b.expectKnownWhile(true, beating(0, 1)...)
					b.die(pair[first])
					b.expectKnownWhile(true, beating(1-first)...)
					b.die(pair[1-first])
					b.expectKnownWhile(false)
				})
			})
		}
	}
}

func TestAGatewayThatHasPassedOverAChangeNoLongerSpeaksForTheValue(t *testing.T) {
	onBench(t, func(b *bench) {
		former, present := b.gatewayOf("a", "json"), b.gatewayOf("b", "sparkplug")
		for value := range int64(2) {
			time.Sleep(time.Second)
			b.node("NDATA", 1+value, wholeMetric("stop command", nowMillis(), value))
		}
		b.die(present)
		b.expectKnownWhile(false, former)
	})
}

// A gateway with a new token, and another that takes over only its periodic samples, send the same.
func TestAValueGoesOnUnderNewCredentialsOnlyIfTheyAreItsGateways(t *testing.T) {
	for gateway, want := range map[string]string{"a": "1", "": "?"} {
		onBench(t, func(b *bench) {
			b.expectKnownWhile(true, b.gatewayOf("a", "json"))
			b.farm.Record.Store(&field.Gateway{Name: gateway})
			for _, b.who.Name = range []string{"b", "c"} {
				b.expectKnownWhile(want != "?", b.session)
				if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != want {
					t.Errorf("under %s, the value is %q, want %q", b.who.Name, got, want)
				}
			}
			b.expectKnownWhile(false)
		})
	}
}

func TestAValueThatStoredLogsHaveHandedToAnotherNameStillHolds(t *testing.T) {
	onBench(t, func(b *bench) {
		b.gatewayOf("a", "json")
		for _, b.who.Name = range []string{"a", "b"} {
			const heartbeats = 1
			b.farm.AddNotice(1, stopCommand, series.Reading{Time: sample.Now(), Value: heartbeats, Gateway: crc32.ChecksumIEEE([]byte("mqtt "+b.who.Name)) | 1, Mode: series.Follow})
			b.expectKnownWhile(true, b.session)
		}
		if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != "1 gateway_changed" {
			t.Error(got)
		}
	})
}
