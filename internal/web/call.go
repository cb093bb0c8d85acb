package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	maxBody = 1 << 20
	// callTimeout bounds a request that doesn't stream, and writeTimeout each write
	// to a caller that has stopped reading.
	callTimeout  = 30 * time.Second
	writeTimeout = 30 * time.Second
)

// call is one request being answered.
type call struct {
	*http.Request
	w       http.ResponseWriter
	who     api.Caller
	started bool // The answer has begun, so an error can only break it off.
	// changedAt dates the audit entry that has gone with the request's change, until that gets its words.
	changedAt atomic.Int64
}

// handler returns what to send as JSON, or nil for nothing.
type handler func(c *call) (any, error)

func (s *Server) json(h handler) http.Handler {
	return s.stream(func(c *call) error {
		deadline, err := c.deadline()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(c.Context(), deadline)
		defer cancel()
		c.Request = c.WithContext(s.withAudit(ctx, c))
		if err := c.stillWanted(); err != nil {
			return err
		}
		answer, err := h(c)
		if err != nil {
			return err
		}
		if answer == nil {
			c.w.WriteHeader(http.StatusNoContent)
			return nil
		}
		text, err := encode(answer)
		if err != nil {
			return err
		}
		return s.send(c, "application/json", text)
	})
}

// encoded is an answer that is JSON already.
type encoded []byte

func encode(answer any) (encoded, error) {
	if text, ok := answer.(encoded); ok {
		return text, nil
	}
	text, err := json.Marshal(answer)
	return append(text, '\n'), err
}

func (s *Server) stream(h func(c *call) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &call{Request: r, w: w, who: CallerOf(r)}
		switch err := h(c); {
		case err == nil:
		case !c.started:
			s.fail(w, r, err)
		default:
			// Breaking the connection keeps half an answer from passing for a whole one.
			if r.Context().Err() == nil {
				s.Log.Warn("answer broken off", "route", r.Pattern, "err", err)
			}
			panic(http.ErrAbortHandler)
		}
	})
}

// Write sends part of the answer. The caller's link may be slow, so the time limit is for a little of it.
func (c *call) Write(p []byte) (written int, err error) {
	const part = 128 << 10
	c.started = true
	for bytes := range slices.Chunk(p, part) {
		// Only a ResponseWriter without a connection has no deadline, and it never blocks.
		_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(writeTimeout))
		n, err := c.w.Write(bytes)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// read decodes the body. A field that is not known is refused, since a misspelt
// "trial" or "turbine" would otherwise do something that nobody asked for.
func (c *call) read(into any) error { return c.readUpTo(maxBody, into) }

func (c *call) readUpTo(limit int64, into any) error {
	d := json.NewDecoder(http.MaxBytesReader(c.w, c.Body, limit))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return refusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "the request is larger than %d KiB", limit>>10)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return badRequest("the field %q can't be a JSON %s", wrong.Field, wrong.Value)
	}
	switch {
	case errors.Is(err, io.EOF):
		return badRequest("the request needs a JSON object as its body")
	case err != nil:
		return badRequest("the request's JSON can't be used: %s", strings.TrimPrefix(err.Error(), "json: "))
	case d.More():
		return badRequest("the request has more than one JSON object")
	}
	return c.stillWanted() // A hang-up can only come behind the whole body.
}

// address is the caller's network address, without the port.
func (c *call) address() string {
	if host, _, err := net.SplitHostPort(c.RemoteAddr); err == nil {
		return host
	}
	return c.RemoteAddr
}

// short refuses a text of more than limit characters.
func short(what, text string, limit int) error {
	if utf8.RuneCountInString(text) > limit {
		return badRequest("the %s is longer than %d characters", what, limit)
	}
	return nil
}

// config returns the configuration, or says why there is none.
func (s *Server) config() (*records.Config, error) {
	if config := s.Backend.Config(); config != nil && config.Catalog != nil {
		return config, nil
	}
	return nil, unavailable("this machine has not yet had the catalogue and rules from headquarters")
}

func refusal(status int, code, format string, args ...any) *api.Error {
	return &api.Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func badRequest(format string, args ...any) *api.Error {
	return refusal(http.StatusBadRequest, api.CodeBadRequest, format, args...)
}

func forbidden(format string, args ...any) *api.Error {
	return refusal(http.StatusForbidden, api.CodeForbidden, format, args...)
}

func notFound(format string, args ...any) *api.Error {
	return refusal(http.StatusNotFound, api.CodeNotFound, format, args...)
}

func conflict(format string, args ...any) *api.Error {
	return refusal(http.StatusConflict, api.CodeConflict, format, args...)
}

func throttled(format string, args ...any) *api.Error {
	return refusal(http.StatusTooManyRequests, api.CodeThrottled, format, args...)
}

func unavailable(format string, args ...any) *api.Error {
	return refusal(http.StatusServiceUnavailable, api.CodeUnavailable, format, args...)
}

// fail answers with an error.
func (s *Server) fail(w http.ResponseWriter, r *http.Request, err error) {
	answer, ok := errors.AsType[*api.Error](err)
	switch {
	case ok:
	case errors.Is(err, fair.ErrFull):
		answer = tooMany("requests")
	case errors.Is(err, model.ErrNotFound):
		answer = notFound("%s", err)
	case errors.Is(err, model.ErrConflict), errors.Is(err, model.ErrRefused):
		answer = conflict("%s", strings.TrimPrefix(err.Error(), model.ErrRefused.Error()+": "))
	case errors.Is(err, model.ErrAtHQ):
		answer = refusal(http.StatusConflict, api.CodeHQOnly, "%s", err)
	default:
		// The pattern is logged and not the path, which may hold a sign-in code.
		if r.Context().Err() == nil {
			s.Log.Warn("request failed", "route", r.Pattern, "err", err)
		}
		why := "its log has the cause"
		if notReady := s.Backend.Ready(); notReady != nil {
			why = notReady.Error()
		}
		answer = unavailable("%s could not finish that (%s); a change may still take effect", s.Node.Name, why)
	}
	// A machine that is behind can't know that something doesn't exist, and sends the caller on to another.
	if behind := s.Backend.Ready(); behind != nil && answer.Code == api.CodeNotFound && r.Pattern != anyOtherPath {
		answer = unavailable("%s may be behind (%s), and as far as it knows, %s", s.Node.Name, behind, answer.Message)
	}
	w.Header().Del("Content-Disposition")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(answer.Status)
	_ = json.NewEncoder(w).Encode(answer) // The caller has gone, if it fails.
}
