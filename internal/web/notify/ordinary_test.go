package notify

import (
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestMailWithNoPasswordIsEncryptedUnderAnyCertificate(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	isEncrypted := make(chan bool, 2)
	server := smtp.NewServer(smtp.BackendFunc(func(conn *smtp.Conn) (smtp.Session, error) {
		_, isTLS := conn.TLSConnectionState()
		isEncrypted <- isTLS
		return &oneMail{conn: conn}, nil
	}))
	server.TLSConfig = lender.TLS
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	hook := model.Webhook{URL: "smtp://localhost:" + port, From: "a@example.com", To: []string{"b@example.com"}} // The certificate lacks that name.
	if err := sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"}); err != nil {
		t.Fatal(err)
	}
	if <-isEncrypted; !<-isEncrypted {
		t.Error("it went in plain text")
	}
}

func TestAlertmanagersEndStillSaysWhatItWas(t *testing.T) {
	m := &api.Delivery{Event: api.HookAlertAcked, Count: 1, Incident: api.Incident{ID: "i", Farm: 3}}
	if body := string(alertmanagerBody(m, []string{"turbine 17 is hot"})); !strings.Contains(body, `"summary":"turbine 17 is hot"`) || !strings.Contains(body, "endsAt") {
		t.Error(body)
	}
}
