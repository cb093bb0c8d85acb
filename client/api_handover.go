package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
)

var errGivenUp = errors.New("the request was given up")

// handover gives a machine the body of a change only once that asks for it. So a machine
// that is frozen finds half a request on waking, and can't carry out what its sender has given up.
type handover struct {
	mu              sync.Mutex
	isSent, isEnded bool
}

func (h *handover) request(ctx context.Context, method, target string, body any) (*http.Request, error) {
	if method == http.MethodGet {
		return http.NewRequestWithContext(ctx, method, target, nil)
	}
	if body == nil {
		body = struct{}{}
		// A machine of an earlier release doesn't wait for a body that says nothing.
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { h.send() }})
	}
	data, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	open := func() io.ReadCloser { return io.NopCloser(heldBody{bytes.NewReader(data), h}) }
	req, err := http.NewRequestWithContext(ctx, method, target, open())
	if err != nil {
		return nil, err
	}
	req.ContentLength, req.GetBody = int64(len(data)), func() (io.ReadCloser, error) { return open(), nil }
	req.Header.Set("Expect", "100-continue")
	return req, nil
}

// send reports whether the request may still go.
func (h *handover) send() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isSent = h.isSent || !h.isEnded
	return h.isSent
}

// end reports whether the machine may have the request. If not, it never will.
func (h *handover) end() (isSent bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isEnded = true
	return h.isSent
}

type heldBody struct {
	data     io.Reader
	handover *handover
}

func (b heldBody) Read(p []byte) (int, error) {
	if !b.handover.send() {
		return 0, errGivenUp
	}
	return b.data.Read(p)
}
