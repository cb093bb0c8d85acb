// Package opcua subscribes to a turbine's OPC UA server, and browses one.
//
// It takes the messages and the cryptography from gopcua. It runs the subscription itself,
// since it must know of every notification that is missed, and may not carry on as if none had been.
package opcua

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/uastatus"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua/channel"
)

const (
	// keptFor is how long a server is asked to keep a session, and its samples, for a client that is away.
	keptFor = 30 * time.Second
	// perRequest is how many nodes one request names. A server that allows fewer is asked again for half as many.
	perRequest = 500
)

// policies are the ones that are not deprecated, the most preferred first.
var policies = []string{ua.SecurityPolicyURIBasic256Sha256, ua.SecurityPolicyURIAes256Sha256RsaPss, ua.SecurityPolicyURIAes128Sha256RsaOaep}

// Client is one OPC UA application. It is safe for concurrent use.
type Client struct {
	// Folder has its certificate, its key and any passwords. They are read again for each connection.
	Folder string
	// Servers gives the host:port of each that the layout names. It is nil where a person names the server.
	Servers func() []string

	mu      sync.Mutex
	tenures map[direct.ID]*tenure
}

// UntrustedError says that a server has shown a certificate that nobody has vouched for.
type UntrustedError struct{ Fingerprint string }

func (e *UntrustedError) Error() string {
	return fmt.Sprintf("the server's certificate is not trusted: if the turbine itself shows the SHA-256 fingerprint %s, put that under 'certificate' in the layout sheet", e.Fingerprint)
}

// secureChannel is a channel.Channel.
type secureChannel interface {
	Call(ctx context.Context, token *ua.NodeID, request ua.Request, answer any) error
	Limit(size uint32)
	Close(token *ua.NodeID) (isAnswered bool)
}

// session is a client's with one server.
type session struct {
	channel.Security
	address        string
	dial           func(context.Context, *session) (secureChannel, error)
	user           login
	userPolicy     *ua.UserTokenPolicy
	channel        secureChannel
	token          *ua.NodeID // Nil until the server has made the session.
	nonce          []byte     // The server's last.
	largestRequest uint32     // As the server has said for the session, or zero.
	namespaces     []string
	started        time.Time // When the server did, if it says.
}

// open takes the fingerprints of the certificates that the server may show, or else catalog.Unsecured.
func (c *Client) open(ctx context.Context, address catalog.Address, certificates []string) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*channel.AnswerPatience)
	defer cancel()
	endpoints, err := endpointsOf(ctx, address.String())
	if err != nil {
		return nil, plain(err)
	}
	s, err := c.choose(address, endpoints, certificates)
	if err != nil {
		return nil, err
	}
	if err = s.connect(ctx); err == nil {
		err = s.readServer(ctx)
	}
	if err != nil {
		s.close(ctx)
		return nil, s.user.explain(c.explain(err))
	}
	return s, nil
}

func endpointsOf(ctx context.Context, address string) ([]*ua.EndpointDescription, error) {
	unsecured, err := channel.Open(ctx, address, channel.Security{Policy: ua.SecurityPolicyURINone})
	if err != nil {
		return nil, err
	}
	defer unsecured.Close(nil)
	answer, err := ask[ua.GetEndpointsResponse](ctx, &session{channel: unsecured}, &ua.GetEndpointsRequest{EndpointURL: address})
	return answer.Endpoints, err
}

// choose never settles for less than signing and encryption, whatever the endpoints offer: anybody may have written their list.
func (c *Client) choose(address catalog.Address, endpoints []*ua.EndpointDescription, certificates []string) (*session, error) {
	s := &session{address: address.String(), dial: func(ctx context.Context, s *session) (secureChannel, error) {
		return channel.Open(ctx, s.address, s.Security)
	}}
	if slices.Contains(certificates, catalog.Unsecured) {
		s.Policy = ua.SecurityPolicyURINone
		if s.userPolicy = userPolicyOf(pick(endpoints, ua.MessageSecurityModeNone, s.Policy), ua.UserTokenTypeAnonymous); s.userPolicy == nil {
			return nil, errors.New("the server takes no anonymous, unsecured client, and a password is sent only encrypted: give its certificate in place of \"unsecured\"")
		}
		return s, nil
	}
	own, err := c.Identity()
	if err != nil {
		return nil, err
	}
	endpoint := pick(endpoints, ua.MessageSecurityModeSignAndEncrypt, policies...)
	if endpoint == nil {
		return nil, errors.New("the server does not offer SignAndEncrypt with Basic256Sha256 or a later policy: turn that on there, or give \"unsecured\" as its certificate")
	}
	if shown := Fingerprint(endpoint.ServerCertificate); !slices.Contains(certificates, shown) {
		return nil, &UntrustedError{shown}
	}
	if s.user, err = c.login(address.Host); err != nil {
		return nil, err
	}
	s.Security = channel.Security{Policy: endpoint.SecurityPolicyURI, Certificate: own.Certificate, Key: own.Key, Server: endpoint.ServerCertificate}
	if s.userPolicy = userPolicyOf(endpoint, ua.UserTokenTypeUserName); s.user.User == "" || s.userPolicy == nil {
		s.userPolicy = userPolicyOf(endpoint, ua.UserTokenTypeAnonymous)
	}
	if s.userPolicy == nil && s.user.withheld != nil {
		return nil, s.user.withheld
	} else if s.userPolicy == nil {
		return nil, fmt.Errorf("the server needs a user and a password: put them in %s", filepath.Join(c.Folder, loginFile))
	}
	return s, nil
}

