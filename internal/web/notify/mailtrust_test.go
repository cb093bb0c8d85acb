package notify

import (
	"net"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/internal/base/must"
)

// seemingly is a connection on loopback that gives another address for its far end.
type seemingly struct {
	net.Conn
	at string
}

func (s seemingly) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.at)} }

func TestMailLeavesThePrivateNetworkOnlyForATrustedServer(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // Its certificate is for other names.
	defer lender.Close()
	for _, hasTLS := range []bool{false, true} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return idle{}, nil }))
		if hasTLS {
			server.TLSConfig = lender.TLS
		}
		go func() { _ = server.Serve(listener) }()
		for _, c := range []struct {
			host, at         string
			isGuarded, works bool
		}{
			{"relay.invalid", "203.0.113.5", true, false},
			{"relay.invalid", "2001:db8::5", true, false},
			{"relay.invalid", "10.0.0.5", true, true},
			{"relay.invalid", "100.100.0.5", true, true},
			{"203.0.113.5", "203.0.113.5", true, true},
			{"relay.invalid", "203.0.113.5", false, true},
		} {
			wire := must.Get(net.Dial("tcp", listener.Addr().String()))
			client := must.Get(mailClient(mailAddress{&url.URL{Scheme: "smtp", Host: c.host}, c.isGuarded}, seemingly{wire, c.at}))
			if _, err := client.DialToSMTPClientWithContext(t.Context()); (err == nil) != c.works {
				t.Errorf("%+v, at a server that has TLS (%t): %v", c, hasTLS, err)
			}
			wire.Close()
		}
		server.Close()
	}
}
