package signin

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/company"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The provider is asked about a person again once its word is askAfter old, and that counts for no longer than wordLife.
const askAfter, wordLife = sample.Minute, 15 * sample.Minute

// word is what the provider last said of a session's person.
type word struct {
	company.Person
	At sample.Time
}

func wordKey(secret string) string { return fmt.Sprintf("session/w%x", access.Digest(secret)) }

// sealOf is keyed by the cookie, so that no disk or backup has a refresh token that works.
func sealOf(secret string) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(access.Digest("seal " + secret)))))
}

func (s *Server) keepWord(ctx context.Context, secret string, of session, w word) error {
	sealed := session{Stamp: sealOf(secret).Seal(nil, nil, records.Marshal(w), nil), Expires: of.Expires}
	return s.Backend.Write(ctx, model.Record{Key: wordKey(secret), Value: records.Marshal(sealed)})
}

func (s *Server) lastWord(secret string) (w word, err error) {
	found, err := s.sessions(wordKey(secret))
	sealed, ok := found[wordKey(secret)]
	if !ok {
		return w, err
	}
	plain, err := sealOf(secret).Open(nil, nil, sealed.Stamp, nil)
	if err != nil {
		return w, err
	}
	return w, records.Unmarshal(plain, &w)
}

// companyAccount returns the account of a session that the provider vouches for.
func (s *Server) companyAccount(secret string, one session) (*access.Account, error) {
	provider := s.provider()
	if provider == nil || !bytes.Equal(provider.Stamp(), one.Stamp) {
		return nil, errEnded()
	}
	w, err := s.lastWord(secret)
	if err == nil && w.RefreshToken != "" && sample.Now()-w.At >= askAfter {
		if _, err, _ := s.asking.Do(secret, func() (any, error) { return nil, s.askAgain(provider, secret, one) }); err != nil {
			s.Log.Warn("could not ask the company's provider again", "who", one.Name, "err", err)
		}
		w, err = s.lastWord(secret)
	}
	if err != nil {
		return nil, err
	}
	if account := provider.Account(one.Name, w.Groups); account != nil && sample.Now()-w.At < wordLife {
		return account, nil
	}
	return nil, errEnded()
}

// askAgain asks at most once a minute among all machines, since a refresh token may work only once.
func (s *Server) askAgain(provider *access.Provider, secret string, one session) error {
	ctx, cancel := context.WithTimeout(s.Life, providerPatience)
	defer cancel()
	prefix, now := fmt.Sprintf("session/t%x/", access.Digest(secret)), sample.Now()
	turn := fmt.Sprint(prefix, int64(now/askAfter))
	turns, err := s.sessions(prefix)
	if _, isTaken := turns[turn]; isTaken || err != nil {
		return err
	}
	var past []model.Record
	for key, taken := range turns {
		if now < taken.Expires-askAfter/2 { // That machine may still be asking.
			return nil
		}
		past = append(past, model.Record{Key: key})
	}
	if isFirst, err := s.markFirst(ctx, turn, now+askAfter, past...); !isFirst {
		return err
	}
	w, err := s.lastWord(secret)
	if err != nil {
		return err
	}
	client, err := company.Discover(ctx, provider, "")
	if err != nil {
		return err
	}
	if w.Person, err = client.Refresh(ctx, w.Person); errors.Is(err, company.ErrEnded) {
		w = word{}
	} else if err == nil {
		w.At = now
	}
	keeping, cancel := context.WithTimeout(s.Life, shareTimeout)
	defer cancel()
	return errors.Join(err, s.keepWord(keeping, secret, one, w))
}
