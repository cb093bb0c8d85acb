package signin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	sessionLife = 16 * sample.Hour // A long shift and its handover.
	linkLife    = sample.Hour
	// These bound one account's sessions and links, and everyone's. One more is refused, so that none ends early.
	sessionsEach, sessionsInAll = 1000, 40_000
	// shareTimeout is how long signing in waits for the other machines.
	shareTimeout = 3 * time.Second
)

// session is stored under the digest of its cookie, or of its link's code.
type session struct {
	Name      string
	Stamp     []byte
	Expires   sample.Time
	Next      string `cbor:",omitempty"` // Of a link.
	OfCompany bool   `cbor:",omitempty"` // Its Stamp is the provider's.
}

func sessionKey(secret string) string { return fmt.Sprintf("session/c%x", access.Digest(secret)) }
func linkKey(code string) string      { return fmt.Sprintf("session/l%x", access.Digest(code)) }
func usedKey(code string) string      { return fmt.Sprintf("session/u%x", access.Digest(code)) }

// unsharedSessions are those that began while this machine was cut off from its
// group. People must be able to see its alerts then, most of all.
type unsharedSessions struct {
	mu  sync.Mutex
	set model.RecordSet
}

func (u *unsharedSessions) apply(stored []model.Record) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.set.Apply(stored)
}

func (u *unsharedSessions) has(key string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, found := u.set.Find(key)
	return found
}

// sessions returns the sessions whose keys start with a prefix.
func (s *Server) sessions(prefix string) (map[string]session, error) {
	const limit = 2 * sessionsInAll // Several machines may each add the last.
	stored, err := s.Backend.Scan(prefix, prefix+"~", limit)
	if err != nil {
		return nil, err
	}
	s.unshared.mu.Lock()
	stored = slices.Concat(stored, s.unshared.set.Scan(prefix, prefix+"~", limit))
	s.unshared.mu.Unlock()
	all := map[string]session{}
	for _, r := range stored {
		var one session
		if err := records.Unmarshal(r.Value, &one); err != nil {
			return nil, err
		}
		all[r.Key] = one
	}
	return all, nil
}

func errEnded() error { return mustSignIn("the session has ended: sign in again") }

func (s *Server) sessionAccount(state *access.State, keyOf func(secret string) string, secret string) (*access.Account, error) {
	key := keyOf(secret)
	found, err := s.sessions(key)
	if err != nil {
		return nil, err
	}
	now := sample.Now()
	if one, ok := found[key]; ok && now < one.Expires {
		if one.OfCompany {
			return s.companyAccount(secret, one)
		}
		account, err := s.findAccount(state, one.Name)
		if err != nil {
			return nil, err
		}
		if account != nil && bytes.Equal(account.Stamp(), one.Stamp) && !account.Expired(now) {
			return s.ifValidHere(account)
		}
	}
	return nil, errEnded()
}

// makeRoom returns the deletions of sessions that have ended, or refuses one more.
func (s *Server) makeRoom(fresh session) ([]model.Record, error) {
	all, err := s.sessions(model.SessionKeys)
	if err != nil {
		return nil, err
	}
	var own int
	var dropped, underOldSecrets []model.Record
	for key, one := range all {
		switch {
		case one.Expires <= sample.Now():
			dropped = append(dropped, model.Record{Key: key})
		case one.Name != fresh.Name:
		case bytes.Equal(one.Stamp, fresh.Stamp):
			own++
		default:
			underOldSecrets = append(underOldSecrets, model.Record{Key: key})
		}
	}
	// Those go only when they must, since it may be this machine's secret that is old.
	if own+len(underOldSecrets) >= sessionsEach {
		dropped = append(dropped, underOldSecrets...)
	}
	switch {
	case own >= sessionsEach:
		return nil, serve.Throttled("%s already has %d sessions and links: sign out of one, wait for one to end, or end all with a new password. A script should use a token", fresh.Name, sessionsEach)
	case len(all)-len(dropped) >= sessionsInAll:
		return nil, serve.Throttled("there are already %d sessions and links here: sign out of one, or wait for one to end", sessionsInAll)
	}
	return dropped, nil
}

