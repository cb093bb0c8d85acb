package web

import (
	"bytes"
	"context"
	"net/http"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
)

type callerKey struct{}

// CallerOf returns who made a request. It is zero on a Public route.
func CallerOf(r *http.Request) api.Caller {
	who, _ := r.Context().Value(callerKey{}).(api.Caller)
	return who
}

// require lets through only callers with a role.
func (s *Server) require(role api.Role, next http.Handler) http.Handler {
	if role == Public {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		account, err := s.admit(r)
		switch {
		case err != nil:
			w.Header().Set("WWW-Authenticate", `Bearer realm="windsnap"`)
			s.fail(w, r, err)
		case !access.Allows(account.Role, role):
			s.fail(w, r, forbidden("that needs the role %s, and %s has the role %s", role, account.Name, account.Role))
		default:
			if problem := s.problem(); problem != "" {
				w.Header().Set(api.ProblemHeader, problem)
			}
			who := api.Caller{Name: account.Name, Role: account.Role}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
		}
	})
}

// problem says why this machine's answers may be incomplete, or is "".
func (s *Server) problem() string {
	if err := s.Backend.Ready(); err != nil {
		return err.Error()
	}
	return ""
}

// current refuses at a headquarters machine that may be behind. Its alerts may be out of date,
// and so may its list of who is allowed in. An edge goes on, since the farm depends on it.
func (s *Server) current(ctx context.Context) error {
	if s.hq == nil {
		return nil
	}
	if err := s.hq.Current(ctx); err != nil {
		return unavailable("%s; try another machine", err)
	}
	return nil
}

// admit returns the account that a request may be served as.
func (s *Server) admit(r *http.Request) (*access.Account, error) {
	if err := s.current(r.Context()); err != nil {
		return nil, err
	}
	return s.authenticate(r)
}

func mustSignIn(message string) error {
	return refusal(http.StatusUnauthorized, api.CodeSignIn, "%s", message)
}

// authenticate returns the account of a request's token or, if it has none, its session.
func (s *Server) authenticate(r *http.Request) (*access.Account, error) {
	state, err := s.accessState()
	if err != nil {
		return nil, err
	}
	header := r.Header.Get("Authorization")
	if header == "" {
		cookie, err := r.Cookie(s.cookieName())
		if err != nil {
			return nil, mustSignIn("sign in, or send a token")
		}
		return s.sessionAccount(state, sessionKey(cookie.Value))
	}
	scheme, token, _ := strings.Cut(header, " ")
	if token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") {
		return nil, mustSignIn(`send a token as "Authorization: Bearer TOKEN"`)
	}
	account := state.FindToken(token)
	if account == nil {
		if account, err = state.Setup(s.FS, s.Node.Data); err != nil {
			return nil, err
		}
	}
	switch {
	case account == nil || !bytes.Equal(account.Token, access.Digest(token)):
		return nil, mustSignIn("that token is not known here: it is mistyped or revoked, or too new to have reached this machine")
	case account.Expired(sample.Now()):
		return nil, mustSignIn("that token has expired")
	}
	return account, nil
}

// findAccount returns a person's or token's account, the set-up token's included, or nil.
func (s *Server) findAccount(state *access.State, name string) (*access.Account, error) {
	if name == access.SetupName {
		return state.Setup(s.FS, s.Node.Data)
	}
	return state.Find(name), nil
}

type decodedAccess struct {
	from  []byte
	state *access.State
}

// accessState returns the state in force, which the caller must not change.
func (s *Server) accessState() (*access.State, error) {
	var encoded []byte
	if config := s.Backend.Config(); config != nil {
		encoded = config.Access
	}
	if last := s.accounts.Load(); last != nil && bytes.Equal(last.from, encoded) {
		return last.state, nil
	}
	state, err := access.Decode(encoded)
	if err != nil {
		return nil, err
	}
	s.accounts.Store(&decodedAccess{encoded, state})
	return state, nil
}
