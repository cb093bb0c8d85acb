package signed

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

const keyPrefix = "ed25519:"

// NewKey returns a private key, and its file: PKCS #8 in PEM, as OpenSSL writes it.
func NewKey() (ed25519.PrivateKey, []byte, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// ParseKey reads such a file.
func ParseKey(file []byte) (ed25519.PrivateKey, error) {
	if block, _ := pem.Decode(file); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New(`that is not an Ed25519 private key with no passphrase, as "windsnap upgrade key" writes it`)
}

// PublicKey returns the text by which machines know a key.
func PublicKey(key ed25519.PrivateKey) string {
	return keyPrefix + base64.StdEncoding.EncodeToString(key[ed25519.SeedSize:])
}

// CheckPublicKey refuses any other text.
func CheckPublicKey(text string) error {
	_, err := parsePublicKey(text)
	return err
}

func parsePublicKey(text string) (ed25519.PublicKey, error) {
	key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(text, keyPrefix))
	if len(key) != ed25519.PublicKeySize || keyPrefix+base64.StdEncoding.EncodeToString(key) != text {
		// The text is not repeated, since it may be the private key.
		return nil, fmt.Errorf(`a public key is %s and 44 more characters, as "windsnap upgrade key" prints it`, keyPrefix)
	}
	return key, nil
}
