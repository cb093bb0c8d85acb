package notify

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/netip"
	"net/textproto"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

// relay serves one connection by a script: answer gives the reply to each line, and to "" the greeting.
// The channel is closed when the sender has hung up.
func relay(t *testing.T, listener net.Listener, answer func(line string) string) <-chan struct{} {
	t.Cleanup(func() { listener.Close() })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		conn := textproto.NewConn(must.Get(listener.Accept()))
		defer conn.Close()
		for line, err := "", error(nil); err == nil; line, err = conn.ReadLine() {
			usual := map[string]string{"": "220 ready", "QUIT": "221 bye"}[line]
			if line == "DATA" {
				_ = conn.PrintfLine("354 go on")
				_, _ = conn.ReadDotBytes()
			}
			_ = conn.PrintfLine("%s", cmp.Or(answer(line), usual, "250 ok"))
		}
	}()
	return ended
}

func mailTo(t *testing.T, address string) error {
	hook := model.Webhook{URL: address, From: "a@example.com", To: []string{"b@example.com"}}
	return sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"})
}

func TestMailReachesARelayThatIsStrictAndSlow(t *testing.T) {
	t.Parallel()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	relay(t, listener, func(line string) string {
		if line == "" {
			time.Sleep(postLimit + time.Second)
		}
		if strings.Contains(line, "LO ") && !strings.Contains(line, ".") {
			return "504 greet with a full name"
		}
		return ""
	})
	if err := mailTo(t, "smtp://"+listener.Addr().String()); err != nil {
		t.Error(err)
	}
}

func TestAMachineWithNoFullNameGreetsWithItsAddress(t *testing.T) {
	for _, c := range [][3]string{{"hq.example.com", "10.0.0.1", "hq.example.com"}, {"hq", "::ffff:10.0.0.1", "[10.0.0.1]"}, {"", "fe80::1%eth0", "[IPv6:fe80::1]"}} {
		if got := greetingName(c[0], netip.MustParseAddr(c[1])); got != c[2] {
			t.Errorf("%q gave %s", c, got)
		}
	}
}

func TestMailSignsInAtARelayThatKeepsHashedPasswords(t *testing.T) {
	listener := tls.NewListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), trustedTLS(t))
	relay(t, listener, func(line string) string {
		switch {
		case strings.HasPrefix(line, "EHLO"):
			return "250-relay\r\n250 AUTH CRAM-MD5 PLAIN"
		case strings.HasPrefix(line, "AUTH PLAIN"):
			return "235 welcome"
		case strings.HasPrefix(line, "AUTH"):
			return "535 not accepted"
		}
		return ""
	})
	if err := mailTo(t, "smtps://ada:hush@"+listener.Addr().String()); err != nil {
		t.Error(err)
	}
}

func TestAFailedMailHangsUp(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Or the collector would.
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ended := relay(t, listener, func(line string) string {
		word, _, _ := strings.Cut(line, " ")
		return map[string]string{"EHLO": "250-relay\r\n250 STARTTLS", "STARTTLS": "454 try later"}[word]
	})
	if mailTo(t, "smtp://"+listener.Addr().String()) == nil {
		t.Error("it counts as delivered")
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the connection is still open")
	}
}
