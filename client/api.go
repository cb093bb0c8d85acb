package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
)

// APIOptions says where an API is, and who is calling it.
type APIOptions struct {
	// Addresses are machines of one group: headquarters, or one farm. One without
	// a scheme gets http on loopback, and https elsewhere.
	Addresses []string
	Token     string
	// RootCAs verifies the machines' certificates. Nil takes the system's.
	RootCAs *x509.CertPool
	// Transport, if set, carries the requests, and RootCAs is not used.
	Transport http.RoundTripper
	// OnProblem, if set, is told when no machine was ready, and an answer may be incomplete.
	OnProblem func(address, problem string)
}

// API calls the HTTP API of headquarters or of a farm. It stays with one machine
// until that fails, and then tries the others. A refusal is an *api.Error.
// It is safe for concurrent use.
type API struct {
	addresses []string
	token     string
	http      *http.Client
	onProblem func(address, problem string)
	current   atomic.Int64 // Index into addresses.
}

// NewAPI checks the options. It connects to nothing yet.
func NewAPI(o APIOptions) (*API, error) {
	a := &API{token: strings.TrimSpace(o.Token), onProblem: o.OnProblem}
	for _, address := range o.Addresses {
		base, err := apiBase(strings.TrimSpace(address))
		if err != nil {
			return nil, err
		}
		a.addresses = append(a.addresses, base)
	}
	if len(a.addresses) == 0 {
		return nil, errors.New("no address of headquarters or a farm was given")
	}
	if o.Transport == nil {
		o.Transport = &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: o.RootCAs},
			TLSHandshakeTimeout: 5 * time.Second, ResponseHeaderTimeout: 2 * time.Minute, ExpectContinueTimeout: 2 * time.Minute,
			MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute, ReadBufferSize: 64 << 10,
		}
	}
	a.http = &http.Client{Transport: o.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return a, nil
}

func apiBase(address string) (string, error) {
	full, bare := address, !strings.Contains(address, "://")
	if bare {
		full = "https://" + address
	}
	u, err := url.Parse(full)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", fmt.Errorf("%q is not an address such as https://hq1:7401", address)
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	switch loopback := ip.IsLoopback() || u.Hostname() == "localhost"; {
	case loopback && bare:
		u.Scheme = "http"
	case !loopback && u.Scheme == "http":
		return "", fmt.Errorf("%s would send the token unencrypted: use https://", address)
	}
	return u.Scheme + "://" + u.Host, nil
}

// Address is the machine in use, such as "https://hq1:7401".
func (a *API) Address() string { return a.addresses[a.current.Load()] }

// Close drops the idle connections.
func (a *API) Close() { a.http.CloseIdleConnections() }

// apiRequest is one call, whichever machine takes it.
type apiRequest struct {
	method, path string
	query        url.Values
	body         any
	// repeatable says that doing it twice is as good as once. Any other request
	// moves on to another machine only if it has not been sent.
	repeatable bool
	// These go in api.SeenHeader and api.KeyHeader, which a machine of an earlier release passes over.
	seen, key string
}

// open returns the body of the first good answer. When reading, it prefers a machine that is ready.
func (a *API) open(ctx context.Context, r apiRequest) (io.ReadCloser, error) {
	var failures []error
	var doubtful *apiBody // The first answer of a machine that is not ready.
	once := !r.repeatable && r.method != http.MethodGet
	if once {
		a.findReady(ctx)
	}
	first := int(a.current.Load())
	for try := range a.addresses {
		at := (first + try) % len(a.addresses)
		var handover handover
		body, err := a.openAt(ctx, at, r, &handover)
		sent := handover.end()
		refusal, refused := errors.AsType[*api.Error](err)
		switch {
		case refused && refusal.Status < http.StatusInternalServerError:
			doubtful.discard()
			return nil, err
		case err == nil && (body.problem == "" || r.method != http.MethodGet):
			doubtful.discard()
			return body, nil
		case err == nil && doubtful == nil:
			doubtful = body
		case err == nil:
			body.discard()
		case once && sent && !refused:
			err = fmt.Errorf("%w; the change may still take effect", err)
		}
		a.leave(at)
		failures = append(failures, err)
		if ctx.Err() != nil || once && (sent || refused) {
			break
		}
	}
	if doubtful == nil {
		return nil, errors.Join(failures...)
	}
	a.current.Store(int64(doubtful.at))
	if a.onProblem != nil {
		a.onProblem(a.addresses[doubtful.at], doubtful.problem)
	}
	return doubtful, nil
}

