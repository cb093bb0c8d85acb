// Package influx takes InfluxDB's line protocol over HTTPS, on the write endpoints of
// its versions 1 and 2. Status 204 means that two disks have every sample, and 400
// that they have all but those named.
package influx

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	protocol       = "influx"
	maxConnections = 1024
	// patience bounds the wait for a request's body, and for memory to hold it.
	patience = 10 * time.Second
	// turnPatience bounds a backlog's wait at the gate. It is under the 5 s that clients commonly allow.
	turnPatience = 4 * time.Second
	// textPerByte is about how much of a body makes one byte of an entry.
	textPerByte = 4
	// problemsShown bounds the refusals that one answer describes.
	problemsShown = 5

	version1Path, version2Path = "/write", "/api/v2/write"
)

// Serve answers on a listener until ctx ends.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, inputs *field.Inputs) {
	var open sync.Map // Each socket's *connection.
	server := &http.Server{
		Handler: newHandler(inputs), ReadTimeout: patience, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }, ErrorLog: slog.NewLogLogger(inputs.Log.Handler(), slog.LevelInfo),
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			conn := &connection{made: sample.Now(), opened: inputs.Gate.Holds().Opening()}
			open.Store(socket, conn)
			return context.WithValue(ctx, connectionKey{}, conn)
		},
		ConnState: func(socket net.Conn, state http.ConnState) {
			if conn, ok := open.Load(socket); ok && state != http.StateNew {
				conn.(*connection).opened()
			}
			if state != http.StateClosed {
				return
			}
			if conn, ok := open.LoadAndDelete(socket); ok {
				conn.(*connection).place.Load().End(false)
			}
		},
	}
	defer inputs.Watch(ctx)()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(netutil.LimitListener(mtls.Sockets(l), maxConnections), config)); !errors.Is(err, http.ErrServerClosed) {
		inputs.Log.Error("the line protocol server stopped", "error", err)
	}
}

// connectionKey is for a request's *connection.
type connectionKey struct{}

type connection struct {
	made      sample.Time
	opened    func()
	certified trust.Identity
	// place is nil before the first write, and while one is using it.
	place atomic.Pointer[ingest.Place]
}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

var errBusy = errors.New("the farm is behind, and had no room for this write in time: send it again")

type handler struct {
	inputs *field.Inputs
	routes http.ServeMux
	sizes  []sizeClass
	rooms  sync.Pool
	paces  *ingest.Paces
}

func newHandler(inputs *field.Inputs) *handler {
	h := &handler{inputs: inputs, sizes: newSizeClasses(), paces: ingest.NewPaces()}
	h.rooms.New = func() any { return new(room) }
	h.routes.HandleFunc("POST "+version1Path, h.write)
	h.routes.HandleFunc("POST "+version2Path, h.write)
	h.routes.HandleFunc("GET /ping", ping)
	h.routes.HandleFunc("GET /health", h.health)
	h.routes.HandleFunc("GET /ready", h.ready)
	h.routes.HandleFunc("/query", h.query)
	h.routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		answerError(w, http.StatusNotFound, "an edge machine only takes writes: POST "+version1Path+" or "+version2Path)
	})
	return h
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Influxdb-Version", version)
	w.Header().Set("X-Influxdb-Build", "OSS")
	h.routes.ServeHTTP(w, r)
}

// refusal says why none of a request was taken.
type refusal struct {
	status       int
	reason, text string
}

func (h *handler) refuse(w http.ResponseWriter, who trust.Identity, why *refusal) {
	h.inputs.Refused(protocol, who.Name, why.reason, 1, why.text)
	answerError(w, why.status, why.text)
}

// identify returns a request's gateway, or else refuses it.
func (h *handler) identify(w http.ResponseWriter, r *http.Request) (who trust.Identity, ok bool) {
	who, err := h.inputs.Identify(r.TLS, &connectionOf(r).certified, tokenOf(r))
	if err == nil {
		return who, true
	}
	if errors.Is(err, ingest.ErrNotReady) {
		answerError(w, http.StatusServiceUnavailable, err.Error())
		return who, false
	}
	status := http.StatusUnauthorized
	// Telegraf's version 1 output throws a batch away on any 4xx, and the token may be good on the next edge.
	if r.URL.Path == version1Path && strings.HasPrefix(strings.ToLower(r.UserAgent()), "telegraf") {
		status = http.StatusServiceUnavailable
	}
	h.refuse(w, who, &refusal{status, field.Unauthenticated, err.Error()})
	return who, false
}

