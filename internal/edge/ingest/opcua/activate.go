package opcua

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"

	"github.com/windsnap/windsnap/internal/edge/ingest/opcua/channel"
)

// A session is made and activated as OPC 10000-4, section 5.6, says. Each side signs the other's certificate and nonce.

const nonceSize = 32

// connect opens a secure channel, and moves the session to that. The first time, it makes one.
func (s *session) connect(ctx context.Context) error {
	if s.channel != nil {
		s.channel.Close(nil)
	}
	opened, err := s.dial(ctx, s)
	if err != nil {
		return err
	}
	return s.moveTo(ctx, opened)
}

// moveTo leaves the channel that the session has had as it is.
func (s *session) moveTo(ctx context.Context, opened secureChannel) error {
	s.channel = opened
	keys, err := s.Asymmetric(s.Policy)
	if err == nil && s.token == nil {
		err = s.make(ctx, keys)
	}
	if err != nil {
		return err
	}
	opened.Limit(s.largestRequest)
	return s.activate(ctx, keys)
}

// close opens another channel if need be. A server has room for few sessions, and keeps one that is left for keptFor.
func (s *session) close(ctx context.Context) {
	if s.channel == nil || s.channel.Close(s.token) || s.token == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, channel.AnswerPatience)
	defer cancel()
	_ = s.connect(ctx) // A session that can't be activated may still be closed.
	s.channel.Close(s.token)
}

func (s *session) make(ctx context.Context, keys *uapolicy.EncryptionAlgorithm) error {
	self := &ua.ApplicationDescription{ApplicationURI: "urn:windsnap", ProductURI: "urn:windsnap", ApplicationName: ua.NewLocalizedText("windsnap"), ApplicationType: ua.ApplicationTypeClient}
	if own, err := uapolicy.ParseCertificate(s.Certificate); err == nil {
		self.ApplicationURI = own.URIs[0].String()
	}
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // It never fails.
	answer, err := ask[ua.CreateSessionResponse](ctx, s, &ua.CreateSessionRequest{
		ClientDescription: self, EndpointURL: s.address, SessionName: "windsnap", ClientNonce: nonce, ClientCertificate: s.Certificate,
		RequestedSessionTimeout: float64(keptFor.Milliseconds()),
	})
	if err != nil {
		return err
	}
	s.token, s.nonce, s.largestRequest = answer.AuthenticationToken, answer.ServerNonce, answer.MaxRequestMessageSize
	if !s.IsNone() && (len(answer.ServerNonce) < nonceSize || keys.VerifySignature(slices.Concat(s.Certificate, nonce), answer.ServerSignature.Signature) != nil) {
		return errors.New("the server has not signed the session")
	}
	return nil
}

func (s *session) activate(ctx context.Context, keys *uapolicy.EncryptionAlgorithm) error {
	signature, err := keys.Signature(slices.Concat(leafOf(s.Server), s.nonce))
	if err != nil {
		return err
	}
	user, err := s.identityToken()
	if err != nil {
		return err
	}
	answer, err := ask[ua.ActivateSessionResponse](ctx, s, &ua.ActivateSessionRequest{
		ClientSignature: &ua.SignatureData{Algorithm: keys.SignatureURI(), Signature: signature}, LocaleIDs: []string{"en-us"},
		UserIdentityToken: ua.NewExtensionObject(user), UserTokenSignature: &ua.SignatureData{},
	})
	if err == nil {
		s.nonce = answer.ServerNonce
	}
	return err
}

// identityToken encrypts a password once more, if the server asks for that. Its channel always is.
func (s *session) identityToken() (any, error) {
	if s.userPolicy.TokenType == ua.UserTokenTypeAnonymous {
		return &ua.AnonymousIdentityToken{PolicyID: s.userPolicy.PolicyID}, nil
	}
	token := &ua.UserNameIdentityToken{PolicyID: s.userPolicy.PolicyID, UserName: s.user.User, Password: []byte(s.user.Password)}
	policy := cmp.Or(s.userPolicy.SecurityPolicyURI, s.Policy)
	if policy == ua.SecurityPolicyURINone {
		return token, nil
	}
	keys, err := s.Asymmetric(policy)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.AppendUint32(nil, uint32(len(token.Password)+len(s.nonce)))
	token.EncryptionAlgorithm = keys.EncryptionURI()
	token.Password, err = keys.Encrypt(slices.Concat(size, token.Password, s.nonce))
	return token, err
}
