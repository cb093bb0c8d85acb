package hq_test

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// choosyMailbox refuses one recipient for good, and another for now.
type choosyMailbox struct{ mailbox }

func (choosyMailbox) Rcpt(to string, _ *smtp.RcptOptions) error {
	if code := map[string]int{"left@example.com": 550, "full@example.com": 452}[to]; code != 0 {
		return &smtp.SMTPError{Code: code, Message: "not here"}
	}
	return nil
}

func TestARefusedRecipientDelaysNoOther(t *testing.T) {
	box, listener := make(mailbox, 8), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var sending atomic.Int32
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) {
		if sending.Add(1) > 1 {
			t.Error("two connections are being opened at once")
		}
		time.Sleep(100 * time.Millisecond)
		sending.Add(-1)
		return choosyMailbox{box}, nil
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	r, c := withAPI(t)
	to := []string{"left@example.com", "duty@example.com", "full@example.com"}
	must.Get(c.AddWebhook(t.Context(), api.Webhook{URL: "smtp://" + listener.Addr().String(), From: "windsnap@example.com", To: to}))
	rule, f := r.rule(oilRule), r.connected(1)
	for turbine := 1; turbine <= 2; turbine++ {
		scope := r.alert(rule, 1, turbine, sample.Now())
		f.raise(scope)
		select {
		case letter := <-box:
			if !strings.Contains(string(letter.body), scope.Alert.ID().String()) || !strings.Contains(letter.header.Get("To"), "duty@") {
				t.Fatalf("the mail of turbine %d is %v: %s", turbine, letter.header, letter.body)
			}
		case <-time.After(time.Minute):
			t.Fatalf("no mail came of turbine %d", turbine)
		}
	}
}

func TestAnEditSendsAWrongRecipientsMailToTheNewOneAndNobodyElse(t *testing.T) {
	box, listener := make(mailbox, 8), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return choosyMailbox{box}, nil }))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	r, c := withAPI(t)
	must.Get(c.AddWebhook(t.Context(), api.Webhook{Name: "duty", URL: "smtp://" + listener.Addr().String(), From: "windsnap@example.com", To: []string{"left@example.com", "duty@example.com"}}))
	scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
	gets := func(who string) {
		r.await("a mail", 2*time.Minute, func() bool { return len(box) > 0 })
		if letter := <-box; !strings.Contains(string(letter.body), scope.Alert.ID().String()) || !strings.Contains(letter.header.Get("To"), who) {
			t.Fatalf("the next mail is not that of %s, but %v: %s", who, letter.header, letter.body)
		}
	}
	r.connected(1).raise(scope)
	gets("duty@")
	r.await("the refusal", 2*time.Minute, func() bool { return must.Get(c.Webhooks(t.Context()))[0].Failing != nil })
	must.Get(c.ChangeWebhook(t.Context(), "duty", api.WebhookChange{To: &[]string{"duty@example.com", "new@example.com"}}))
	gets("new@")
}

// ponderingMailbox answers for some recipients only when it is told to.
type ponderingMailbox struct {
	mailbox
	pondering *atomic.Int32
	answer    <-chan struct{}
}

func (m ponderingMailbox) Rcpt(to string, _ *smtp.RcptOptions) error {
	if strings.HasPrefix(to, "gone") {
		m.pondering.Add(1)
		<-m.answer
	}
	return nil
}

func TestASlowRecipientDelaysNoOther(t *testing.T) {
	const slow = 9 // One after another, they would take longer than the test waits.
	box, listener := make(mailbox, slow+1), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var pondering atomic.Int32
	answer := make(chan struct{})
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return ponderingMailbox{box, &pondering, answer}, nil }))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	defer close(answer)

	r, c := withAPI(t)
	to := []string{"duty@example.com"}
	for i := range slow {
		to = append(to, fmt.Sprintf("gone%d@example.com", i))
	}
	must.Get(c.AddWebhook(t.Context(), api.Webhook{URL: "smtp://" + listener.Addr().String(), From: "windsnap@example.com", To: to}))
	r.connected(1).raise(r.alert(r.rule(oilRule), 1, 1, sample.Now()))
	r.await("all to be tried", time.Minute, func() bool { return pondering.Load() >= slow && len(box) > 0 })
}