func pick(endpoints []*ua.EndpointDescription, mode ua.MessageSecurityMode, policies ...string) *ua.EndpointDescription {
	for _, policy := range policies {
		for _, e := range endpoints {
			if e.SecurityMode == mode && e.SecurityPolicyURI == policy {
				return e
			}
		}
	}
	return nil
}

// userPolicyOf returns nil unless an endpoint, which may be nil, takes such users. It prefers a policy with the endpoint's own algorithms.
func userPolicyOf(endpoint *ua.EndpointDescription, sort ua.UserTokenType) (best *ua.UserTokenPolicy) {
	if endpoint == nil {
		return nil
	}
	for _, p := range endpoint.UserIdentityTokens {
		if p.TokenType == sort && (best == nil || p.SecurityPolicyURI == "" || p.SecurityPolicyURI == endpoint.SecurityPolicyURI) {
			best = p
		}
	}
	return best
}

// explain says what to do about a server that has listed its endpoints, and then refused a session.
func (c *Client) explain(err error) error {
	code, _ := errors.AsType[ua.StatusCode](err)
	switch name := nameOf(code); {
	case code == ua.StatusBadUserAccessDenied || strings.HasPrefix(name, "BadIdentityToken"):
		return fmt.Errorf("the server refuses the user or the password (%s): check %s", name, filepath.Join(c.Folder, loginFile))
	case code == ua.StatusBadSecurityChecksFailed || strings.HasPrefix(name, "BadCertificate") || hasHungUp(err):
		return fmt.Errorf("the server does not seem to trust this client (%w): have it trust %s", plain(err), filepath.Join(c.Folder, certificateFile))
	}
	return plain(err)
}

func nameOf(code ua.StatusCode) string { return uastatus.Name(uint32(code)) }

func hasHungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// plain rewords the library's errors.
func plain(err error) error {
	switch code, isStatus := errors.AsType[ua.StatusCode](err); {
	case hasHungUp(err):
		return errors.New("the server hung up")
	case code == ua.StatusBadTimeout || errors.Is(err, context.DeadlineExceeded):
		return errors.New("the server does not answer")
	case isStatus:
		return errors.New("the server answers " + nameOf(code))
	}
	return err
}

func (s *session) readServer(ctx context.Context) error {
	values, err := s.read(ctx, ua.AttributeIDValue, []*ua.NodeID{ua.NewNumericNodeID(0, id.Server_NamespaceArray), ua.NewNumericNodeID(0, id.Server_ServerStatus_StartTime)})
	if err == nil {
		s.namespaces, _ = values[0].([]string)
		s.started, _ = values[1].(time.Time)
	}
	return err
}

// readResponse has the first fields of the library's type of that name.
type readResponse struct {
	Header  *ua.ResponseHeader
	Results []*dataValue
}

// read returns an attribute of each of some nodes, or nil where the server gives none.
func (s *session) read(ctx context.Context, attribute ua.AttributeID, nodes []*ua.NodeID) ([]any, error) {
	return inParts(nodes, func(nodes []*ua.NodeID) ([]any, error) {
		request := &ua.ReadRequest{TimestampsToReturn: ua.TimestampsToReturnNeither}
		for _, node := range nodes {
			request.NodesToRead = append(request.NodesToRead, &ua.ReadValueID{NodeID: node, AttributeID: attribute, DataEncoding: &ua.QualifiedName{}})
		}
		answer, err := ask[readResponse](ctx, s, request)
		if err != nil {
			return nil, err
		}
		values := make([]any, len(answer.Results))
		for i, result := range answer.Results {
			if result.Value != nil {
				values[i] = result.Value.Value()
			}
		}
		return values, nil
	})
}

func isTooMuch(err error) bool {
	code, _ := errors.AsType[ua.StatusCode](err)
	return slices.Contains([]ua.StatusCode{ua.StatusBadTooManyOperations, ua.StatusBadRequestTooLarge, ua.StatusBadResponseTooLarge, ua.StatusBadEncodingLimitsExceeded}, code)
}

var errMiscounted = errors.New("the server gave the wrong number of answers")

// inParts gets an answer for each of some things, in requests of a size that the server takes.
func inParts[Thing, Answer any](things []Thing, request func([]Thing) ([]Answer, error)) (all []Answer, _ error) {
	for size := perRequest; len(things) > 0; {
		size = min(size, len(things))
		switch answers, err := request(things[:size]); {
		case isTooMuch(err) && size > 1:
			size /= 2
		case err != nil:
			return nil, err
		case len(answers) != size:
			return nil, fmt.Errorf("%w: %d for %d nodes", errMiscounted, len(answers), size)
		default:
			all, things = append(all, answers...), things[size:]
		}
	}
	return all, nil
}

// ask is the only way by which a request of this package's reaches a server. It sends none that could change a turbine.
func ask[Answer any](ctx context.Context, s *session, request ua.Request) (*Answer, error) {
	answer := new(Answer)
	switch request.(type) {
	case *ua.GetEndpointsRequest, *ua.CreateSessionRequest, *ua.ActivateSessionRequest, *ua.ReadRequest, *ua.BrowseRequest, *ua.BrowseNextRequest,
		*ua.CreateSubscriptionRequest, *ua.CreateMonitoredItemsRequest, *ua.DeleteMonitoredItemsRequest, *ua.PublishRequest, *ua.RepublishRequest:
	default:
		return answer, fmt.Errorf("windsnap only reads, and sends no %T", request)
	}
	return answer, s.channel.Call(ctx, s.token, request, answer)
}
