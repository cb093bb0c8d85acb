package notify

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

const mailUser, mailPassword = "ada@example.com", "p@ss/w:ö rd"

// guardedMail is a session that takes mail only from mailUser. Its server offers to sign in only over TLS.
type guardedMail struct {
	oneMail
	isSignedIn   bool
	tries, taken *atomic.Int32
}

func (*guardedMail) AuthMechanisms() []string { return []string{sasl.Plain} }

func (m *guardedMail) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, user, password string) error {
		m.tries.Add(1)
		if m.isSignedIn = user == mailUser && password == mailPassword; !m.isSignedIn {
			return errors.New("not known")
		}
		return nil
	}), nil
}

func (m *guardedMail) Data(r io.Reader) error {
	if !m.isSignedIn {
		return smtp.ErrAuthRequired
	}
	m.taken.Add(1)
	return m.oneMail.Data(r)
}

// trustedTLS returns a certificate for 127.0.0.1 that the system's roots have. Those are read once, and it is always the same.
func trustedTLS(t *testing.T) *tls.Config {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	must.Do(os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", roots)
	return &tls.Config{Certificates: lender.TLS.Certificates, MinVersion: tls.VersionTLS12}
}

func TestMailGoesOverTLSWithAPassword(t *testing.T) {
	config := trustedTLS(t)
	for _, scheme := range []string{"smtp", "smtps"} {
		for _, c := range []struct {
			what, host, password string
			tries, taken         int32
		}{
			{"the right password", "127.0.0.1", mailPassword, 1, 1},
			{"a wrong password", "127.0.0.1", "hush", 1, 0},
			{"another's certificate", "127.0.0.2", mailPassword, 0, 0},
		} {
			var tries, taken atomic.Int32
			server := smtp.NewServer(smtp.BackendFunc(func(conn *smtp.Conn) (smtp.Session, error) {
				return &guardedMail{oneMail: oneMail{conn: conn}, tries: &tries, taken: &taken}, nil
			}))
			server.TLSConfig = config
			listener := must.Get(net.Listen("tcp", c.host+":0"))
			if scheme == "smtps" {
				listener = tls.NewListener(listener, config)
			}
			go func() { _ = server.Serve(listener) }()
			address := url.URL{Scheme: scheme, User: url.UserPassword(mailUser, c.password), Host: listener.Addr().String()}
			hook := model.Webhook{URL: address.String(), From: "a@example.com", To: []string{"b@example.com"}}
			err := sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"})
			server.Close()
			if (err == nil) != (c.taken == 1) || tries.Load() != c.tries || taken.Load() != c.taken || err != nil && strings.Contains(err.Error(), c.password) {
				t.Errorf("%s with %s: %d tries to sign in, %d mails taken, and the error %v", scheme, c.what, tries.Load(), taken.Load(), err)
			}
		}
	}
}
