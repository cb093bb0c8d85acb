package mqtt

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"

	v3 "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// pickyConn takes the socket's own end for an error, as OpenSSL 3 does.
type pickyConn struct{ net.Conn }

func (c pickyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		err = io.ErrClosedPipe
	}
	return n, err
}

func TestAConnectionEndsAsTLSSays(t *testing.T) {
	for _, why := range []string{"a stop", "a timeout", "no second disk"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			port := newFarm(t).ServeField(func(_ context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
				Serve(ctx, l, config, in)
			})
			raw, err := port.Dial(ctx)
			must(t, err)
			conn := tls.Client(pickyConn{raw}, port.Client)
			hello := v3.NewControlPacket(v3.Connect).(*v3.ConnectPacket)
			hello.ProtocolName, hello.ProtocolVersion, hello.CleanSession, hello.Keepalive = "MQTT", 4, true, 60
			hello.UsernameFlag, hello.PasswordFlag, hello.Password = true, true, []byte(ingesttest.Token)
			must(t, hello.Write(conn))
			_, err = v3.ReadPacket(conn)
			must(t, err)
			switch why {
			case "a stop":
				stop()
			case "no second disk":
				port.HoldAcks(true)
				p := v3.NewControlPacket(v3.Publish).(*v3.PublishPacket)
				p.TopicName, p.Payload = "windsnap/1/power", []byte("1")
				must(t, p.Write(conn))
			}
			if _, err := io.ReadAll(conn); err != nil {
				t.Errorf("after %s: %v", why, err)
			}
		})
	}
}
