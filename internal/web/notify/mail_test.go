package notify

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

// idle is a session that is never given any mail.
type idle struct{ smtp.Session }

func (idle) Reset()        {}
func (idle) Logout() error { return nil }

func TestAMailPasswordNeedsTLS(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return idle{}, nil }))
	server.AllowInsecureAuth = true
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	hook := model.Webhook{URL: "smtp://ada:hush@" + listener.Addr().String(), From: "a@example.com", To: []string{"b@example.com"}}
	err := sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"})
	if err == nil || !strings.Contains(err.Error(), "STARTTLS") || strings.Contains(err.Error(), "hush") {
		t.Errorf("sending gave %v", err)
	}
}

// oneMail is a session that takes a message, and then hangs up.
type oneMail struct {
	idle
	conn  *smtp.Conn
	taken bool
}

func (*oneMail) Mail(string, *smtp.MailOptions) error { return nil }
func (*oneMail) Rcpt(string, *smtp.RcptOptions) error { return nil }

func (m *oneMail) Data(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	m.taken = true
	return err
}

func (m *oneMail) Reset() {
	if m.taken {
		_ = m.conn.Conn().Close()
	}
}

func TestAMailThatWasTakenIsDeliveredWhateverFollows(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(c *smtp.Conn) (smtp.Session, error) { return &oneMail{conn: c}, nil }))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	hook := model.Webhook{URL: "smtp://" + listener.Addr().String(), From: "a@example.com", To: []string{"b@example.com"}}
	if err := sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"}); err != nil {
		t.Errorf("it would be sent again: %v", err)
	}
}

// limitedMail is a session at a server that takes one message at a time. The first is held until another has been refused.
type limitedMail struct {
	oneMail
	isOver  bool
	refuse  func()
	refused <-chan struct{}
	open    *atomic.Int32
}

func (m *limitedMail) Mail(string, *smtp.MailOptions) error {
	if m.isOver {
		m.refuse()
		return &smtp.SMTPError{Code: 432, Message: "too many at once"}
	}
	<-m.refused
	m.open.Store(0)
	return nil
}

func TestAMailWaitsItsTurnAtAServerThatLimitsConnections(t *testing.T) {
	for _, hangsUp := range []bool{true, false} {
		listener, refused := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})
		var open atomic.Int32
		refuse := sync.OnceFunc(func() { close(refused) })
		server := smtp.NewServer(smtp.BackendFunc(func(c *smtp.Conn) (smtp.Session, error) {
			isOver := open.Add(1) > 1
			if isOver && hangsUp {
				_ = c.Conn().Close()
				refuse()
			}
			return &limitedMail{oneMail{conn: c}, isOver, refuse, refused, &open}, nil
		}))
		go func() { _ = server.Serve(listener) }()
		hook := model.Webhook{URL: "smtp://" + listener.Addr().String(), From: "a@example.com", To: []string{"b@example.com"}}
		shared := newMailServer()
		var sending sync.WaitGroup
		for range 2 {
			sending.Go(func() {
				if err := sendMail(t.Context(), shared, hook, &api.Delivery{ID: "1"}, []string{"Alert"}); err != nil {
					t.Error(err)
				}
			})
		}
		sending.Wait()
		server.Close()
	}
}

// scannedMail is a session that gives its verdict on a text after a while.
type scannedMail struct {
	oneMail
	takes   time.Duration
	verdict error
}

func (m *scannedMail) Data(r io.Reader) error {
	_, _ = io.Copy(io.Discard, r)
	time.Sleep(m.takes)
	return m.verdict
}

func TestAServersVerdictOnATextIsAwaitedAndUnderstood(t *testing.T) {
	for _, session := range []*scannedMail{
		{takes: postLimit + time.Second},
		{verdict: &smtp.SMTPError{Code: 554, Message: "content rejected"}},
		{verdict: &smtp.SMTPError{Code: 451, Message: "try later"}},
	} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return session, nil }))
		go func() { _ = server.Serve(listener) }()
		hook := model.Webhook{URL: "smtp://" + listener.Addr().String(), From: "a@example.com", To: []string{"b@example.com"}}
		err := sendMail(t.Context(), newMailServer(), hook, &api.Delivery{ID: "1"}, []string{"Alert"})
		server.Close()
		refusal, _ := errors.AsType[*smtp.SMTPError](session.verdict)
		if (err == nil) != (refusal == nil) || errors.Is(err, ErrContent) != (refusal != nil && refusal.Code == 554) {
			t.Errorf("the verdict %v after %v gave %v", session.verdict, session.takes, err)
		}
	}
}

func TestAMailGoesOnAnotherConnectionIfOneNeverGreets(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(c *smtp.Conn) (smtp.Session, error) { return &oneMail{conn: c}, nil }))
	go func() {
		defer must.Get(listener.Accept()).Close()
		_ = server.Serve(listener)
	}()
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	shared := newMailServer()
	shared.redialAfter = 4 * time.Second
	hook := model.Webhook{URL: "smtp://" + listener.Addr().String(), From: "a@example.com", To: []string{"b@example.com"}}
	if err := sendMail(ctx, shared, hook, &api.Delivery{ID: "1"}, []string{"Alert"}); err != nil {
		t.Error(err)
	}
}
