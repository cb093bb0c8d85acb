package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"
)

// keys are those of one token or, with none, of the certificates.
type keys struct {
	*uapolicy.EncryptionAlgorithm
	token uint32
	// The server's cipher and its start, unless the channel is in the clear. The library's would allocate for every byte read.
	block cipher.Block
	iv    []byte
}

// newKeys derives a token's, as section 6.7.5 says.
func newKeys(policy string, token uint32, clientNonce, serverNonce []byte) (k keys, err error) {
	k.token = token
	if k.EncryptionAlgorithm, err = uapolicy.Symmetric(policy, clientNonce, serverNonce); err != nil || policy == ua.SecurityPolicyURINone {
		return k, err
	}
	const signingSize = 32
	keySize := 32
	if policy == ua.SecurityPolicyURIAes128Sha256RsaOaep {
		keySize = 16
	}
	secrets := expand(clientNonce, serverNonce, signingSize+keySize+aes.BlockSize)[signingSize:]
	k.iv = secrets[keySize:]
	k.block, err = aes.NewCipher(secrets[:keySize])
	return k, err
}

// expand is the function P_SHA256.
func expand(secret, seed []byte, size int) (out []byte) {
	mac := hmac.New(sha256.New, secret)
	sum := func(parts ...[]byte) []byte {
		mac.Reset()
		for _, part := range parts {
			mac.Write(part)
		}
		return mac.Sum(nil)
	}
	for chain := sum(seed); len(out) < size; chain = sum(chain) {
		out = append(out, sum(chain, seed)...)
	}
	return out[:size]
}

// decrypt may overwrite the text.
func (k *keys) decrypt(text []byte) ([]byte, error) {
	if k.block == nil {
		return k.Decrypt(text)
	}
	if len(text)%aes.BlockSize != 0 {
		return nil, errForged
	}
	cipher.NewCBCDecrypter(k.block, k.iv).CryptBlocks(text, text)
	return text, nil
}

// keysOf returns none for a token that is not in force. The one before lasts until the server has used its successor.
func (c *Channel) keysOf(token uint32) keys {
	switch token {
	case c.current.token:
		c.previous = keys{}
		return c.current
	case c.previous.token:
		return c.previous
	}
	return keys{}
}
