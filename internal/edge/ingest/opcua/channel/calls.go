package channel

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gopcua/opcua/ua"
)

// One goroutine reads the connection, and gives each chunk to the call whose answer it is part of.

// call is a request that waits for its answer.
type call struct {
	sort string
	body []byte
	done chan error // It has room for one.
}

// exchange sends a request, and returns its answer's bytes.
func (c *Channel) exchange(ctx context.Context, patience time.Duration, sort string, token *ua.NodeID, request ua.Request) ([]byte, error) {
	own := &call{sort: sort, done: make(chan error, 1)}
	_, isPublish := request.(*ua.PublishRequest)
	if isPublish {
		own.body = c.published[:0]
	}
	overdue := time.NewTimer(patience)
	defer overdue.Stop()
	number, err := c.start(ctx, patience, own, token, request)
	if err == nil {
		select {
		case err = <-own.done:
		case <-overdue.C:
			err = os.ErrDeadlineExceeded
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.calls, number); isPublish {
		c.published = own.body
	}
	return own.body, err
}

// start sends a call's request, and returns its number.
func (c *Channel) start(ctx context.Context, patience time.Duration, own *call, token *ua.NodeID, request ua.Request) (uint32, error) {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	c.request++
	broken := c.broken
	if own.done != nil {
		c.calls[c.request] = own
	}
	c.mu.Unlock()
	if broken != nil {
		return c.request, broken
	}
	_ = c.conn.SetWriteDeadline(time.Now().Add(patience)) // If it is closed, sending says so.
	defer context.AfterFunc(ctx, func() { _ = c.conn.SetWriteDeadline(time.Now()) })()
	return c.request, c.send(own.sort, token, request)
}

// listen returns when the connection has ended or can't be trusted, and has then failed every call.
func (c *Channel) listen() {
	var err error
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("its answer can't be read: %v", p)
		}
		c.conn.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, open := range c.calls {
			open.done <- err
		}
		c.broken, c.calls = err, map[uint32]*call{}
	}()
	for err == nil {
		err = c.receive()
	}
}

// receive takes the next chunk. It passes over those of requests that were given up.
func (c *Channel) receive() error {
	chunk, err := c.read()
	if err != nil {
		return err
	}
	ended, err := c.deal(chunk)
	if ended != nil && ended.sort == opening { // The next chunk may need the keys that this one gives.
		c.renewing.Lock()
		defer c.renewing.Unlock()
	}
	return err
}

// deal returns the call that a chunk has ended, if any.
func (c *Channel) deal(chunk []byte) (ended *call, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sort, last := string(chunk[:len(ordinary)]), chunk[len(ordinary)]
	request, body, err := c.check(sort, chunk)
	own := c.calls[request]
	switch {
	case err != nil || own == nil:
		return nil, err
	case own.sort != sort:
		return nil, errForged
	case len(own.body)+len(body) > largestMessage:
		return nil, errTooLarge
	case last != 'C' && last != 'F':
		err = statusIn(body)
	default:
		if own.body = append(own.body, body...); last == 'C' {
			return nil, nil
		}
	}
	delete(c.calls, request)
	own.done <- err
	return own, nil
}

func (c *Channel) lastGot() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.got
}