// keep stores a session under a new secret, and drops those that have ended.
func (s *Server) keep(ctx context.Context, keyOf func(secret string) string, fresh session, also ...model.Record) (secret string, err error) {
	dropped, err := s.makeRoom(fresh)
	if err != nil {
		return "", err
	}
	s.unshared.apply(dropped)
	secret = rand.Text()
	added := []model.Record{{Key: keyOf(secret), Value: records.Marshal(fresh)}}
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	if err := s.Backend.Write(ctx, slices.Concat(dropped, added, also)...); err != nil {
		s.Log.Warn("a session is valid on this machine only", "who", fresh.Name, "err", err)
		// That write may yet be applied, also after a sign-out. So nobody gets its secret.
		secret = rand.Text()
		s.unshared.apply([]model.Record{{Key: keyOf(secret), Value: added[0].Value}})
	}
	return secret, nil
}

// forget ends a session on every machine.
func (s *Server) forget(ctx context.Context, key string) error {
	s.unshared.apply([]model.Record{{Key: key}})
	if shared, err := s.Backend.Scan(key, key+"~", 1); err != nil || len(shared) == 0 {
		return err
	}
	return s.Backend.Write(ctx, model.Record{Key: key})
}

// cookieName differs by group, since browsers share cookies between the ports of a host.
func (s *Server) cookieName() string {
	if s.Farm == 0 {
		return "windsnap_hq"
	}
	return fmt.Sprintf("windsnap_farm%d", s.Farm)
}

