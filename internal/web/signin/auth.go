package signin

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Require lets through only callers with a role.
func (s *Server) Require(role api.Role, next http.Handler) http.Handler {
	if role == Public {
		return next
	}
	next = s.WhileAdmitted(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		account, err := s.admitAs(role, r)
		if err != nil {
			s.Fail(w, r, err)
			return
		}
		if problem := s.Problem(); problem != "" {
			w.Header().Set(api.ProblemHeader, problem)
		}
		ctx := model.WithAdmission(r.Context(), model.Admission{Session: s.sessionOf(r), Check: func() error {
			now, err := s.admitAs(role, r)
			if err == nil && !slices.Equal(now.Farms, account.Farms) {
				return serve.Forbidden("the farms of %s have just changed: try again", account.Name)
			}
			return err
		}})
		who := api.Caller{Name: account.Name, Role: account.Role, Farms: account.Farms}
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, serve.CallerKey{}, who)))
	})
}

// admitAs returns the account that a request may be served as.
func (s *Server) admitAs(role api.Role, r *http.Request) (*access.Account, error) {
	if err := s.Current(r.Context()); err != nil {
		return nil, err
	}
	account, err := s.authenticate(r)
	if err == nil && !access.Allows(account.Role, role) {
		return nil, serve.Forbidden("that needs the role %s, and %s has the role %s", role, account.Name, account.Role)
	}
	return account, err
}

// sessionOf returns the key of the session that a request goes by, or "".
func (s *Server) sessionOf(r *http.Request) string {
	if cookie, err := r.Cookie(s.cookieName()); err == nil && r.Header.Get("Authorization") == "" {
		return sessionKey(cookie.Value)
	}
	return ""
}

func mustSignIn(message string) error {
	return serve.Refusal(http.StatusUnauthorized, api.CodeSignIn, "%s", message)
}

// authenticate returns the account of a request's token or, if it has none, its session.
func (s *Server) authenticate(r *http.Request) (*access.Account, error) {
	_, unconfigured := s.Config()
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	header := r.Header.Get("Authorization")
	if header == "" {
		cookie, err := r.Cookie(s.cookieName())
		if err != nil {
			return nil, mustSignIn("sign in, or send a token")
		}
		return s.sessionAccount(state, sessionKey, cookie.Value)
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
		if unconfigured != nil {
			return nil, unconfigured
		}
		return nil, mustSignIn("that token is not known here: it is mistyped or revoked, or too new to have reached this machine")
	case account.Expired(sample.Now()):
		return nil, mustSignIn("that token has expired")
	}
	return s.ifValidHere(account)
}

// ifValidHere refuses an account of other farms at a farm, and one from a backup at headquarters. A farm is sent none that it knew to have ended.
func (s *Server) ifValidHere(account *access.Account) (*access.Account, error) {
	if s.Farm != 0 && len(account.Farms) > 0 && !slices.Contains(account.Farms, s.Farm) {
		return nil, mustSignIn("that account is limited to other farms")
	}
	if account.Unconfirmed && s.HQ != nil {
		return nil, mustSignIn(`headquarters was restored from a backup, and this account works again once an admin has run "windsnap users confirm" there`)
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

// AccessState returns the state in force, which the caller must not change.
func (s *Server) AccessState() (*access.State, error) {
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

// Public is the Role of a route that needs no signing in.
const Public api.Role = "public"
