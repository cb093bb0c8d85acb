// Package opcua subscribes to a turbine's OPC UA server, and browses one.
//
// It takes the secure channel, the session and the messages from gopcua. It runs the subscription itself,
// since it must know of every notification that is missed, and may not carry on as if none had been.
package opcua

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/uastatus"
	"github.com/windsnap/windsnap/internal/catalog"
)

const (
	dialPatience, answerPatience = 3 * time.Second, 10 * time.Second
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

	mu sync.Mutex
}

// UntrustedError says that a server has shown a certificate that nobody has vouched for.
type UntrustedError struct{ Fingerprint string }

func (e *UntrustedError) Error() string {
	return fmt.Sprintf("the server's certificate is not trusted: if the turbine itself shows the SHA-256 fingerprint %s, put that under 'certificate' in the layout sheet", e.Fingerprint)
}

// session is a client's with one server.
type session struct {
	address    string
	options    []opcua.Option
	channel    *opcua.Client
	own        *opcua.Session
	namespaces []string
	started    time.Time // When the server did, if it says.
}

// open takes the fingerprints of the certificates that the server may show, or else catalog.Unsecured.
func (c *Client) open(ctx context.Context, address catalog.Address, certificates []string) (*session, error) {
	s := &session{address: address.String(), options: []opcua.Option{
		opcua.DialTimeout(dialPatience), opcua.RequestTimeout(answerPatience), opcua.SessionTimeout(keptFor), opcua.AutoReconnect(false),
		opcua.ApplicationName("windsnap"), opcua.ApplicationURI("urn:windsnap"), opcua.ProductURI("urn:windsnap"), opcua.SessionName("windsnap"),
	}}
	ctx, cancel := context.WithTimeout(ctx, 2*answerPatience)
	defer cancel()
	endpoints, err := opcua.GetEndpoints(ctx, s.address, s.options...)
	if err != nil {
		return nil, plain(err)
	}
	security, err := c.security(address, endpoints, certificates)
	if err != nil {
		return nil, err
	}
	s.options = append(s.options, security...)
	if err = s.connect(ctx); err == nil {
		err = s.readServer(ctx)
	}
	if err != nil {
		s.close()
		return nil, c.explain(err)
	}
	return s, nil
}

