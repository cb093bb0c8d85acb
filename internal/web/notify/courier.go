package notify

import (
	"context"
	"errors"
	"slices"
	"time"
)

// patience is how long a message holds up the next. It is longer than postLimit, so only mail is ever left to wait.
// It grows with each that waits, so a server that hangs gets about nine of a recipient's at once.
const patience = 15 * time.Second

// ErrUnanswered says that an attempt goes on in the background.
var ErrUnanswered = errors.New("the receiver has yet to answer")

// Courier makes one receiver's attempts, so that a message which that hangs over holds up no other. To give one up and
// send it again would repeat it at a server that is only slow. It belongs to one goroutine, and T is what that knows a message by.
type Courier[T any] struct{ out []errand[T] }

type errand[T any] struct {
	about   T
	outcome chan error
}

// Send returns the outcome of an attempt, or ErrUnanswered if Collect will have that.
func (c *Courier[T]) Send(ctx context.Context, about T, attempt func(context.Context) error) error {
	e := errand[T]{about, make(chan error, 1)}
	go func() { e.outcome <- attempt(ctx) }()
	select {
	case err := <-e.outcome:
		return err
	case <-time.After(time.Duration(1+len(c.out)) * patience):
		c.out = append(c.out, e)
		return ErrUnanswered
	}
}

// Unanswered lists the messages whose outcomes have not been collected.
func (c *Courier[T]) Unanswered() (all []T) {
	for _, e := range c.out {
		all = append(all, e.about)
	}
	return all
}

// Collect returns one of those whose attempt has ended, if any has, and its outcome.
func (c *Courier[T]) Collect() (about T, found bool, outcome error) {
	i := slices.IndexFunc(c.out, func(e errand[T]) bool { return len(e.outcome) > 0 })
	if i < 0 {
		return about, false, nil
	}
	e := c.out[i]
	c.out = slices.Delete(c.out, i, i+1)
	return e.about, true, <-e.outcome
}
