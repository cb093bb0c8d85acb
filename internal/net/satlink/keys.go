package satlink

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/windsnap/windsnap/internal/base/must"
)

// keyLife is how many packets one key protects: half the limit for AES-GCM in RFC 9001, 6.6.
const keyLife = 1 << 22

// key protects packets as in RFC 9001, sections 5.1 and 5.3.
type key struct {
	suite  uint16
	secret []byte
	aead   cipher.AEAD
	iv     [12]byte
}

func newKey(suite uint16, secret []byte) (*key, error) {
	k := &key{suite: suite, secret: secret}
	var err error
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		k.aead, err = newGCM(k.expand("quic key", 16))
	case tls.TLS_AES_256_GCM_SHA384:
		k.aead, err = newGCM(k.expand("quic key", 32))
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		k.aead, err = chacha20poly1305.New(k.expand("quic key", 32))
	default:
		err = fmt.Errorf("unknown cipher suite %#x", suite)
	}
	copy(k.iv[:], k.expand("quic iv", len(k.iv)))
	return k, err
}

func newGCM(secret []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expand is HKDF-Expand-Label of RFC 8446, section 7.1, with no context.
func (k *key) expand(label string, size int) []byte {
	h := sha256.New
	if k.suite == tls.TLS_AES_256_GCM_SHA384 {
		h = sha512.New384
	}
	label = "tls13 " + label
	info := append(append([]byte{0, byte(size), byte(len(label))}, label...), 0)
	return must.Get(hkdf.Expand(h, k.secret, string(info), size))
}

// successor is the key update of RFC 9001, section 6.1.
func (k *key) successor() *key { return must.Get(newKey(k.suite, k.expand("quic ku", len(k.secret)))) }

// ofPath returns the first key of a path, so that packets with one number on two paths share no nonce.
func (k *key) ofPath(index int) *key {
	if index == 0 {
		return k
	}
	return must.Get(newKey(k.suite, k.expand(fmt.Sprint("windsnap path ", index), len(k.secret))))
}

func (k *key) nonce(number uint32) []byte {
	nonce := k.iv
	binary.BigEndian.PutUint32(nonce[8:], binary.BigEndian.Uint32(nonce[8:])^number)
	return nonce[:]
}

// keyChain is the keys of one direction. A packet's number says which protects it.
type keyChain struct {
	epoch                   uint32
	previous, current, next *key
}

func newKeyChain(first *key) *keyChain { return &keyChain{current: first, next: first.successor()} }

func (c *keyChain) reach(number uint32) {
	if number/keyLife > c.epoch {
		*c = keyChain{c.epoch + 1, c.current, c.next, c.next.successor()}
	}
}

// seal returns the datagram of p, built in buf. Numbers must rise by one.
func (c *keyChain) seal(buf []byte, id, number uint32, p *packet) []byte {
	c.reach(number)
	buf = p.append(binary.BigEndian.AppendUint32(appendHeader(buf[:0], kindData, id), number))
	head, plain := buf[:dataHeaderSize], buf[dataHeaderSize:]
	sealed := c.current.aead.Seal(plain[:0], c.current.nonce(number), plain, head)
	return append(head, sealed...)
}

// open returns a datagram's plain text in new memory, or false if it is not genuine.
func (c *keyChain) open(datagram []byte) (number uint32, plain []byte, ok bool) {
	if len(datagram) < dataHeaderSize {
		return 0, nil, false
	}
	number = binary.BigEndian.Uint32(datagram[headerSize:])
	var k *key
	switch number / keyLife {
	case c.epoch - 1:
		k = c.previous
	case c.epoch:
		k = c.current
	case c.epoch + 1:
		k = c.next
	default:
		return 0, nil, false
	}
	plain, err := k.aead.Open(nil, k.nonce(number), datagram[dataHeaderSize:], datagram[:dataHeaderSize])
	if err != nil {
		return 0, nil, false
	}
	c.reach(number)
	return number, plain, true
}