// findReady moves to a machine that is ready, for a request that gets only one try.
func (a *API) findReady(ctx context.Context) {
	for range len(a.addresses) - 1 {
		at := int(a.current.Load())
		if status, _ := a.status(ctx, at, "/readyz"); status == http.StatusOK || ctx.Err() != nil {
			return
		}
		a.leave(at)
	}
}

// leave moves on from a machine, unless another call has done so already.
func (a *API) leave(at int) { a.current.CompareAndSwap(int64(at), int64((at+1)%len(a.addresses))) }

// openAt asks one machine. While it waits, it checks that the machine is alive: a
// frozen one accepts connections, and would look like a slow answer for ever.
func (a *API) openAt(ctx context.Context, at int, r apiRequest, handover *handover) (*apiBody, error) {
	target := a.addresses[at] + api.Prefix + r.path
	if len(r.query) > 0 {
		target += "?" + r.query.Encode()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	req, err := handover.request(ctx, r.method, target, r.body)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	if r.seen != "" {
		req.Header.Set(api.SeenHeader, r.seen)
	}
	if r.key != "" {
		req.Header.Set(api.KeyHeader, r.key)
	}
	if a.token != "" {
		req.Header.Set("Authorization", "Bearer "+a.token)
	}
	waiting, answered := context.WithCancel(context.Background())
	if len(a.addresses) > 1 {
		go a.watchPulse(waiting, at, cancel)
	}
	resp, err := a.http.Do(req) //nolint:bodyclose // apiBody closes it.
	answered()
	if err != nil {
		cancel(nil)
		if cause, ok := errors.AsType[*url.Error](err); ok {
			err = cause.Err
		}
		return nil, fmt.Errorf("no answer from %s: %w", a.addresses[at], err)
	}
	answer := &apiBody{resp.Body, a, ctx, cancel, at, resp.Header.Get(api.ProblemHeader)}
	if resp.StatusCode < http.StatusMultipleChoices {
		return answer, nil
	}
	defer answer.Close()
	text, _ := io.ReadAll(io.LimitReader(answer, 4<<20)) // What did arrive is reported below.
	refusal := &api.Error{}
	if json.Unmarshal(text, refusal) != nil || refusal.Code == "" {
		refusal.Message = fmt.Sprintf("%s answered %s: %.200q", a.addresses[at], resp.Status, bytes.TrimSpace(text))
	}
	refusal.Status = resp.StatusCode
	return nil, refusal
}

// apiPatience is how long a machine may give no sign of life. It allows for three
// missed heartbeats, and for a handshake across a satellite link.
const apiPatience = 4 * time.Second

var errAPISilent = errors.New("the machine has gone silent")

func (a *API) watchPulse(ctx context.Context, at int, fail context.CancelCauseFunc) {
	for chans.Sleep(ctx, time.Second) {
		if _, err := a.status(ctx, at, "/healthz"); err != nil && ctx.Err() == nil {
			fail(errAPISilent)
			return
		}
	}
}

func (a *API) status(ctx context.Context, at int, path string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, apiPatience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, a.addresses[at]+path, nil)
	if err != nil {
		return 0, err
	}
	resp, err := a.http.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode, err
}

// WaitReady returns once every machine says that it is ready.
func (a *API) WaitReady(ctx context.Context) error {
	for at, address := range a.addresses {
		for {
			if status, _ := a.status(ctx, at, "/readyz"); status == http.StatusOK {
				break
			}
			if !chans.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("%s is not ready: %w", address, context.Cause(ctx))
			}
		}
	}
	return nil
}

// apiCall makes a request and decodes its answer, if it has one.
func apiCall[T any](ctx context.Context, a *API, r apiRequest) (out T, err error) {
	body, err := a.open(ctx, r)
	if err != nil {
		return out, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &out)
	}
	if err != nil {
		return out, fmt.Errorf("read the answer to %s %s: %w", r.method, r.path, err)
	}
	return out, nil
}

// apiEdit makes a change at headquarters that applies only to the state that it has just seen. It looks again and
// repeats the change if another came first. A copy that is left in a frozen machine has nobody to do that for it.
func apiEdit[T any](ctx context.Context, a *API, r apiRequest) (out T, err error) {
	for {
		node, err := a.Node(ctx)
		if err != nil {
			return out, err
		}
		r.seen = fmt.Sprintf("%d.%d", node.Config, node.Policy)
		out, err = apiCall[T](ctx, a, r)
		if refusal, refused := errors.AsType[*api.Error](err); !refused || refusal.Code != api.CodeOutdated {
			return out, err
		}
	}
}

// Get returns the body of any route under api.Prefix, such as an export's.
func (a *API) Get(ctx context.Context, path string, query url.Values) (io.ReadCloser, error) {
	return a.open(ctx, apiRequest{method: http.MethodGet, path: path, query: query})
}
