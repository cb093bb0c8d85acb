package opcua

import (
	"context"
	"fmt"
	"time"
)

// A server may have to ask a device behind it, which may be slow or dead. Notifications must not wait for that.
// So every other request of a running subscription is made aside, and its answer is taken between two notifications.

// asideAfter is how long the next notification does wait, so that a quick answer is in the same message.
const asideAfter = 200 * time.Millisecond

// aside is some requests that are under way. Only its channel may be looked at until that is closed.
type aside struct {
	done chan struct{}
	took time.Duration
	err  error
}

// setAside gives some work a copy of the session, which may meanwhile move to another channel. A fault of the channel shows in the next Publish too.
func (s *session) setAside(work func(*session) error) *aside {
	a, own, began := &aside{done: make(chan struct{})}, *s, time.Now()
	go func() {
		defer close(a.done)
		defer func() {
			if p := recover(); p != nil {
				a.err = fmt.Errorf("its answer can't be read: %v", p)
			}
		}()
		a.err = work(&own)
		a.took = time.Since(began)
	}()
	return a
}

func (a *aside) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// awaitBriefly gives some that have just begun asideAfter, between them.
func awaitBriefly(ctx context.Context, begun ...*aside) {
	ctx, cancel := context.WithTimeout(ctx, asideAfter)
	defer cancel()
	for _, a := range begun {
		select {
		case <-a.done:
		case <-ctx.Done():
		}
	}
}
