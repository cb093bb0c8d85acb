// Package access decides who may use the API: people with passwords, scripts with
// tokens, and the set-up token that makes the first admin. Its State holds hashes
// only, so that it can travel to every farm and work there with the link down.
package access

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// MaxAccounts bounds people and tokens together.
const MaxAccounts = 2000

// State is everyone who may sign in.
type State struct {
	Accounts []Account
	// RevokedSetup has the hashes of set-up tokens that no longer work.
	RevokedSetup [][]byte `cbor:",omitempty"`
	// Codes, Holders and Revoked are the register of certificates.
	Codes   []Code             `cbor:",omitempty"`
	Holders []Holder           `cbor:",omitempty"`
	Revoked []trust.Revocation `cbor:",omitempty"`
	// Seal is that of the latest change.
	Seal Seal `cbor:",omitzero"`
	// Doubted is when headquarters last found that it may have lost changes.
	Doubted sample.Time `cbor:",omitempty"`
	// Witnesses are the farms that have shown a lost change since then. A negative one stands for a lone edge of that farm.
	Witnesses []int `cbor:",omitempty"`
	// EndedGateways has the hashes of the gateways' tokens that were last revoked, so that no farm brings one back.
	EndedGateways [][]byte  `cbor:",omitempty"`
	Deposit       Deposit   `cbor:",omitzero"`
	Gateways      []Gateway `cbor:",omitempty"`
}

// Deposit is headquarters' own settings, encrypted, and the time of their Seal. Farms only keep it, and give it back after a restore.
type Deposit struct {
	At     sample.Time
	Locked []byte
}

// Seal proves to headquarters that it changed the state at some time.
type Seal = records.Signed

// Account is a person or a token. They share one set of names, so that a name in
// the audit log means one thing.
type Account struct {
	Name string
	Role api.Role
	// A person has a Password, and a token a Token, which is its Digest.
	Password *Password `cbor:",omitempty"`
	Token    []byte    `cbor:",omitempty"`
	Created  sample.Time
	Expires  sample.Time `cbor:",omitempty"`
	By       string
	// Farms limits a viewer or a responder.
	Farms []int `cbor:",omitempty"`
	// Farm and Turbines limit an api.Gateway. No Turbines means the whole farm.
	Farm     int   `cbor:",omitempty"`
	Turbines []int `cbor:",omitempty"`
	// Gateway is the one whose token it is.
	Gateway string `cbor:",omitempty"`
	// Unconfirmed says that it is from a backup, and may have been revoked since. Headquarters then refuses it.
	Unconfirmed bool `cbor:",omitempty"`
	// Restored says the same of one that an admin has confirmed. A farm that connects later can still show that it has ended.
	Restored bool `cbor:",omitempty"`
}

// limitedPrefix is before the stored role of an account with Farms. A release that knows no such limit then allows it nothing.
const limitedPrefix = "limited "

// Decode reads records.Config.Access, which is empty until someone is added.
func Decode(data []byte) (*State, error) {
	s := &State{}
	if len(data) == 0 {
		return s, nil
	}
	err := records.Unmarshal(data, s)
	for i := range s.Accounts {
		if a := &s.Accounts[i]; len(a.Farms) > 0 {
			a.Role = api.Role(strings.TrimPrefix(string(a.Role), limitedPrefix))
		}
	}
	return s, err
}

// Encode returns the state for records.Config.Access.
func (s *State) Encode() []byte {
	stored := *s
	stored.Accounts = slices.Clone(s.Accounts)
	for i := range stored.Accounts {
		if a := &stored.Accounts[i]; len(a.Farms) > 0 {
			a.Role = limitedPrefix + a.Role
		}
	}
	return records.Marshal(&stored)
}

// Find returns the account of that name, in any case, or nil.
func (s *State) Find(name string) *Account {
	for i := range s.Accounts {
		if strings.EqualFold(s.Accounts[i].Name, strings.TrimSpace(name)) {
			return &s.Accounts[i]
		}
	}
	return nil
}

