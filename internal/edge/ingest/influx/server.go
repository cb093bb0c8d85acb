// Package influx takes InfluxDB's line protocol over HTTPS, on the write endpoints of
// its versions 1 and 2. Status 204 means that two machines hold every sample, and 400
// that they hold all but those named.
package influx

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/net/netutil"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

const (
	protocol       = "influx"
	maxRequests    = 64
	maxConnections = 1024
	// problemsShown bounds the refusals that one answer describes.
	problemsShown = 5
)

// Serve answers on a listener until ctx ends.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, inputs *field.Inputs) {
	h := &handler{inputs: inputs, requests: make(chan struct{}, maxRequests)}
	h.rooms.New = func() any { return new(room) }
	mux := http.NewServeMux()
	mux.Handle("POST /write", h)
	mux.Handle("POST /api/v2/write", h)
	mux.HandleFunc("GET /ping", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	server := &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }, ErrorLog: slog.NewLogLogger(inputs.Log.Handler(), slog.LevelInfo),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(netutil.LimitListener(mtls.Sockets(l), maxConnections), config)); !errors.Is(err, http.ErrServerClosed) {
		inputs.Log.Error("the line protocol server stopped", "error", err)
	}
}

type handler struct {
	inputs   *field.Inputs
	requests chan struct{}
	rooms    sync.Pool
}

// room is the buffers of one request.
type room struct {
	body  bytes.Buffer
	point point
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	who, err := h.inputs.Identify(r.TLS, tokenOf(r))
	refuse := func(status int, reason string, err error) {
		h.inputs.Refused(protocol, who.Name, reason, 1, err.Error())
		answer(w, status, err.Error())
	}
	if err != nil {
		refuse(http.StatusUnauthorized, field.Unauthenticated, err)
		return
	}
	select {
	case h.requests <- struct{}{}:
		defer func() { <-h.requests }()
	default:
		refuse(http.StatusServiceUnavailable, field.NotReady, errors.New("this edge machine has too many writes under way"))
		return
	}
	unit, ok := precisions[r.URL.Query().Get("precision")]
	if !ok {
		refuse(http.StatusBadRequest, field.Malformed, errors.New("precision must be ns, us, ms or s"))
		return
	}
	room := h.rooms.Get().(*room)
	defer h.rooms.Put(room)
	body := &room.body
	err = readBody(r, body)
	_, stalled := errors.AsType[net.Error](err)
	switch {
	case stalled:
		refuse(http.StatusServiceUnavailable, field.NotReady, errors.New("the body did not arrive in time"))
		return
	case err != nil:
		refuse(http.StatusBadRequest, field.Malformed, fmt.Errorf("the body could not be read: %w", err))
		return
	case body.Len() > field.MaxMessage:
		refuse(http.StatusRequestEntityTooLarge, field.TooLarge, errors.New("the body is over 4 MiB: send fewer lines at a time"))
		return
	}
	write, err := h.inputs.NewWrite(protocol, who)
	if err != nil {
		refuse(http.StatusServiceUnavailable, field.NotReady, err)
		return
	}
	room.point.decode(write, body.Bytes(), unit)
	switch problems, refused, err := write.Commit(r.Context()); {
	case err != nil:
		answer(w, http.StatusServiceUnavailable, err.Error())
	case refused > 0:
		// Clients know these first two words, and don't send the request again.
		text := fmt.Sprintf("partial write: %d refused, and the rest kept", refused)
		for _, p := range problems[:min(len(problems), problemsShown)] {
			text += fmt.Sprintf("; point %d: %s", p.Place, p.Message)
		}
		answer(w, http.StatusBadRequest, text)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// tokenOf finds a token wherever InfluxDB's clients put a token or a password.
func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if _, password, ok := strings.Cut(token, ":"); ok {
		token = password
	}
	return cmp.Or(strings.TrimSpace(token), r.URL.Query().Get("p"))
}

// readBody reads at most one byte past the limit, after decompression.
func readBody(r *http.Request, body *bytes.Buffer) (err error) {
	var from io.Reader = r.Body
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
	case "gzip":
		if from, err = gzip.NewReader(r.Body); err != nil {
			return err
		}
	default:
		return fmt.Errorf("its encoding must be gzip or none, not %.20q", encoding)
	}
	body.Reset()
	_, err = body.ReadFrom(io.LimitReader(from, field.MaxMessage+1))
	return err
}

var errorCodes = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusUnauthorized: "unauthorized",
	http.StatusRequestEntityTooLarge: "request too large", http.StatusServiceUnavailable: "unavailable",
}

// answer writes an error that clients of both versions can read.
func answer(w http.ResponseWriter, status int, text string) {
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": errorCodes[status], "message": text, "error": text})
}
