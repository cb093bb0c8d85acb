package notify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wneessen/go-mail"
)

const (
	dialLimit = 30 * time.Second
	// These are how long a server may take to greet or reply, and to look at a text, as RFC 5321 asks in 4.5.3.2.
	// It may have taken a text that is given up sooner.
	replyLimit, verdictLimit = 5 * time.Minute, 10 * time.Minute
)

// letter is a message that has no body yet, and the text for that.
type letter struct {
	*mail.Msg
	text string
}

// mailServer gives each message a connection of its own, so that a slow recipient delays no other. But a server may limit
// how many one sender has, and may say so at any step. So a message that fails beside others is tried again as those end.
type mailServer struct {
	dialling, retrying sync.Mutex
	redialAfter        time.Duration

	mu    sync.Mutex
	open  int
	ended chan struct{} // Closed, and replaced, whenever an attempt ends.
}

func newMailServer() *mailServer {
	return &mailServer{ended: make(chan struct{}), redialAfter: 50 * time.Second}
}

func (s *mailServer) send(ctx context.Context, address mailAddress, message letter) error {
	room, err := s.attempt(ctx, address, message)
	if room == nil {
		return err
	}
	s.retrying.Lock()
	defer s.retrying.Unlock()
	for room != nil && ctx.Err() == nil {
		select {
		case <-room:
			room, err = s.attempt(ctx, address, message)
		case <-ctx.Done():
		}
	}
	return err
}

// attempt sends once. If that may have failed because of others, room is closed once one of those has ended.
func (s *mailServer) attempt(ctx context.Context, address mailAddress, message letter) (room <-chan struct{}, err error) {
	s.mu.Lock()
	s.open++
	room = s.ended
	s.mu.Unlock()

	err = s.converse(ctx, address, message)

	s.mu.Lock()
	defer s.mu.Unlock()
	noneEnded := room == s.ended
	s.open--
	close(s.ended)
	s.ended = make(chan struct{})
	switch {
	case err == nil, isAboutRecipient(err), errors.Is(err, ErrContent), noneEnded && s.open == 0:
		return nil, err
	case noneEnded:
		return s.ended, err
	}
	return room, err
}

func (s *mailServer) converse(ctx context.Context, address mailAddress, message letter) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	session := s.firstToGreet(ctx, address)
	if session.err != nil {
		return session.err
	}
	defer session.wire.Close()
	client, conn := session.client, session.conn
	message.SetBodyWriter(mail.TypeTextPlain, func(w io.Writer) (int64, error) {
		n, err := io.WriteString(w, message.text)
		return int64(n), errors.Join(err, conn.UpdateDeadline(verdictLimit))
	})
	err := client.SendWithSMTPClient(conn, message.Msg)
	_ = conn.UpdateDeadline(postLimit)   // It fails only if the connection is closed.
	_ = client.CloseWithSMTPClient(conn) // The server need not answer the goodbye.
	if message.IsDelivered() {           // A server may hang up once it has taken one.
		return nil
	}
	if refusal, ok := errors.AsType[*mail.SendError](err); ok && refusal.Reason == mail.ErrSMTPDataClose && refusal.ErrorCode()/100 == 5 {
		return fmt.Errorf("%w: %w", ErrContent, err)
	}
	return err
}

func isAboutRecipient(err error) bool {
	const closing, overLimit = 421, 432
	refusal, ok := errors.AsType[*mail.SendError](err)
	return ok && refusal.Reason == mail.ErrSMTPRcptTo && refusal.ErrorCode() != closing && refusal.ErrorCode() != overLimit
}
