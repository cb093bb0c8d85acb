package access

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"
)

// NewToken returns a secret of at least 128 random bits. The prefix lets a
// scanner for leaked secrets find it.
func NewToken() string { return "wsnap_" + rand.Text() }

// Digest is what is stored of a token. A token is too random to need a slow hash.
func Digest(token string) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

// Password is an Argon2id hash with its parameters.
type Password struct {
	Passes, KiB uint32
	Salt, Hash  []byte
}

// An edge has two cores and must go on alerting, so a hash takes one core and 19 MiB.
const passes, kib = 2, 19 << 10

// NewPassword hashes a password, or says in plain words why it won't do.
func NewPassword(text string) (*Password, error) {
	if n := utf8.RuneCountInString(text); n < 10 || n > 256 {
		return nil, errors.New("a password has 10 to 256 characters; a few words make a good one")
	}
	p := &Password{Passes: passes, KiB: kib, Salt: make([]byte, 16)}
	rand.Read(p.Salt)
	p.Hash = p.hash(text)
	return p, nil
}

// Matches checks a password. With a nil p it takes as long and fails, so that the
// time of an answer doesn't tell which names exist.
func (p *Password) Matches(text string) bool {
	if p == nil {
		p = &Password{Passes: passes, KiB: kib}
	}
	return subtle.ConstantTimeCompare(p.hash(text), p.Hash) == 1
}

// hash normalises first, since keyboards differ in how they send an accent.
func (p *Password) hash(text string) []byte {
	return argon2.IDKey([]byte(norm.NFKC.String(text)), p.Salt, p.Passes, p.KiB, 1, 32)
}
