package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/company"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// CompanyPath sends a browser to the provider, which sends it back to ReturnPath.
	CompanyPath, ReturnPath = "/company", "/company/return"
	attemptCookie           = "windsnap_attempt"
	attemptSeconds          = 600
	providerPatience        = 4 * time.Second
)

var errNoProvider = errors.New("company sign-in is not set up here")

func (s *Server) redirect(c *serve.Call) string {
	scheme := "https://"
	if c.TLS == nil {
		scheme = "http://"
	}
	return cmp.Or(strings.TrimRight(s.Node.Site, "/"), scheme+c.Host) + ReturnPath
}

func setAttempt(c *serve.Call, value string, maxAge int) {
	http.SetCookie(c.W, &http.Cookie{
		Name: attemptCookie, Value: value, Path: CompanyPath, MaxAge: maxAge,
		HttpOnly: true, Secure: c.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
}

// Onward returns a handler that sends a browser where a step says, or tells its person why not.
func Onward(step func(*serve.Call) (string, error)) func(*serve.Call) error {
	return func(c *serve.Call) error {
		if address, err := step(c); err != nil {
			http.Error(c.W, fmt.Sprintf("You are not signed in: %.500s. Go back to try again, or to use a local account.", err), http.StatusUnauthorized)
		} else {
			http.Redirect(c.W, c.Request, address, http.StatusSeeOther)
		}
		return nil
	}
}

// ToProvider begins a company sign-in.
func (s *Server) ToProvider(c *serve.Call) (string, error) {
	next, err := pageAfter(c.URL.Query().Get("next"))
	provider := s.provider()
	if err != nil || provider == nil {
		return "", cmp.Or(err, errNoProvider)
	}
	ctx, cancel := context.WithTimeout(c.Context(), providerPatience)
	defer cancel()
	client, err := company.Discover(ctx, provider, s.redirect(c))
	if err != nil {
		s.Log.Warn("could not reach the company's provider", "err", err)
		return "", errors.New("the company's provider does not answer")
	}
	return begin(c, client, company.NewAttempt(), next), nil
}

func begin(c *serve.Call, client *company.Client, attempt company.Attempt, next string) (address string) {
	setAttempt(c, string(attempt)+"."+url.QueryEscape(next), attemptSeconds)
	return client.Address(attempt)
}

// FromProvider ends one, with a session.
func (s *Server) FromProvider(c *serve.Call) (string, error) {
	provider, query := s.provider(), c.URL.Query()
	if err := s.Current(c.Context()); err != nil || provider == nil {
		return "", cmp.Or(err, errNoProvider)
	}
	var kept, escaped string
	if cookie, err := c.Cookie(attemptCookie); err == nil {
		kept, escaped, _ = strings.Cut(cookie.Value, ".")
	}
	attempt := company.Attempt(kept)
	next, err := url.QueryUnescape(escaped)
	if attempt == "" || err != nil || query.Get("state") != attempt.State() {
		return "", errors.New("this sign-in began in another browser, at another address, or over 10 minutes ago")
	}
	ctx, cancel := context.WithTimeout(c.Context(), 4*providerPatience)
	defer cancel()
	client, err := company.Discover(ctx, provider, s.redirect(c))
	if err != nil {
		return "", errors.New("the company's provider does not answer")
	}
	person, err := client.Redeem(ctx, attempt, query)
	if again := client.Next(attempt, person, err); again != "" {
		return begin(c, client, again, next), nil
	}
	if setAttempt(c, "", -1); err != nil {
		return "", err
	}
	// No local name has brackets, so a name in the audit log still means one thing.
	name := fmt.Sprintf("%.100s (company)", strings.Join(strings.FieldsFunc(person.Name, func(r rune) bool { return !unicode.IsGraphic(r) }), " "))
	account := provider.Account(name, person.Groups)
	if account == nil {
		return "", fmt.Errorf("the provider's claim %q puts you in no group that has a role in windsnap", provider.GroupsClaim)
	}
	if _, err := s.ifValidHere(account); err != nil {
		return "", err
	}
	c.Who = api.Caller{Name: name, Role: account.Role}
	fresh := session{Name: name, Stamp: provider.Stamp(), Expires: sample.Now() + sessionLife, OfCompany: true}
	secret, err := s.keep(ctx, sessionKey, fresh, s.AuditRecords(c, "signed in as "+account.Role.Of(account.Farms))...)
	if err == nil {
		err = s.keepWord(ctx, secret, fresh, word{Person: person, At: sample.Now()})
	}
	if err != nil {
		return "", err
	}
	s.setCookie(c, secret, int(sessionLife.Seconds()))
	return pageAfter(next)
}
