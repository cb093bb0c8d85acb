package signin

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/company"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The provider is asked about a person again once its word is askAfter old, and that counts for no longer than wordLife.
const askAfter, wordLife = sample.Minute, 15 * sample.Minute

// askLimit is how long the provider has to answer. Giving up may lose the only refresh token that works.
const askLimit = askAfter / 2

// word is what the provider last said of a session's person.
type word struct {
	company.Person
	At sample.Time
	// Asked is when a machine last began to ask again, and IsAwaited says that it has not finished.
	Asked     sample.Time
	IsAwaited bool
}

// isDue reports whether the provider should be asked again.
func (w *word) isDue(now sample.Time) bool {
	return w.RefreshToken != "" && now-max(w.At, w.Asked) >= askAfter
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
	w, err := s.awaitWord(provider, secret, one)
	if err != nil {
		return nil, err
	}
	if account := provider.Account(one.Name, w.Groups); account != nil && sample.Now()-w.At < wordLife {
		return s.ifValidHere(account)
	}
	return nil, errEnded()
}

// awaitWord has the provider asked if that is due, and waits for whichever machine does so: for
// providerPatience while the last word still counts, and else for as long as an answer may come.
func (s *Server) awaitWord(provider *access.Provider, secret string, one session) (word, error) {
	began := sample.Now()
	w, err := s.lastWord(secret)
	if err == nil && w.isDue(began) {
		s.Work.Go(func() {
			if _, err, _ := s.asking.Do(secret, func() (any, error) { return nil, s.askAgain(provider, secret, one) }); err != nil {
				s.Log.Warn("could not ask the company's provider again", "who", one.Name, "err", err)
			}
		})
	}
	for ; err == nil && (w.IsAwaited || w.isDue(began)); w, err = s.lastWord(secret) {
		now, since, patience := sample.Now(), w.Asked, sample.Time(providerPatience)
		if w.isDue(began) {
			since = began
		}
		if now-w.At >= wordLife {
			patience = askLimit
		}
		if now-since >= patience || !chans.Sleep(s.Life, providerPatience/100) {
			break
		}
	}
	return w, err
}

// askAgain asks at most once a minute among all machines, since a refresh token may work only once.
func (s *Server) askAgain(provider *access.Provider, secret string, one session) error {
	ctx, cancel := context.WithTimeout(s.Life, time.Duration(askLimit))
	defer cancel()
	prefix, now := fmt.Sprintf("session/t%x/", access.Digest(secret)), sample.Now()
	turn := fmt.Sprint(prefix, int64(now/askAfter))
	turns, err := s.sessions(prefix)
	if _, isTaken := turns[turn]; isTaken || err != nil {
		return err
	}
	var past []model.Record
	for key, taken := range turns {
		if now < taken.Expires-askAfter+askLimit { // That machine may still be asking.
			return nil
		}
		past = append(past, model.Record{Key: key})
	}
	if isFirst, err := s.markFirst(ctx, turn, now+askAfter, past...); !isFirst {
		return err
	}
	w, err := s.lastWord(secret)
	if err != nil || w.RefreshToken == "" {
		return err
	}
	w.Asked, w.IsAwaited = now, true
	if err := s.keepWord(ctx, secret, one, w); err != nil {
		return err
	}
	client, err := company.Discover(ctx, provider, "")
	if err == nil {
		w.Person, err = client.Refresh(ctx, w.Person)
	}
	if w.IsAwaited = false; errors.Is(err, company.ErrEnded) {
		w = word{}
	} else if err == nil {
		w.At = now
	}
	keeping, cancel := context.WithTimeout(s.Life, shareTimeout)
	defer cancel()
	return errors.Join(err, s.keepWord(keeping, secret, one, w))
}
