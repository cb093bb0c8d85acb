package serve

import (
	"cmp"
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
	"github.com/windsnap/windsnap/internal/web/model"
)

type CallerKey struct{}

// CallerOf returns who made a request. It is zero on a Public route.
func CallerOf(r *http.Request) api.Caller {
	who, _ := r.Context().Value(CallerKey{}).(api.Caller)
	return who
}

const (
	maxBody = 1 << 20
	// callTimeout bounds a request that doesn't stream, and writeTimeout each write
	// to a caller that has stopped reading.
	callTimeout  = 30 * time.Second
	writeTimeout = 30 * time.Second
)

// Call is one request being answered.
type Call struct {
	*http.Request
	W       http.ResponseWriter
	Who     api.Caller
	Started bool // The answer has begun, so an error can only break it off.
	// changedAt dates the audit entry that has gone with the request's change, until that gets its words.
	changedAt atomic.Int64
}

// Handler returns what to send as JSON, or nil for nothing.
type Handler func(c *Call) (any, error)

func (s *Core) JSON(h Handler) http.Handler {
	return s.Stream(func(c *Call) error {
		deadline, err := c.deadline()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(c.Context(), deadline)
		defer cancel()
		c.Request = c.WithContext(ctx)
		answer, err := h(c)
		if err != nil {
			return err
		}
		if answer == nil {
			c.W.WriteHeader(http.StatusNoContent)
			return nil
		}
		text, err := encode(answer)
		if err != nil {
			return err
		}
		return s.Send(c, "application/json", text)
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

func (s *Core) Stream(h func(c *Call) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Call{Request: r, W: w, Who: CallerOf(r)}
		c.Request = r.WithContext(s.withAudit(r.Context(), c))
		err := c.mayBegin()
		if err == nil {
			err = h(c)
		}
		switch {
		case err == nil:
		case !c.Started:
			s.Fail(w, r, err)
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
func (c *Call) Write(p []byte) (written int, err error) {
	const part = 128 << 10
	c.Started = true
	for bytes := range slices.Chunk(p, part) {
		if err := whyEnded(c.Request); err != nil {
			return written, err
		}
		// Only a ResponseWriter without a connection has no deadline, and it never blocks.
		_ = http.NewResponseController(c.W).SetWriteDeadline(time.Now().Add(writeTimeout))
		n, err := c.W.Write(bytes)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Read decodes the body. A field that is not known is refused, since a misspelt
// "trial" or "turbine" would otherwise do something that nobody asked for.
func (c *Call) Read(into any) error { return c.ReadUpTo(maxBody, into) }

func (c *Call) ReadUpTo(limit int64, into any) error {
	d := json.NewDecoder(http.MaxBytesReader(c.W, c.Body, limit))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Refusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "the request is larger than %d KiB", limit>>10)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return BadRequest("the field %q can't be a JSON %s", wrong.Field, wrong.Value)
	}
	switch {
	case errors.Is(err, io.EOF):
		return BadRequest("the request needs a JSON object as its body")
	case err != nil:
		return BadRequest("the request's JSON can't be used: %s", strings.TrimPrefix(err.Error(), "json: "))
	case d.More():
		return BadRequest("the request has more than one JSON object")
	}
	if err := c.stillWanted(); err != nil { // A hang-up can only come behind the whole body.
		return err
	}
	return model.Readmit(c.Context()) // The body may have been long in coming.
}

// Address is the caller's network address, without the port.
func (c *Call) Address() string {
	if host, _, err := net.SplitHostPort(c.RemoteAddr); err == nil {
		return host
	}
	return c.RemoteAddr
}

// Short refuses a text of more than limit characters.
func Short(what, text string, limit int) error {
	if utf8.RuneCountInString(text) > limit {
		return BadRequest("the %s is longer than %d characters", what, limit)
	}
	return nil
}

func Refusal(status int, code, format string, args ...any) *api.Error {
	return &api.Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func BadRequest(format string, args ...any) *api.Error {
	return Refusal(http.StatusBadRequest, api.CodeBadRequest, format, args...)
}

func Forbidden(format string, args ...any) *api.Error {
	return Refusal(http.StatusForbidden, api.CodeForbidden, format, args...)
}

func NotFound(format string, args ...any) *api.Error {
	return Refusal(http.StatusNotFound, api.CodeNotFound, format, args...)
}

func Conflict(format string, args ...any) *api.Error {
	return Refusal(http.StatusConflict, api.CodeConflict, format, args...)
}

func Throttled(format string, args ...any) *api.Error {
	return Refusal(http.StatusTooManyRequests, api.CodeThrottled, format, args...)
}

func Unavailable(format string, args ...any) *api.Error {
	return Refusal(http.StatusServiceUnavailable, api.CodeUnavailable, format, args...)
}

// Fail answers with an error.
func (s *Core) Fail(w http.ResponseWriter, r *http.Request, err error) {
	err = cmp.Or(whyEnded(r), err)
	answer, ok := errors.AsType[*api.Error](err)
	switch {
	case ok:
	case errors.Is(err, fair.ErrFull):
		answer = TooMany("requests")
	case errors.Is(err, model.ErrNotFound):
		answer = NotFound("%s", err)
	case errors.Is(err, model.ErrConflict), errors.Is(err, model.ErrRefused):
		answer = Conflict("%s", strings.TrimPrefix(err.Error(), model.ErrRefused.Error()+": "))
	case errors.Is(err, model.ErrAtHQ):
		answer = Refusal(http.StatusConflict, api.CodeHQOnly, "%s", err)
	default:
		// The pattern is logged and not the path, which may hold a sign-in code.
		if r.Context().Err() == nil {
			s.Log.Warn("request failed", "route", r.Pattern, "err", err)
		}
		why := "its log has the cause"
		if notReady := s.Backend.Ready(); notReady != nil {
			why = notReady.Error()
		}
		answer = Unavailable("%s could not finish that (%s); a change may still take effect", s.Node.Name, why)
	}
	// A machine that is behind can't know that something doesn't exist, and sends the caller on to another.
	if behind := s.Backend.Ready(); behind != nil && answer.Code == api.CodeNotFound && r.Pattern != AnyOtherPath {
		answer = Unavailable("%s may be behind (%s), and as far as it knows, %s", s.Node.Name, behind, answer.Message)
	}
	if answer.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="windsnap"`)
	}
	w.Header().Del("Content-Disposition")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(answer.Status)
	_ = json.NewEncoder(w).Encode(answer) // The caller has gone, if it fails.
}

// MustJSON encodes a type of package api, which can't fail.
func MustJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

func (c *Call) Attach(kind, name string) {
	c.W.Header().Set("Content-Type", kind)
	c.W.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
}

// AnyOtherPath is the pattern of the route that says that there is none.
const AnyOtherPath = "GET /api/"

func (s *Core) NotHQ() error {
	return Refusal(http.StatusConflict, api.CodeHQOnly, "this is farm %d, and only headquarters does that: use headquarters' address", s.Farm)
}
