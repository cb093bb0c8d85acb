package notify

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/wneessen/go-mail"
	"github.com/wneessen/go-mail/smtp"
)

// mailSession is a connection that is ready for a message, or else an error.
type mailSession struct {
	wire   net.Conn
	client *mail.Client
	conn   *smtp.Client
	err    error
}

// firstToGreet waits as long as a slow server may take. But one connection may hang where the next works, so it tries others meanwhile.
// Only the first one's failure counts, since a server may refuse a second. All are closed when ctx ends.
func (s *mailServer) firstToGreet(ctx context.Context, address mailAddress) mailSession {
	outcome := make(chan mailSession)
	try := func(isFirst bool) {
		if session := s.greet(ctx, address); isFirst || session.err == nil {
			select {
			case outcome <- session:
			case <-ctx.Done():
			}
		}
	}
	for isFirst := true; ; isFirst = false {
		go try(isFirst)
		select {
		case session := <-outcome:
			return session
		case <-ctx.Done():
			return mailSession{err: ctx.Err()}
		case <-time.After(s.redialAfter):
		}
	}
}

func (s *mailServer) greet(ctx context.Context, address mailAddress) mailSession {
	// Connections are opened in turn, but one that the server is slow to greet gives its turn up.
	s.dialling.Lock()
	endTurn := sync.OnceFunc(s.dialling.Unlock)
	defer endTurn()
	defer time.AfterFunc(postLimit, endTurn).Stop()
	wire, err := dialMail(ctx, address.URL)
	if err != nil {
		return mailSession{err: err}
	}
	context.AfterFunc(ctx, func() { wire.Close() })
	session := mailSession{wire: wire}
	if session.client, session.err = mailClient(address, wire); session.err == nil {
		session.conn, session.err = session.client.DialToSMTPClientWithContext(ctx)
	}
	if session.err != nil {
		wire.Close()
	}
	return session
}