func (h *handler) write(w http.ResponseWriter, r *http.Request) {
	began := sample.Now()
	who, ok := h.identify(w, r)
	if !ok {
		return
	}
	query := r.URL.Query()
	unit, ok := precisions[query.Get("precision")]
	if !ok {
		h.refuse(w, who, &refusal{http.StatusBadRequest, field.Malformed, "precision must be ns, us, ms, s, m or h"})
		return
	}
	if slowSince := h.inputs.SlowSince(); connectionOf(r).made.UTC().Before(slowSince) || connectionOf(r).place.Load().IsSentAway() {
		w.Header().Set("Connection", "close") // A gateway that connects again has found no other edge.
		answerError(w, http.StatusServiceUnavailable, slowText)
		return
	}
	room := h.rooms.Get().(*room)
	defer h.release(room)
	if why := room.fill(r, h.sizesFor(r)); why != nil {
		h.refuse(w, who, why)
		return
	}
	caller := h.inputs.Gate.Holds().Caller(who, r.RemoteAddr)
	defer caller.Wait()()
	conn := connectionOf(r)
	place := conn.place.Swap(nil)
	from := ingest.SenderAt(who.Name, r.RemoteAddr)
	turn, cancel := context.WithTimeoutCause(r.Context(), turnPatience, errBusy)
	defer cancel()
	if place == nil {
		began, place = conn.made, h.inputs.Gate.NewPlace()
		place.Expect(room.body.Len() / textPerByte)
	}
	defer conn.place.Store(place)
	problems, refused, err := h.commit(r.Context(), turn, who, cmp.Or(query.Get("bucket"), query.Get("db")), newLines(room.body.Bytes(), unit, &room.point), conn.made, place, caller, h.paces.IsPaced(from))
	if err != nil || place.HasBacklog() {
		h.paces.NoteWait(from, began)
	}
	switch {
	case err != nil:
		place.End(true)
		answerError(w, http.StatusServiceUnavailable, err.Error())
	case refused > 0:
		// Clients know these first two words, and don't send the request again.
		text := fmt.Sprintf("partial write: %d refused, and the rest kept", refused)
		for _, p := range problems[:min(len(problems), problemsShown)] {
			text += fmt.Sprintf("; point %d: %s", p.Place, p.Message)
		}
		answerError(w, http.StatusBadRequest, text)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// commit returns when two disks have all of a body that was not refused. It waits for its first turn only until another context ends.
func (h *handler) commit(ctx, turn context.Context, who trust.Identity, bucket string, body *lines, connected sample.Time, place *ingest.Place, caller *ingest.Caller, paced bool) (problems []field.Problem, refused int, err error) {
	var waits []func() error
	for more := true; more; {
		var write *field.Write
		write, err = field.InTurn(turn, place, func() (*field.Write, error) { return h.inputs.NewWrite(protocol, who) })
		turn = ctx // To refuse the rest of a body would only have all of it sent again.
		if err != nil {
			h.inputs.Refused(protocol, who.Name, field.NotReady, 1, err.Error())
			break
		}
		write.ReadOn(connected, ctx.Done())
		write.OnLeg(bucket)
		write.Paced, write.Caller = paced, caller
		more = body.decode(write)
		found, n := write.Problems()
		problems = append(problems, found...)
		refused += n
		waits = append(waits, write.Start(ctx))
	}
	for _, wait := range waits {
		err = cmp.Or(err, wait())
	}
	return problems, refused, err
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

var errorCodes = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusUnauthorized: "unauthorized", http.StatusNotFound: "not found",
	http.StatusRequestEntityTooLarge: "request too large", http.StatusServiceUnavailable: "unavailable",
}

// object is part of an answer in JSON.
type object = map[string]any

// answerError writes an error that clients of both versions can read.
func answerError(w http.ResponseWriter, status int, text string) {
	answer(w, status, object{"code": errorCodes[status], "message": text, "error": text})
}

func answer(w http.ResponseWriter, status int, body object) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}