// security never settles for less than signing and encryption, whatever the endpoints offer: anybody may have written their list.
func (c *Client) security(address catalog.Address, endpoints []*ua.EndpointDescription, certificates []string) ([]opcua.Option, error) {
	if slices.Contains(certificates, catalog.Unsecured) {
		endpoint := pick(endpoints, ua.MessageSecurityModeNone, ua.SecurityPolicyURINone)
		if endpoint == nil || !takes(endpoint, ua.UserTokenTypeAnonymous) {
			return nil, errors.New("the server takes no anonymous, unsecured client, and a password is sent only encrypted: give its certificate in place of \"unsecured\"")
		}
		return []opcua.Option{opcua.SecurityFromEndpoint(endpoint, ua.UserTokenTypeAnonymous)}, nil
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
	host, _, _ := net.SplitHostPort(address.Host)
	who, err := c.login(host)
	if err != nil {
		return nil, err
	}
	options, token := []opcua.Option{opcua.Certificate(own.Certificate), opcua.PrivateKey(own.Key)}, ua.UserTokenTypeAnonymous
	if who.User != "" && takes(endpoint, ua.UserTokenTypeUserName) {
		options, token = append(options, opcua.AuthUsername(who.User, who.Password)), ua.UserTokenTypeUserName
	} else if !takes(endpoint, token) {
		return nil, fmt.Errorf("the server needs a user and a password: put them in %s", filepath.Join(c.Folder, loginFile))
	}
	return append(options, opcua.SecurityFromEndpoint(endpoint, token)), nil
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

func takes(endpoint *ua.EndpointDescription, token ua.UserTokenType) bool {
	return slices.ContainsFunc(endpoint.UserIdentityTokens, func(p *ua.UserTokenPolicy) bool { return p.TokenType == token })
}

// explain says what to do about a server that has listed its endpoints, and then refused a session.
func (c *Client) explain(err error) error {
	code, _ := errors.AsType[ua.StatusCode](err)
	switch name := nameOf(code); {
	case code == ua.StatusBadUserAccessDenied || strings.HasPrefix(name, "BadIdentityToken"):
		return fmt.Errorf("the server refuses the user or the password (%s): check %s", name, filepath.Join(c.Folder, loginFile))
	case code == ua.StatusBadSecurityChecksFailed || strings.HasPrefix(name, "BadCertificate") || errors.Is(err, io.EOF):
		return fmt.Errorf("the server does not seem to trust this client (%w): have it trust %s", plain(err), filepath.Join(c.Folder, certificateFile))
	}
	return plain(err)
}

func nameOf(code ua.StatusCode) string { return uastatus.Name(uint32(code)) }

// plain rewords the library's errors.
func plain(err error) error {
	switch code, isStatus := errors.AsType[ua.StatusCode](err); {
	case errors.Is(err, io.EOF):
		return errors.New("the server hung up")
	case code == ua.StatusBadTimeout || errors.Is(err, context.DeadlineExceeded):
		return errors.New("the server does not answer")
	case isStatus:
		return errors.New("the server answers " + nameOf(code))
	}
	return err
}

// connect opens a secure channel, and moves the session to that. The first time, it makes one.
func (s *session) connect(ctx context.Context) (err error) {
	if s.channel != nil {
		_, _ = s.channel.DetachSession(ctx) // It never fails.
		s.close()
	}
	if s.channel, err = opcua.NewClient(s.address, s.options...); err != nil {
		return err
	}
	if s.own == nil {
		err = s.channel.Connect(ctx)
		s.own = s.channel.Session()
		return err
	}
	if err := s.channel.Dial(ctx); err != nil {
		return err
	}
	return s.channel.ActivateSession(ctx, s.own)
}

func (s *session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.channel != nil {
		_ = s.channel.Close(ctx) // The server ends the session by itself in time.
	}
}

func (s *session) readServer(ctx context.Context) error {
	values, err := s.read(ctx, ua.AttributeIDValue, []*ua.NodeID{ua.NewNumericNodeID(0, id.Server_NamespaceArray), ua.NewNumericNodeID(0, id.Server_ServerStatus_StartTime)})
	if err == nil {
		s.namespaces, _ = values[0].([]string)
		s.started, _ = values[1].(time.Time)
	}
	return err
}

// read returns an attribute of each of some nodes, or nil where the server gives none.
func (s *session) read(ctx context.Context, attribute ua.AttributeID, nodes []*ua.NodeID) ([]any, error) {
	return inParts(nodes, func(nodes []*ua.NodeID) ([]any, error) {
		request := &ua.ReadRequest{TimestampsToReturn: ua.TimestampsToReturnNeither}
		for _, node := range nodes {
			request.NodesToRead = append(request.NodesToRead, &ua.ReadValueID{NodeID: node, AttributeID: attribute, DataEncoding: &ua.QualifiedName{}})
		}
		answer, err := ask[ua.ReadResponse](ctx, s, request)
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

// inParts gets an answer for each of some things, in requests of a size that the server takes.
func inParts[Thing, Answer any](things []Thing, request func([]Thing) ([]Answer, error)) (all []Answer, _ error) {
	for size := perRequest; len(things) > 0; {
		size = min(size, len(things))
		switch answers, err := request(things[:size]); {
		case errors.Is(err, ua.StatusBadTooManyOperations) && size > 1:
			size /= 2
		case err != nil:
			return nil, err
		case len(answers) != size:
			return nil, fmt.Errorf("the server gave %d answers for %d nodes", len(answers), size)
		default:
			all, things = append(all, answers...), things[size:]
		}
	}
	return all, nil
}

// ask is the only way by which a request of this package's reaches a server. It sends none that could change a turbine.
func ask[Answer any](ctx context.Context, s *session, request ua.Request) (answer *Answer, err error) {
	switch request.(type) {
	case *ua.ReadRequest, *ua.BrowseRequest, *ua.BrowseNextRequest,
		*ua.CreateSubscriptionRequest, *ua.CreateMonitoredItemsRequest, *ua.PublishRequest, *ua.RepublishRequest:
	default:
		return nil, fmt.Errorf("windsnap only reads, and sends no %T", request)
	}
	err = s.channel.Send(ctx, request, func(response ua.Response) error {
		var ok bool
		if answer, ok = any(response).(*Answer); !ok {
			return fmt.Errorf("the server answers a %T with a %T", request, response)
		}
		return nil
	})
	return answer, err
}