// FindToken returns the account of a token, or nil.
func (s *State) FindToken(token string) *Account {
	// Timing can reveal only how much of a digest matched, which is no help in finding a token.
	digest := Digest(token)
	for i := range s.Accounts {
		if bytes.Equal(s.Accounts[i].Token, digest) {
			return &s.Accounts[i]
		}
	}
	return nil
}

func checkName(name string) error {
	odd := func(r rune) bool {
		isVowelSign := unicode.IsMark(r) && !unicode.In(r, unicode.Inherited, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !isVowelSign && !strings.ContainsRune(" .-_@'", r)
	}
	if first, _ := utf8.DecodeRuneInString(name); !unicode.IsLetter(first) && !unicode.IsDigit(first) || len(name) > 64 || strings.ContainsFunc(name, odd) {
		return errors.New("a name starts with a letter or digit, and has up to 64 letters, digits, spaces and . - _ @ '")
	}
	return nil
}

// Add adds an account, or says in plain words why not.
func (s *State) Add(a Account) error {
	switch err := cmp.Or(checkName(a.Name), checkName(cmp.Or(a.Gateway, a.Name))); {
	case err != nil:
		return err
	case s.Find(a.Name) != nil || strings.EqualFold(a.Name, SetupName):
		return fmt.Errorf("the name %q is taken", a.Name)
	case len(s.Accounts) >= MaxAccounts:
		return fmt.Errorf("there are already %d people and tokens; remove one first", MaxAccounts)
	}
	if err := a.checkRole(); err != nil {
		return err
	}
	s.Accounts = append(s.Accounts, a)
	return nil
}

func (a *Account) checkRole() error {
	switch gateway := a.Role == api.Gateway && a.Token != nil; {
	case gateway && a.Farm < 1:
		return errors.New("a gateway's token needs its farm")
	case gateway && len(a.Farms) > 0:
		return errors.New("a gateway's token is for one farm")
	case gateway:
		return nil
	case a.Gateway != "":
		return errors.New("only a token with the role gateway is for a gateway")
	case a.Farm != 0 || len(a.Turbines) > 0:
		return errors.New("only a gateway's token can be limited to a farm or to turbines: any other takes a list of farms")
	}
	return CheckGrant(a.Role, a.Farms)
}

// Remove removes the account of that name.
func (s *State) Remove(name string) {
	if a := s.Find(name); a != nil && a.Role == api.Gateway {
		s.endGateway(a.Token)
	}
	s.Accounts = slices.DeleteFunc(s.Accounts, func(a Account) bool { return a.Name == name })
}

// HasAdmin reports whether some admin will still be able to sign in next year.
func (s *State) HasAdmin() bool {
	return slices.ContainsFunc(s.Accounts, func(a Account) bool { return a.Role == api.Admin && a.Expires == 0 && !a.Unconfirmed })
}

// Expired reports whether the account's time is over.
func (a *Account) Expired(now sample.Time) bool { return a.Expires != 0 && now >= a.Expires }

// Stamp changes whenever the account's secret does. A session keeps it, and so
// ends with the password or token that started it.
func (a *Account) Stamp() []byte {
	if a.Password != nil {
		return a.Password.Salt
	}
	return a.Token
}

func rank(r api.Role) int {
	return slices.Index([]api.Role{api.Viewer, api.Responder, api.Operator, api.Admin}, r)
}

// CheckGrant refuses a word that is not a role, or a limit to farms that the role can't have.
func CheckGrant(r api.Role, farms []int) error {
	if len(farms) > 0 && Allows(r, api.Operator) {
		return errors.New("only a viewer or a responder can be limited to farms, since rules and settings are the whole fleet's")
	}
	if rank(r) < 0 {
		return fmt.Errorf("%q is not a role: choose viewer, responder, operator or admin", r)
	}
	return nil
}

// Allows reports whether one role includes another. An unknown role allows
// nothing, and is allowed to nobody.
func Allows(have, need api.Role) bool { return rank(need) >= 0 && rank(have) >= rank(need) }
