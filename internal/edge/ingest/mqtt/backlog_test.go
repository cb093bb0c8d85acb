package mqtt

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendBacklog publishes messages of 500 old samples at QoS 0, and returns the last one's time.
func (c client5) sendBacklog(messages int) sample.Time {
	at := time.Now().Add(-2 * time.Minute).UnixMilli()
	for range messages {
		payload := samplesAfter(at, 500)
		at += 500
		if _, err := c.Publish(c.Context(), &paho.Publish{Topic: "windsnap/1", Payload: payload}); err != nil {
			c.Error(err)
		}
	}
	return sample.Time(at) * sample.Millisecond
}

// samplesAfter returns a payload with a sample for each of some milliseconds.
func samplesAfter(millis int64, count int) (payload []byte) {
	for i := range count {
		payload = fmt.Appendf(payload, "{\"time\":%d,\"power\":%d.1}\n", millis+1+int64(i), i)
	}
	return payload
}

// slowSink takes a moment over each entry, as a busy machine would.
type slowSink struct{ field.Sink }

func (s slowSink) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	time.Sleep(50 * time.Millisecond)
	return s.Sink.Add(ctx, gateway, e, kept)
}

// strictListener's connections fail a read after their deadline even if they have data, as real sockets do.
type strictListener struct{ net.Listener }

func (l strictListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &strictConn{Conn: conn}, err
}

type strictConn struct {
	net.Conn
	deadline atomic.Pointer[time.Time]
}

func (c *strictConn) SetReadDeadline(t time.Time) error {
	c.deadline.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *strictConn) Read(p []byte) (int, error) {
	if t := c.deadline.Load(); t != nil && !t.IsZero() && time.Now().After(*t) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p)
}

func TestATakeoverLosesNoBacklogThatLayUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 0)
		port := newFarm(t).ServeField(busy.Serving(func(ctx context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
			in.Sink = slowSink{in.Sink}
			Serve(ctx, strictListener{l}, config, in)
		}))
		connectAgain := func() client5 {
			c := client5{TB: t, Client: paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connect(t, port))})}
			_, err := c.Connect(t.Context(), &paho.Connect{ClientID: "one", CleanStart: true, Password: []byte(ingesttest.Token), PasswordFlag: true})
			must(t, err)
			t.Cleanup(func() { _ = c.Disconnect(&paho.Disconnect{}) })
			return c
		}
		last := connectAgain().sendBacklog(100)
		connectAgain()
		time.Sleep(5 * time.Second)
		if got := busy.Tally().Through; got != last {
			t.Errorf("the last %v s of the backlog are lost", (last - got).Seconds())
		}
	})
}

// At QoS 0, as on Sparkplug, nothing but the edge's reading holds a gateway back.
func TestBacklogsThatWaitForNoAnswerLeaveRoomForLiveMessages(t *testing.T) {
	const gateways = 6
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 2*time.Microsecond)
		port := newFarm(t).ServeField(busy.Serving(Serve))
		live := connect5(t, port, errorsTopic)
		var sending sync.WaitGroup
		defer sending.Wait()
		for range gateways {
			c := connect5(t, port, errorsTopic)
			sending.Go(func() { c.sendBacklog(200) })
		}
		saidBehind := false
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			live.send("windsnap/2/power", []byte("1"))
			behind := busy.Gate.Behind()
			if saidBehind = saidBehind || behind[1].From != 0; behind[2].From != 0 {
				t.Fatal("it says that it is behind with the live gateway")
			}
		}
		tally := busy.Tally()
		if t.Logf("%+v", tally); tally.LiveWait > time.Second || tally.Work < 3*time.Second || !saidBehind {
			t.Errorf("a live message waited for %v of the %v of work; the edge said that it was behind: %v", tally.LiveWait, tally.Work, saidBehind)
		}
		if behind := busy.Gate.Behind(); len(behind) > 0 {
			t.Errorf("it has not caught up with %v", behind)
		}
	})
}
