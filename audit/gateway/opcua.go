package gateway

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"

	"github.com/windsnap/windsnap/audit/record"
)

// uaServer is a turbine's OPC UA server, with no security. A session has one subscription,
// and ends with its connection. So what is sampled while nobody subscribes is never sent.
type uaServer struct {
	*gateway
	url string

	mu       sync.Mutex // Guards these, the sessions' fields and the messages.
	sessions map[*uaSession]bool
	arrived  map[*record.Message]bool // Some session has acknowledged it.
	// current has the last message with each node's value, which is the first thing that a new subscription gets.
	current map[string]*record.Message
}

func (g *gateway) serveOPCUA(ctx context.Context) error {
	s := &uaServer{
		gateway: g, url: g.farm.Controllers[g.turbine.Number],
		sessions: map[*uaSession]bool{}, arrived: map[*record.Message]bool{}, current: map[string]*record.Message{},
	}
	listener, err := uacp.Listen(ctx, s.url, nil)
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	defer listener.Close()
	connections.Go(func() {
		for socket, err := listener.AcceptTCP(); err == nil; socket, err = listener.AcceptTCP() {
			connections.Go(func() { s.serve(ctx, listener, socket) })
		}
	})
	for {
		select {
		case <-ctx.Done():
			return nil
		case m := <-g.sampled:
			s.queue(m)
		}
	}
}

// queue gives a message to each subscription, or ends them all if the turbine is cut off.
func (s *uaServer) queue(m *record.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range m.Readings {
		s.current[nodeOf(r)] = m
	}
	for session := range s.sessions {
		if s.isCutOff() {
			session.end()
		} else {
			session.unsent = append(session.unsent, m)
		}
	}
}

func (s *uaServer) serve(ctx context.Context, listener *uacp.Listener, socket *net.TCPConn) {
	var publisher sync.WaitGroup
	defer publisher.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { socket.Close() })
	conn, err := listener.Handshake(socket, time.Minute)
	if err != nil || s.isCutOff() {
		return
	}
	config := &uasc.Config{SecurityPolicyURI: ua.SecurityPolicyURINone, SecurityMode: ua.MessageSecurityModeNone}
	channel, err := uasc.NewServerSecureChannel(s.url, conn, config, make(chan error, 1), 1, 1, 1)
	if err != nil {
		return
	}
	session := &uaSession{server: s, channel: channel, end: end, handles: map[string]uint32{}, asked: make(chan *uasc.MessageBody, 1000)}
	publisher.Go(func() { session.publish(ctx) })
	session.read(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, session)
}

// read takes a connection's requests until it ends.
func (s *uaSession) read(ctx context.Context) {
	for m := s.channel.Receive(ctx); m.Err == nil; m = s.channel.Receive(ctx) {
		switch request := m.Request().(type) {
		case nil: // The channel's own.
		case *ua.PublishRequest:
			s.noteAsked(request.SubscriptionAcknowledgements)
			s.asked <- m
		default:
			response, status := s.answer(request)
			s.respond(ctx, m, response, status)
		}
	}
}

func (s *uaSession) respond(ctx context.Context, to *uasc.MessageBody, response ua.Response, status ua.StatusCode) {
	response.SetHeader(&ua.ResponseHeader{
		Timestamp: s.server.now().UTC(), RequestHandle: to.Request().Header().RequestHandle, ServiceResult: status, ServiceDiagnostics: &ua.DiagnosticInfo{},
	})
	if s.channel.SendResponseWithContext(ctx, to.RequestID, response) != nil {
		s.end()
	}
}

func (s *uaSession) answer(request ua.Request) (ua.Response, ua.StatusCode) {
	switch request := request.(type) {
	case *ua.GetEndpointsRequest:
		return &ua.GetEndpointsResponse{Endpoints: []*ua.EndpointDescription{{
			EndpointURL: s.server.url, Server: &ua.ApplicationDescription{ApplicationName: ua.NewLocalizedText("audit")},
			SecurityMode: ua.MessageSecurityModeNone, SecurityPolicyURI: ua.SecurityPolicyURINone,
			UserIdentityTokens: []*ua.UserTokenPolicy{{PolicyID: "anonymous", TokenType: ua.UserTokenTypeAnonymous}},
		}}}, ua.StatusOK
	case *ua.CreateSessionRequest:
		s.token = rand.Text()
		name := ua.NewStringNodeID(1, s.token)
		return &ua.CreateSessionResponse{
			SessionID: name, AuthenticationToken: name, RevisedSessionTimeout: request.RequestedSessionTimeout, ServerSignature: &ua.SignatureData{},
		}, ua.StatusOK
	case *ua.ActivateSessionRequest:
		if request.Header().AuthenticationToken.StringID() != s.token {
			return &ua.ServiceFault{}, ua.StatusBadSessionIDInvalid
		}
		return &ua.ActivateSessionResponse{}, ua.StatusOK
	case *ua.CloseSessionRequest:
		return &ua.CloseSessionResponse{}, ua.StatusOK
	case *ua.ReadRequest:
		return s.server.readNodes(request.NodesToRead), ua.StatusOK
	case *ua.CreateSubscriptionRequest:
		return &ua.CreateSubscriptionResponse{
			SubscriptionID: 1, RevisedPublishingInterval: 100, RevisedLifetimeCount: request.RequestedLifetimeCount, RevisedMaxKeepAliveCount: keepAliveTicks,
		}, ua.StatusOK
	case *ua.CreateMonitoredItemsRequest:
		return s.monitor(request.ItemsToCreate), ua.StatusOK
	}
	return &ua.ServiceFault{}, ua.StatusBadServiceUnsupported
}

func (s *uaServer) readNodes(nodes []*ua.ReadValueID) *ua.ReadResponse {
	known := map[uint32]any{
		id.Server_NamespaceArray:         []string{"http://opcfoundation.org/UA/", "urn:windsnap:audit"},
		id.Server_ServerStatus_StartTime: s.start.UTC(),
	}
	response := &ua.ReadResponse{}
	for _, node := range nodes {
		result := &ua.DataValue{Status: ua.StatusBadNodeIDUnknown}
		if value, isKnown := known[node.NodeID.IntID()]; isKnown {
			result = &ua.DataValue{Value: ua.MustVariant(value)}
		}
		result.UpdateMask()
		response.Results = append(response.Results, result)
	}
	return response
}
