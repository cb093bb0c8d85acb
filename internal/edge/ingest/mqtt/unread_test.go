package mqtt

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestABacklogAtQoS0IsTakenWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 20*time.Microsecond)
		last := connect5(t, newFarm(t).ServeField(busy.Serving(Serve)), errorsTopic).sendBacklog(100)
		time.Sleep(time.Second)
		if got := busy.Tally().Through; got != last {
			t.Errorf("%.0f s of samples are still unread", (last - got).Seconds())
		}
	})
}

// A write returns once its bytes have arrived. The farm is so busy that it hardly gives a turn.
func TestEachMessageAtQoS0IsTakenWithinASecondWhateverLiesBeforeIt(t *testing.T) {
	type run struct {
		messages, samples int
		qos               byte
	}
	for name, runs := range map[string][]run{
		"small":             {{9000, 1, 0}},
		"large, then small": {{4, 5000, 0}, {3000, 1, 0}},
		"behind QoS 1":      {{20, 1000, 1}, {1, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				busy := ingesttest.NewBusy(t, 0, 200*time.Microsecond)
				conn := connect(t, newFarm(t).ServeField(busy.Serving(Serve)))
				defer conn.Close()
				send := func(p io.WriterTo) {
					var whole bytes.Buffer
					_, _ = p.WriteTo(&whole)
					_, err := conn.Write(whole.Bytes())
					must(t, err)
				}
				send(&v5.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, Password: []byte(ingesttest.Token), PasswordFlag: true})
				go func() { _, _ = io.Copy(io.Discard, conn) }()

				type arrival struct {
					through sample.Time
					at      time.Time
				}
				arrived := make(chan arrival, 10_000)
				go func() {
					defer close(arrived)
					at, id := time.Now().Add(-2*time.Minute).UnixMilli(), uint16(0)
					for _, r := range runs {
						for range r.messages {
							id++
							send(&v5.Publish{Topic: "windsnap/1", QoS: r.qos, PacketID: id, Payload: samplesAfter(at, r.samples)})
							if at += int64(r.samples); r.qos == 0 {
								arrived <- arrival{sample.Time(at) * sample.Millisecond, time.Now()}
							}
						}
					}
				}()
				var taken sample.Time
				unread := 0
				for message := range arrived {
					time.Sleep(time.Until(message.at.Add(time.Second)))
					if taken = max(taken, busy.Tally().Through); taken < message.through {
						unread++
					}
				}
				if unread > 0 {
					t.Errorf("%d messages lay unread for over a second", unread)
				}
			})
		})
	}
}

// Dating and frontiers go by that, and such a backlog never waits at the gate.
func TestAnEdgeThatIsTooSlowToWaitForTurnsStillKnowsThatItIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 0)
		port := newFarm(t).ServeField(busy.Serving(func(ctx context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
			in.Sink = slowSink{slowSink{slowSink{in.Sink}}}
			Serve(ctx, l, config, in)
		}))
		connect5(t, port, errorsTopic).sendBacklog(150)
		if tally := busy.Tally(); tally.Paced < tally.Entries*3/4 || busy.Gate.Behind()[1].From == 0 {
			t.Errorf("%d of %d entries are paced, and it is behind with %v", tally.Paced, tally.Entries, busy.Gate.Behind())
		}
	})
}

func TestOnlyALiveGatewayThatWasHeldBackIsBrokenOffByAClose(t *testing.T) {
	type world struct {
		perByte time.Duration
		wasLive bool
	}
	for w, want := range map[world]int{{0, true}: 0, {5 * time.Microsecond, false}: 0, {5 * time.Microsecond, true}: 1} {
		synctest.Test(t, func(t *testing.T) {
			busy := ingesttest.NewBusy(t, 0, w.perByte)
			conn := connect(t, newFarm(t).ServeField(busy.Serving(Serve)))
			c := client5{TB: t, Client: paho.NewClient(paho.ClientConfig{Conn: v5.NewThreadSafeConn(conn)})}
			_, err := c.Connect(t.Context(), &paho.Connect{CleanStart: true, Password: []byte(ingesttest.Token), PasswordFlag: true})
			must(t, err)
			if w.wasLive {
				c.send("windsnap/1/power", []byte("1"))
			}
			c.sendBacklog(100)
			conn.Close()
			time.Sleep(10 * time.Second)
			if got := busy.Gate.TakeBrokenOff(); len(got) != want {
				t.Errorf("with %+v, %v is broken off", w, got)
			}
		})
	}
}
