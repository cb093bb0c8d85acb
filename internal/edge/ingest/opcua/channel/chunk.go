package channel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"
)

// A message is sent in chunks. All of a chunk is signed, and then its second line is encrypted.
//
//	sort [3], last [1], size u32, channel u32, and the token u32 or, when opening: policy, certificate, the other's thumbprint
//	sequence u32, request u32, body, padding, signature
const (
	opening, ordinary, closing, failure = "OPN", "MSG", "CLO", "ERR"

	sizeAt, channelAt, securityAt = 4, 8, 12
	numbersSize                   = 8
	// framing is more than an ordinary chunk adds to its body.
	framing = 128

	largestChunk, largestMessage = 1<<16 - 1, 4 << 20
)

var (
	errForged   = errors.New("an answer is not signed by the server, or is out of order")
	errTooLarge = errors.New("the server's answer is too large")
)

// countSize is how many bytes give the length of the padding, where the ciphertext has blocks of some size.
func countSize(block int) int {
	if block > 256 {
		return 2
	}
	return 1
}

func (c *Channel) write(sort string, body []byte, isLast bool) error {
	out := ua.NewBuffer([]byte(sort + map[bool]string{true: "F", false: "C"}[isLast]))
	out.WriteUint32(0)
	c.mu.Lock()
	k := c.current
	out.WriteUint32(c.id)
	c.mu.Unlock()
	if sort == opening {
		var thumbprint []byte
		if k = c.opening; !c.IsNone() {
			thumbprint = uapolicy.Thumbprint(c.Server)
		}
		out.WriteString(c.Policy)
		out.WriteByteString(c.Certificate)
		out.WriteByteString(thumbprint)
	} else {
		out.WriteUint32(k.token)
	}
	secretAt := len(out.Bytes())
	c.sent = c.sent%math.MaxUint32 + 1
	out.WriteUint32(c.sent)
	out.WriteUint32(c.request)
	chunk, err := c.seal(k, append(out.Bytes(), body...), secretAt)
	if err == nil {
		_, err = c.conn.Write(chunk)
	}
	return err
}

// seal gives a chunk its size, padding and signature, and encrypts it from some place on.
func (c *Channel) seal(k keys, chunk []byte, secretAt int) ([]byte, error) {
	size := len(chunk)
	if !c.IsNone() {
		plain, count := k.PlaintextBlockSize(), countSize(k.BlockSize())
		unpadded := len(chunk) - secretAt + count + k.SignatureLength()
		padding := (plain - unpadded%plain) % plain
		if chunk = append(chunk, bytes.Repeat([]byte{byte(padding)}, 1+padding)...); count == 2 {
			chunk = append(chunk, byte(padding>>8))
		}
		size = secretAt + (unpadded+padding)/plain*k.BlockSize()
	}
	binary.LittleEndian.PutUint32(chunk[sizeAt:], uint32(size))
	signature, err := k.Signature(chunk)
	if err != nil {
		return nil, err
	}
	secret, err := k.Encrypt(append(chunk, signature...)[secretAt:])
	return slices.Concat(chunk[:secretAt], secret), err
}

// statusIn reads why a server has given up a message or the connection.
func statusIn(body []byte) ua.StatusCode {
	return ua.StatusCode(ua.NewBuffer(body).ReadUint32()) | ua.StatusBad
}

// read returns a chunk that is good until the next.
func (c *Channel) read() ([]byte, error) {
	c.in = slices.Grow(c.in[:0], channelAt)[:channelAt]
	if _, err := io.ReadFull(c.conn, c.in); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(c.in[sizeAt:])
	if size < securityAt || size > largestChunk {
		return nil, errTooLarge
	}
	c.in = slices.Grow(c.in, int(size))[:size]
	if _, err := io.ReadFull(c.conn, c.in[channelAt:]); err != nil {
		return nil, err
	}
	if string(c.in[:len(failure)]) == failure {
		return nil, statusIn(c.in[channelAt:])
	}
	return c.in, nil
}

// check takes a chunk of some sort only if it is the server's next. It needs the mutex held.
func (c *Channel) check(sort string, chunk []byte) (request uint32, body []byte, _ error) {
	head, k, isFirst := ua.NewBuffer(chunk[channelAt:]), c.opening, c.current.EncryptionAlgorithm == nil
	if id := head.ReadUint32(); sort != opening && sort != ordinary || id != c.id && !isFirst {
		return 0, nil, errForged
	}
	if sort == opening {
		_, _, _ = head.ReadString(), head.ReadBytes(), head.ReadBytes() // Only the policy and the keys that the client has chosen are tried.
	} else {
		k = c.keysOf(head.ReadUint32())
	}
	if head.Error() != nil || k.EncryptionAlgorithm == nil {
		return 0, nil, errForged
	}
	plain := c.unseal(k, chunk, channelAt+head.Pos())
	if len(plain) < numbersSize {
		return 0, nil, errForged
	}
	const nearWrap = 1024
	number := binary.LittleEndian.Uint32(plain)
	if wraps := c.got >= math.MaxUint32-nearWrap && number < nearWrap; number != c.got+1 && !wraps && !isFirst {
		return 0, nil, errForged
	}
	c.got = number
	return binary.LittleEndian.Uint32(plain[4:]), plain[numbersSize:], nil
}

// unseal is the reverse of seal, and returns what was encrypted. That is nil unless the signature is right, and then the padding.
func (c *Channel) unseal(k keys, chunk []byte, secretAt int) []byte {
	if c.IsNone() {
		return chunk[secretAt:]
	}
	plain, err := k.decrypt(chunk[secretAt:])
	signed, count := len(plain)-k.RemoteSignatureLength(), countSize(k.SignatureLength())
	if err != nil || signed < count || k.VerifySignature(append(chunk[:secretAt], plain[:signed]...), plain[signed:]) != nil {
		return nil
	}
	padding := int(plain[signed-count])
	if count == 2 {
		padding += int(plain[signed-1]) << 8
	}
	end := signed - count - padding
	if end < 0 || bytes.Count(plain[end:][:padding], []byte{byte(padding)}) != padding {
		return nil
	}
	return plain[:end]
}
