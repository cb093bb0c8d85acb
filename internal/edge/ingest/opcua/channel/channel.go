// Package channel is a client's end of an OPC UA secure channel, as OPC 10000-6, section 6.7, describes it.
//
// It frames messages, and leaves the handshake of the connection, the signatures, RSA and the encoding to gopcua.
// That library's own channel decodes every answer by reflection, which costs more than all else that a farm does with a sample.
// This one gives the answer's bytes. A request that the server is slow over holds up no other.
package channel

import (
	"context"
	"crypto/rsa"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uapolicy"
)

// AnswerPatience is how long a server may take over a request.
const AnswerPatience = 10 * time.Second

const dialPatience, keysLast = 3 * time.Second, time.Hour

// Security says how a channel is signed and encrypted. With the policy None it is neither, and the rest is empty.
type Security struct {
	Policy      string
	Certificate []byte
	Key         *rsa.PrivateKey
	// Server is the certificate that the caller trusts. Whatever the server shows, only this one's key can answer.
	Server []byte
}

// IsNone reports whether the channel is in the clear.
func (s *Security) IsNone() bool { return s.Policy == ua.SecurityPolicyURINone }

// Asymmetric returns a policy's algorithms for the two certificates' keys.
func (s *Security) Asymmetric(policy string) (*uapolicy.EncryptionAlgorithm, error) {
	if s.IsNone() {
		return uapolicy.Asymmetric(s.Policy, nil, nil)
	}
	server, err := uapolicy.PublicKey(s.Server)
	if err != nil {
		return nil, err
	}
	return uapolicy.Asymmetric(policy, s.Key, server)
}

// Channel is open until it is closed, or a call fails other than by the server's own word. It is safe for concurrent use.
type Channel struct {
	Security
	conn net.Conn
	// The last chunk, and the last answer to a PublishRequest.
	in, published []byte
	// renewing is held from the request for keys until they are in force.
	renewing sync.Mutex
	renewAt  time.Time

	sending sync.Mutex
	// The most that the server takes.
	chunkSize, requestSize int
	// The last numbers of chunks and of requests.
	sent, request uint32

	mu                sync.Mutex
	id                uint32
	opening           keys
	current, previous keys
	got               uint32           // The number of the server's last chunk.
	calls             map[uint32]*call // The open ones, by their requests' numbers.
	broken            error
}

// Open connects to an address such as opc.tcp://plc:4840.
func Open(ctx context.Context, address string, security Security) (*Channel, error) {
	asymmetric, err := security.Asymmetric(security.Policy)
	if err != nil {
		return nil, err
	}
	dialling, cancel := context.WithTimeout(ctx, AnswerPatience)
	defer cancel()
	limits := &uacp.Acknowledge{ReceiveBufSize: largestChunk, SendBufSize: largestChunk, MaxMessageSize: largestMessage}
	conn, err := (&uacp.Dialer{Dialer: &net.Dialer{Timeout: dialPatience}, ClientACK: limits}).Dial(dialling, address)
	if err != nil {
		return nil, err
	}
	c := &Channel{Security: security, conn: conn, chunkSize: int(min(conn.SendBufSize(), conn.ReceiveBufSize(), largestChunk)), opening: keys{EncryptionAlgorithm: asymmetric}}
	c.calls = map[uint32]*call{}
	c.requestSize = int(conn.MaxChunkCount()) * (c.chunkSize - framing)
	c.Limit(conn.MaxMessageSize())
	c.renewing.Lock()
	defer c.renewing.Unlock()
	go c.listen()
	if err := c.getKeys(ctx, ua.SecurityTokenRequestTypeIssue); err != nil {
		conn.Close()
		return nil, err
	}
	return c, nil
}

// Limit takes the size of the server's longest request, or zero. A longer one fails with BadRequestTooLarge, and is not sent.
func (c *Channel) Limit(size uint32) {
	c.sending.Lock()
	defer c.sending.Unlock()
	if chunks := 1 + int(size)/max(1, c.chunkSize-framing); size != 0 {
		c.requestSize = min(c.requestSize, int(size)-chunks*framing) // Some servers count that too.
	}
}

