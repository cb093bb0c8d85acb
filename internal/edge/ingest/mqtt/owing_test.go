package mqtt

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// resendForEver is a gateway that sends one backlog at QoS 0 on each connection, and gives that up after 5 s.
func resendForEver(ctx context.Context, t *testing.T, port *ingesttest.Port, id int, messages, samples int64) {
	at := time.Now().Add(-2 * time.Minute).UnixMilli()
	for ctx.Err() == nil {
		conn := connect(t, port)
		try, cancel := context.WithTimeout(ctx, 5*time.Second)
		context.AfterFunc(try, func() { conn.NetConn().Close() })
		c := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn)})
		_, err := c.Connect(try, &paho.Connect{ClientID: fmt.Sprint(id), CleanStart: true, Password: []byte(ingesttest.Token), PasswordFlag: true})
		for i := int64(0); i < messages && err == nil; i++ {
			_, err = c.Publish(try, &paho.Publish{Topic: "windsnap/1", Payload: samplesAfter(at+samples*i, int(samples))})
		}
		<-try.Done()
		cancel()
	}
}

func TestGatewaysThatResendAtQoS0PileUpNoWork(t *testing.T) {
	const gateways = 12
	for name, c := range map[string]struct {
		messages, samples      int64
		cost, later, leastWork time.Duration
	}{
		"small resends": {4, 100, time.Millisecond, 270 * time.Second, 200 * time.Second},
		"large resends": {8, 1500, 30 * time.Microsecond, 120 * time.Second, 90 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Each connection brings over a second of work. All may come in together, whenever the edge has caught up.
				busy := ingesttest.NewBusy(t, 0, c.cost)
				port := newFarm(t).ServeField(busy.Serving(Serve))
				ctx, cancel := context.WithCancel(t.Context())
				var all sync.WaitGroup
				defer all.Wait()
				defer cancel()
				for id := range gateways {
					all.Go(func() { resendForEver(ctx, t, port, id, c.messages, c.samples) })
				}
				time.Sleep(30 * time.Second)
				early := busy.Tally()
				time.Sleep(c.later)
				late := busy.Tally()
				if t.Logf("%+v, and then %+v", early, late); late.Queued > early.Queued*3/2 || late.Work < c.leastWork {
					t.Errorf("up to %v of work waited in the first 30 s, and up to %v later, when it was given %v", early.Queued, late.Queued, late.Work)
				}
			})
		})
	}
}

func TestWhatIsSentAheadOfAHeldConnackIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 0)
		busy.RoundTrip.Store(int64(time.Minute))
		port := newFarm(t).ServeField(busy.Serving(Serve))
		connect5(t, port, errorsTopic).sendBacklog(40)
		if time.Sleep(10 * time.Second); busy.Gate.TryAdmit() {
			t.Fatal("the edge owes no answers")
		}
		conn := connect(t, port)
		defer conn.Close()
		hello := packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, Password: []byte(ingesttest.Token), PasswordFlag: true}
		_, err := hello.WriteTo(conn)
		must(t, err)
		time.Sleep(time.Second)
		sent := sample.Now()
		_, err = (&packets.Publish{Topic: "windsnap/2/power", Payload: []byte("1")}).WriteTo(conn)
		must(t, err)
		if time.Sleep(time.Second); busy.Tally().Through < sent {
			t.Error("the sample was not taken within a second")
		}
	})
}
