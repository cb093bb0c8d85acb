package link

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// ServeControl serves the control API, and returns its address. The API has no
// sign-in, so addr must be on loopback.
//
//	GET /v1/stats         returns Stats
//	GET /v1/conditions    returns Conditions
//	PATCH /v1/conditions  changes the fields given, and returns Conditions
func (l *Link) ServeControl(addr string) (net.Addr, error) {
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("control address: %w", err)
	}
	if !at.IP.IsLoopback() {
		return nil, fmt.Errorf("the control address %s must be on loopback, such as 127.0.0.1:7400", addr)
	}
	listener, err := net.ListenTCP("tcp", at)
	if err != nil {
		return nil, fmt.Errorf("control address: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/stats", func(w http.ResponseWriter, _ *http.Request) { answer(w, l.Stats()) })
	mux.HandleFunc("GET /v1/conditions", func(w http.ResponseWriter, _ *http.Request) { answer(w, l.Conditions()) })
	var changing sync.Mutex
	mux.HandleFunc("PATCH /v1/conditions", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 4096))
		if err == nil {
			changing.Lock()
			err = l.change(body)
			changing.Unlock()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answer(w, l.Conditions())
	})
	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second}
	l.serve(server, func() { _ = server.Serve(listener) })
	return listener.Addr(), nil
}

func (l *Link) change(fields []byte) error {
	c := l.Conditions()
	decoder := json.NewDecoder(bytes.NewReader(fields))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&c); err != nil {
		return err
	}
	return l.Set(c)
}

func answer(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v)
}

// Client controls a link in another process.
type Client struct {
	// Addr is the host:port of its control API.
	Addr string
}

// Stats returns the totals so far.
func (c Client) Stats(ctx context.Context) (Stats, error) {
	return call[Stats](ctx, c, http.MethodGet, "stats", nil)
}

// Set replaces all the conditions.
func (c Client) Set(ctx context.Context, to Conditions) error { return c.patch(ctx, to) }

// Cut sets which directions are cut: both for an outage, and neither to end it.
func (c Client) Cut(ctx context.Context, up, down bool) error {
	return c.patch(ctx, map[string]bool{"cut_up": up, "cut_down": down})
}

func (c Client) patch(ctx context.Context, fields any) error {
	body, err := json.Marshal(fields)
	if err == nil {
		_, err = call[Conditions](ctx, c, http.MethodPatch, "conditions", body)
	}
	return err
}

func call[T any](ctx context.Context, c Client, method, path string, body []byte) (out T, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Addr+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return out, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return out, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return out, fmt.Errorf("the link at %s refused: %s", c.Addr, bytes.TrimSpace(reason))
	}
	err = json.NewDecoder(response.Body).Decode(&out)
	return out, err
}
