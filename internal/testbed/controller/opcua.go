package controller

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"

	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// server takes any anonymous client that signs and encrypts. A session has one subscription, and ends with its connection.
type server struct {
	model    *sim.Model
	farm     int
	address  string
	identity *opcua.Identity
}

func (s *server) start(ctx context.Context) error {
	listener, err := uacp.Listen(ctx, s.address, nil)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for socket, err := listener.AcceptTCP(); err == nil; socket, err = listener.AcceptTCP() {
			go func() {
				defer socket.Close()
				defer context.AfterFunc(ctx, func() { socket.Close() })()
				if conn, err := listener.Handshake(socket, time.Minute); err == nil {
					s.serve(ctx, conn)
				}
			}()
		}
	}()
	return nil
}

func (s *server) serve(ctx context.Context, conn *uacp.Conn) {
	channel, err := uasc.NewServerSecureChannel(s.address, conn, &uasc.Config{
		SecurityPolicyURI: ua.SecurityPolicyURINone, SecurityMode: ua.MessageSecurityModeNone, Certificate: s.identity.Certificate, LocalKey: s.identity.Key,
		OfferedSecurityPolicies: map[string][]ua.MessageSecurityMode{ua.SecurityPolicyURIBasic256Sha256: {ua.MessageSecurityModeSignAndEncrypt}},
	}, make(chan error, 1), 1, 1, 1)
	for sub := (&subscription{server: s}); err == nil; {
		message := channel.Receive(ctx)
		request := message.Request()
		if err = message.Err; err != nil || request == nil {
			continue
		}
		header := &ua.ResponseHeader{RequestHandle: request.Header().RequestHandle, ServiceDiagnostics: &ua.DiagnosticInfo{}}
		response := s.answer(ctx, channel, sub, request)
		if response == nil {
			response, header.ServiceResult = &ua.ServiceFault{}, ua.StatusBadServiceUnsupported
		}
		response.SetHeader(header)
		err = channel.SendResponseWithContext(ctx, message.RequestID, response)
	}
}

// answer returns nil for a request that it does not serve.
func (s *server) answer(ctx context.Context, channel *uasc.SecureChannel, sub *subscription, request ua.Request) ua.Response {
	nonce := func() []byte { return []byte(rand.Text() + rand.Text()) }
	switch request := request.(type) {
	case *ua.GetEndpointsRequest:
		return &ua.GetEndpointsResponse{Endpoints: []*ua.EndpointDescription{{
			EndpointURL: s.address, Server: &ua.ApplicationDescription{ApplicationName: ua.NewLocalizedText("windsnap sim")}, ServerCertificate: s.identity.Certificate,
			SecurityMode: ua.MessageSecurityModeSignAndEncrypt, SecurityPolicyURI: ua.SecurityPolicyURIBasic256Sha256,
			UserIdentityTokens: []*ua.UserTokenPolicy{{PolicyID: "anonymous", TokenType: ua.UserTokenTypeAnonymous}},
		}}}
	case *ua.CreateSessionRequest:
		if signature, algorithm, err := channel.NewSessionSignature(request.ClientCertificate, request.ClientNonce); err == nil {
			return &ua.CreateSessionResponse{
				SessionID: ua.NewNumericNodeID(1, 1), AuthenticationToken: ua.NewNumericNodeID(1, 2), RevisedSessionTimeout: request.RequestedSessionTimeout,
				ServerNonce: nonce(), ServerCertificate: s.identity.Certificate, ServerSignature: &ua.SignatureData{Algorithm: algorithm, Signature: signature},
			}
		}
	case *ua.ActivateSessionRequest:
		return &ua.ActivateSessionResponse{ServerNonce: nonce()}
	case *ua.CloseSessionRequest:
		return &ua.CloseSessionResponse{}
	case *ua.ReadRequest:
		response := &ua.ReadResponse{}
		for _, node := range request.NodesToRead {
			value := &ua.DataValue{Status: ua.StatusBadNotReadable}
			if node.NodeID.IntID() == id.Server_NamespaceArray {
				value = &ua.DataValue{Value: ua.MustVariant([]string{"http://opcfoundation.org/UA/", "urn:windsnap:sim"})}
			}
			value.UpdateMask()
			response.Results = append(response.Results, value)
		}
		return response
	case *ua.CreateSubscriptionRequest:
		return &ua.CreateSubscriptionResponse{
			SubscriptionID: 1, RevisedPublishingInterval: 1000 * sim.BatchEvery.Seconds(), RevisedLifetimeCount: request.RequestedLifetimeCount, RevisedMaxKeepAliveCount: 1,
		}
	case *ua.CreateMonitoredItemsRequest:
		response := &ua.CreateMonitoredItemsResponse{}
		for _, item := range request.ItemsToCreate {
			response.Results = append(response.Results, sub.monitor(item))
		}
		return response
	case *ua.PublishRequest:
		if sub.turbine != nil {
			return sub.publish(ctx)
		}
	}
	return nil
}