func (s *Server) setCookie(c *serve.Call, value string, maxAge int) {
	http.SetCookie(c.W, &http.Cookie{
		Name: s.cookieName(), Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: c.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
}

func (s *Server) startSession(c *serve.Call, account *access.Account, how string) error {
	c.Who = api.Caller{Name: account.Name, Role: account.Role, Farms: account.Farms}
	fresh := session{Name: account.Name, Stamp: account.Stamp(), Expires: sample.Now() + sessionLife}
	secret, err := s.keep(c.Context(), sessionKey, fresh, s.AuditRecords(c, how)...)
	if err != nil {
		return err
	}
	s.setCookie(c, secret, int(sessionLife.Seconds()))
	return nil
}

// checkPassword returns the person whom a name and password belong to.
func (s *Server) checkPassword(c *serve.Call, name, password string) (*access.Account, error) {
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	if wait := s.throttle.Try(name, c.Address(), time.Now()); wait > 0 {
		seconds := int(wait.Seconds()) + 1
		c.W.Header().Set("Retry-After", fmt.Sprint(seconds))
		return nil, serve.Throttled("too many wrong passwords: try again in %d seconds", seconds)
	}
	leave, err := s.Hashing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	account := cmp.Or(state.Find(name), &access.Account{})
	if !account.Password.Matches(password) {
		// A name that isn't known stays out of the log: it may be a password in the wrong box.
		s.Log.Warn("wrong name or password", "who", account.Name, "from", c.Address())
		return nil, mustSignIn("the name or the password is wrong")
	}
	s.throttle.Forgive(name, c.Address())
	return s.ifValidHere(account)
}

func (s *Server) SignIn(c *serve.Call) (any, error) {
	var req api.SignIn
	if err := c.ReadUpTo(4<<10, &req); err != nil {
		return nil, err
	}
	if err := s.Current(c.Context()); err != nil {
		return nil, err
	}
	account, err := s.checkPassword(c, req.Name, req.Password)
	if err != nil {
		return nil, err
	}
	err = s.startSession(c, account, "signed in")
	return c.Who, err
}

func (s *Server) SignOut(c *serve.Call) (any, error) {
	cookie, err := c.Cookie(s.cookieName())
	if err != nil {
		return nil, serve.BadRequest("a token has no session to end: revoke it instead")
	}
	if err := s.forget(c.Context(), sessionKey(cookie.Value)); err != nil { // The cookie stays, or nobody could end that session.
		return nil, serve.Unavailable("you are still signed in, since %s can't record a change now: try again later", s.Node.Name)
	}
	s.setCookie(c, "", -1)
	return nil, nil
}

// pageAfter checks where a browser asks to go once it is signed in.
func pageAfter(asked string) (string, error) {
	// Browsers drop tabs and newlines, and read a backslash as a slash.
	next := cmp.Or(asked, "/")
	if next[0] != '/' || strings.Contains(next, "//") || strings.ContainsFunc(next, func(r rune) bool { return r <= ' ' || r == '\\' }) {
		return "", serve.BadRequest("next must be a path on this site, such as /alerts")
	}
	return next, nil
}

func (s *Server) MakeLink(c *serve.Call) (any, error) {
	var req api.SignInLink
	if err := c.ReadUpTo(4<<10, &req); err != nil {
		return nil, err
	}
	next, err := pageAfter(req.Next)
	if err != nil {
		return nil, err
	}
	// A session that could make links could renew itself for ever.
	if c.Header.Get("Authorization") == "" {
		return nil, serve.Forbidden("only a token can make a sign-in link")
	}
	account, err := s.authenticate(c.Request)
	if err != nil {
		return nil, err
	}
	link := session{Name: account.Name, Stamp: account.Stamp(), Expires: sample.Now() + linkLife, Next: next}
	code, err := s.keep(c.Context(), linkKey, link, s.AuditRecords(c, "made a sign-in link")...)
	return api.SignInLink{Next: next, Path: "/signin/" + code, Expires: api.Time(link.Expires)}, err
}

// useLink ends a link, and reports whether this request is the one that has used it. Another machine may be
// using it at the same moment, so each tries to store a mark that only the first can. That expires with the link.
func (s *Server) useLink(ctx context.Context, code string, link session) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	if s.unshared.has(linkKey(code)) {
		s.unshared.apply([]model.Record{{Key: linkKey(code)}})
		return true, nil
	}
	return s.markFirst(ctx, usedKey(code), link.Expires, model.Record{Key: linkKey(code)})
}

// markFirst stores a mark with some other records, and reports whether no machine had done so before.
func (s *Server) markFirst(ctx context.Context, key string, expires sample.Time, also ...model.Record) (bool, error) {
	mark := model.Record{Key: key, Value: records.Marshal(session{Stamp: []byte(rand.Text()), Expires: expires}), New: true}
	if err := s.Backend.Write(ctx, append([]model.Record{mark}, also...)...); err != nil {
		return false, err
	}
	stored, err := s.Backend.Scan(mark.Key, mark.Key+"~", 1)
	return len(stored) == 1 && bytes.Equal(stored[0].Value, mark.Value), err
}

func (s *Server) FollowLink(c *serve.Call) error {
	if err := s.Current(c.Context()); err != nil {
		return err
	}
	state, err := s.AccessState()
	if err != nil {
		return err
	}
	// Taking turns keeps two requests from both using a link that only this machine has.
	leave, err := s.Hashing.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	code := c.PathValue("code")
	found, err := s.sessions(linkKey(code))
	if err != nil {
		return err
	}
	link, isFirst := found[linkKey(code)], false
	account, err := s.sessionAccount(state, linkKey, code)
	if err == nil {
		if isFirst, err = s.useLink(c.Context(), code, link); err != nil {
			return err
		}
	}
	if isFirst {
		if err := s.startSession(c, account, "signed in by a link"); err != nil {
			return err
		}
	} else if _, err := s.authenticate(c.Request); err != nil {
		http.Error(c.W, "This sign-in link has been used or has expired. \"windsnap open\" makes a new one.", http.StatusUnauthorized)
		return nil
	}
	http.Redirect(c.W, c.Request, cmp.Or(link.Next, "/"), http.StatusSeeOther)
	return nil
}
