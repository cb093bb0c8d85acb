package enrol

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unicode"
)

const (
	codeVersion           = 1
	pinBytes, secretBytes = 12, 10
	codeLength            = 40
)

// The alphabet is Crockford's, which has no I, L, O or U.
var codeEncoding = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)

// Code lets a machine and headquarters trust each other. Its pin names the fleet's
// authority, and its secret is told only to a headquarters machine of that authority.
type Code struct {
	pin    [pinBytes]byte
	secret [secretBytes]byte
}

// NewCode makes a code for an authority.
func NewCode(authority *x509.Certificate) Code {
	c := Code{pin: pinOf(authority)}
	rand.Read(c.secret[:])
	return c
}

func pinOf(authority *x509.Certificate) [pinBytes]byte {
	sum := sha256.Sum256(authority.Raw)
	return [pinBytes]byte(sum[:])
}

// Secret is what headquarters knows the code by.
func (c Code) Secret() string { return codeEncoding.EncodeToString(c.secret[:]) }

func withCheck(body []byte) []byte {
	sum := crc32.ChecksumIEEE(body)
	return append(slices.Clip(body), byte(sum>>8), byte(sum))
}

// Text is the code as people copy it: eight groups of five characters.
func (c Code) Text() string {
	text := codeEncoding.AppendEncode(nil, withCheck(slices.Concat([]byte{codeVersion}, c.pin[:], c.secret[:])))
	return string(bytes.Join(slices.Collect(slices.Chunk(text, 5)), []byte("-")))
}

// ParseCode reads a code in any case and spacing, and with O for 0 and I or L for 1.
func ParseCode(text string) (Code, error) {
	text = strings.Map(func(r rune) rune {
		switch r = unicode.ToUpper(r); {
		case r == 'O':
			return '0'
		case r == 'I', r == 'L':
			return '1'
		case !unicode.IsLetter(r) && !unicode.IsDigit(r):
			return -1
		}
		return r
	}, text)
	if n := len([]rune(text)); n != codeLength {
		return Code{}, fmt.Errorf("a join code has %d letters and digits, and this has %d", codeLength, n)
	}
	raw, err := codeEncoding.DecodeString(text)
	const body = 1 + pinBytes + secretBytes
	if err != nil || len(raw) < body || !bytes.Equal(raw, withCheck(raw[:body])) {
		return Code{}, errors.New("the join code has a typing mistake: check each group")
	}
	if raw[0] != codeVersion {
		return Code{}, errors.New("the join code is from a newer release: install the release that headquarters runs")
	}
	return Code{pin: [pinBytes]byte(raw[1:]), secret: [secretBytes]byte(raw[1+pinBytes:])}, nil
}
