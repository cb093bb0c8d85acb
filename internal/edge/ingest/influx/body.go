package influx

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// maxVersion1 bounds a body on version 1's endpoint. Its clients answer a 413 by dropping
// the batch, where Telegraf's version 2 output halves it.
const maxVersion1 = 64 << 20

// sizeClass bounds the memory of bodies. One that outgrows a class waits for a seat in the next,
// so the usual small writes never wait, and large ones wait only for each other.
type sizeClass struct {
	most  int // Bytes, once unpacked.
	seats chan struct{}
}

func newSizeClasses() []sizeClass {
	return []sizeClass{
		{128 << 10, make(chan struct{}, maxConnections)},
		{field.MaxMessage, make(chan struct{}, 64)},
		{maxVersion1, make(chan struct{}, 2)},
	}
}

func (h *handler) sizesFor(r *http.Request) []sizeClass {
	if r.URL.Path == version1Path {
		return h.sizes
	}
	return h.sizes[:len(h.sizes)-1]
}

// room is the memory of one request.
type room struct {
	body   bytes.Buffer
	point  point
	gzip   gzip.Reader
	seated []sizeClass
}

func (h *handler) release(r *room) {
	for _, class := range r.seated {
		<-class.seats
	}
	r.seated = nil
	if r.body.Len() <= field.MaxMessage {
		h.rooms.Put(r)
	}
}

// fill reads a request's body, and at most one byte more than the last class allows.
func (r *room) fill(request *http.Request, classes []sizeClass) *refusal {
	ctx, cancel := context.WithTimeout(request.Context(), patience)
	defer cancel()
	r.body.Reset()
	from, err := r.unpack(request)
	if err != nil {
		return unreadable(err)
	}
	for i, class := range classes {
		select {
		case class.seats <- struct{}{}:
			r.seated = classes[:i+1]
		case <-ctx.Done():
			return &refusal{http.StatusServiceUnavailable, field.NotReady, "this edge machine has too many large writes under way"}
		}
		if _, err := r.body.ReadFrom(io.LimitReader(from, int64(class.most+1-r.body.Len()))); err != nil {
			return unreadable(err)
		}
		if r.body.Len() <= class.most {
			return nil
		}
	}
	text := fmt.Sprintf("the body is over %d MiB: send fewer lines at a time", classes[len(classes)-1].most>>20)
	return &refusal{http.StatusRequestEntityTooLarge, field.TooLarge, text}
}

func (r *room) unpack(request *http.Request) (io.Reader, error) {
	switch encoding := strings.ToLower(request.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return request.Body, nil
	case "gzip":
		return &r.gzip, r.gzip.Reset(request.Body)
	default:
		return nil, fmt.Errorf("its encoding must be gzip or none, not %.20q", encoding)
	}
}

func unreadable(err error) *refusal {
	if _, stalled := errors.AsType[net.Error](err); stalled {
		return &refusal{http.StatusServiceUnavailable, field.NotReady, "the body did not arrive in time"}
	}
	return &refusal{http.StatusBadRequest, field.Malformed, "the body could not be read: " + err.Error()}
}