// getKeys needs renewing held.
func (c *Channel) getKeys(ctx context.Context, how ua.SecurityTokenRequestType) error {
	nonce, err := c.opening.MakeNonce()
	if err != nil {
		return err
	}
	request := &ua.OpenSecureChannelRequest{RequestType: how, SecurityMode: ua.MessageSecurityModeSignAndEncrypt, ClientNonce: nonce, RequestedLifetime: uint32(keysLast.Milliseconds())}
	if c.IsNone() {
		request.SecurityMode = ua.MessageSecurityModeNone
	}
	var answer ua.OpenSecureChannelResponse
	if err := c.call(ctx, opening, nil, request, &answer); err != nil {
		return err
	}
	if len(answer.ServerNonce) < len(nonce) {
		return ua.StatusBadNonceInvalid
	}
	token := answer.SecurityToken
	next, err := newKeys(c.Policy, token.TokenID, nonce, answer.ServerNonce)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.id, c.previous, c.current = token.ChannelID, c.current, next
	c.renewAt = time.Now().Add(time.Duration(token.RevisedLifetime) * time.Millisecond * 3 / 4)
	return nil
}

// Renew gets new keys. Call does so when they are due.
func (c *Channel) Renew(ctx context.Context) error {
	c.renewing.Lock()
	defer c.renewing.Unlock()
	return c.getKeys(ctx, ua.SecurityTokenRequestTypeRenew)
}

func (c *Channel) renewIfDue(ctx context.Context) error {
	c.renewing.Lock()
	defer c.renewing.Unlock()
	if time.Now().Before(c.renewAt) {
		return nil
	}
	return c.getKeys(ctx, ua.SecurityTokenRequestTypeRenew)
}

// Call sends a request, of the session that has a token unless that is nil, and decodes the answer's first fields into a struct.
// The bytes in the answer to a PublishRequest are good until the next such, and only one may be open.
func (c *Channel) Call(ctx context.Context, token *ua.NodeID, request ua.Request, answer any) error {
	if err := c.renewIfDue(ctx); err != nil {
		return err
	}
	return c.call(ctx, ordinary, token, request, answer)
}

func (c *Channel) call(ctx context.Context, sort string, token *ua.NodeID, request ua.Request, answer any) error {
	got := c.lastGot()
	body, err := c.exchange(ctx, AnswerPatience, sort, token, request)
	switch {
	case err == nil:
		return decode(body, request, answer)
	case errors.Is(err, ua.StatusBadRequestTooLarge), errors.Is(err, ua.StatusBadResponseTooLarge): // Only that message is given up.
		return err
	case ctx.Err() != nil: // The session can still be closed.
		return ctx.Err()
	case errors.Is(err, os.ErrDeadlineExceeded):
		if err = ua.StatusBadTimeout; c.lastGot() != got { // The server answers others.
			return err
		}
	}
	c.conn.Close()
	return err
}

// send needs sending held.
func (c *Channel) send(sort string, token *ua.NodeID, request ua.Request) error {
	if token == nil {
		token = ua.NewTwoByteNodeID(0)
	}
	request.SetHeader(&ua.RequestHeader{AuthenticationToken: token, Timestamp: time.Now(), RequestHandle: c.request, TimeoutHint: uint32(AnswerPatience.Milliseconds())})
	message := ua.NewBuffer(nil)
	message.WriteStruct(ua.NewFourByteNodeID(0, ua.ServiceTypeID(request)))
	if message.WriteStruct(request); message.Error() != nil {
		return message.Error()
	}
	if sort == ordinary && len(message.Bytes()) > c.requestSize {
		return ua.StatusBadRequestTooLarge
	}
	parts := slices.Collect(slices.Chunk(message.Bytes(), c.chunkSize-framing))
	for i, part := range parts {
		if err := c.write(sort, part, i+1 == len(parts)); err != nil {
			return err
		}
	}
	return nil
}

func decode(body []byte, request ua.Request, answer any) error {
	const toAnswer = 3 // From the number of a request's encoding to that of its answer's.
	var sort ua.NodeID
	var header ua.ResponseHeader
	start, err := sort.Decode(body)
	if err != nil {
		return err
	}
	if _, err := ua.Decode(body[start:], &header); err != nil {
		return err
	}
	if header.ServiceResult&ua.StatusBad != 0 {
		return header.ServiceResult
	}
	if sort.IntID() != uint32(ua.ServiceTypeID(request))+toAnswer {
		return fmt.Errorf("the server answers a %T with a message of the type %d", request, sort.IntID())
	}
	_, err = ua.Decode(body[start:], answer)
	return err
}

// Close also ends the session that has a token, unless that is nil. It waits a moment for the server to take that in.
// A server that doesn't ends both by itself in time.
func (c *Channel) Close(token *ua.NodeID) (isAnswered bool) {
	defer c.conn.Close()
	const patience = time.Second
	if token != nil {
		_, err := c.exchange(context.Background(), patience, ordinary, token, &ua.CloseSessionRequest{DeleteSubscriptions: true})
		isAnswered = err == nil
	}
	_, _ = c.start(context.Background(), patience, &call{sort: closing}, nil, &ua.CloseSecureChannelRequest{})
	return isAnswered
}
