package enrol

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// callLimit covers a handshake and a request on a lossy link with a 600 ms round trip.
const callLimit = 20 * time.Second

// ErrOtherFleet means that the machine which answered is not this fleet's headquarters.
var ErrOtherFleet = errors.New("the machine there is not the headquarters of this fleet")

// Client calls headquarters' registrars, one after another until one answers. A refusal
// is an *api.Error.
type Client struct {
	hq   []string
	http *http.Client
}

// NewClient calls the headquarters machines with those listen addresses, as a machine that has joined.
func NewClient(creds *trust.Credentials, hq ...string) *Client {
	config := pinned(pinOf(creds.Authority()), creds)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(creds.Certificate()), nil }
	return newClient(config, hq)
}

func newClient(config *tls.Config, hq []string) *Client {
	return &Client{hq: hq, http: &http.Client{
		Timeout:       callLimit,
		Transport:     &http.Transport{TLSClientConfig: config, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// pinned accepts only a headquarters machine of one authority, which it sends as its chain.
func pinned(pin [pinBytes]byte, creds *trust.Credentials) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection checks the authority, and the role in place of the host name.
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || pinOf(chain[1]) != pin {
				return ErrOtherFleet
			}
			id, err := trust.Signed(chain[0], chain[1])
			if err != nil || id.Role != trust.HQ {
				return ErrOtherFleet
			}
			return creds.Revoked(id)
		},
	}
}

func call[T any](ctx context.Context, c *Client, path string, request any) (answer T, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return answer, err
	}
	var failures []error
	for _, listen := range c.hq {
		addr, err := RegistrarOf(listen)
		if err != nil {
			return answer, err
		}
		err = c.post(ctx, addr, path, body, &answer)
		if isFinal(err) {
			return answer, err
		}
		failures = append(failures, fmt.Errorf("%s: %w", addr, err))
	}
	return answer, errors.Join(failures...)
}

func (c *Client) post(ctx context.Context, addr, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, 4<<20))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(answer)
	}
	refusal := &api.Error{}
	if decoder.Decode(refusal) != nil {
		return fmt.Errorf("it answered %q: it may run another release", response.Status)
	}
	return refusal
}

// Join trades a code for a machine's credentials. It fills in the request's Secret and Request.
func Join(ctx context.Context, code Code, hq []string, request JoinRequest) (*trust.Credentials, Admission, error) {
	key, err := trust.NewRequest()
	if err != nil {
		return nil, Admission{}, err
	}
	request.Secret, request.Request = code.Secret(), key.DER
	admission, err := newClient(pinned(code.pin, nil), hq).join(ctx, request)
	if err != nil {
		return nil, admission, err
	}
	creds, err := key.Credentials(admission.Certificate, admission.Authority)
	if err != nil {
		return nil, admission, err
	}
	creds.Revoke(admission.Revoked...)
	return creds, admission, nil
}

func (c *Client) join(ctx context.Context, request JoinRequest) (Admission, error) {
	admission, err := call[Admission](ctx, c, PathJoin, request)
	if isFinal(err) {
		return admission, err
	}
	return call[Admission](ctx, c, PathJoin, request) // An answer that the link has lost must not cost the code.
}

// isFinal reports whether a call has succeeded, or been refused.
func isFinal(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return err == nil || refused && refusal.Status < http.StatusInternalServerError
}

// Status asks for headquarters' clock and revocations.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, PathStatus, struct{}{})
}

// Revocations returns those that concern a machine. If it is revoked itself, headquarters tells it only that.
func (c *Client) Revocations(ctx context.Context, own trust.Identity) ([]trust.Revocation, error) {
	status, err := c.Status(ctx)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Message == (trust.RevokedError{Holder: own}).Error() {
		return []trust.Revocation{{Role: own.Role, Farm: own.Farm, Name: own.Name, Below: own.Serial + 1}}, nil
	}
	return status.Revoked, err
}

// Renew returns the same identity with a new key and certificate.
func (c *Client) Renew(ctx context.Context) (*trust.Credentials, error) {
	key, err := trust.NewRequest()
	if err != nil {
		return nil, err
	}
	issued, err := call[Issued](ctx, c, PathRenew, RenewRequest{key.DER})
	if err != nil {
		return nil, err
	}
	return key.Credentials(issued.Certificate, issued.Authority)
}

// StartTest adds a farm's test rule, in place of any earlier one.
func (c *Client) StartTest(ctx context.Context, request TestRequest) (Test, error) {
	return call[Test](ctx, c, PathTest, request)
}

// EndTest removes a farm's test rule.
func (c *Client) EndTest(ctx context.Context, farm int) error {
	_, err := call[struct{}](ctx, c, PathEndTest, TestRequest{Farm: farm})
	return err
}

// A certificate is renewed once it is a month old, so a link may be down for eleven.
const (
	renewWithin = trust.Lifetime - 30*24*time.Hour
	// warnWithin is when renewal has been failing for long enough to tell someone.
	warnWithin = renewWithin - 14*24*time.Hour
)

// Problems says in plain words if renewal has been failing. The credentials may be nil.
func Problems(creds *trust.Credentials) []string {
	if creds == nil || time.Until(creds.Certificate().Leaf.NotAfter) > warnWithin {
		return nil
	}
	return []string{fmt.Sprintf("The certificate has not been renewed, and ends on %s.", creds.Certificate().Leaf.NotAfter.UTC().Format(time.DateOnly))}
}
