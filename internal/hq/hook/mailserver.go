package hook

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wneessen/go-mail"
	"github.com/wneessen/go-mail/smtp"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// mailServer gives each message a connection of its own, so that a slow recipient delays no other. But a server may
// limit how many one sender has. So they are opened in turn, and one that is refused waits for another to close.
type mailServer struct {
	dialling sync.Mutex
	open     atomic.Int32
	closed   chan struct{}
}

func newMailServer() *mailServer { return &mailServer{closed: make(chan struct{}, 1)} }

func (s *mailServer) dial(ctx context.Context, client *mail.Client) (*smtp.Client, error) {
	s.dialling.Lock()
	defer s.dialling.Unlock()
	for {
		isAlone := s.open.Load() == 0
		conn, err := client.DialToSMTPClientWithContext(ctx)
		if err == nil {
			s.open.Add(1)
		}
		if err == nil || isAlone {
			return conn, err
		}
		select {
		case <-s.closed:
		case <-ctx.Done():
			return nil, err
		}
	}
}

func (s *mailServer) hangUp(client *mail.Client, conn *smtp.Client) {
	if client.CloseWithSMTPClient(conn) != nil {
		_ = conn.Close() // The server did not answer the goodbye.
	}
	s.open.Add(-1)
	chans.Signal(s.closed)
}
