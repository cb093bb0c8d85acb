package company

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/windsnap/windsnap/internal/web/access"
)

// Attempt is a secret for one browser to keep while it is at the provider. It begins with how a refresh token is asked for.
//
// Section 11 of OpenID Connect Core lets a provider give one on an earlier consent, or only with prompt=consent.
// Others refuse that prompt, or the scope, to some people, and discovery tells of neither. So the mildest way comes first.
type Attempt string

const offline, consenting, online = "offline-", "consent-", "online-"

// NewAttempt returns a sign-in's first.
func NewAttempt() Attempt { return attemptBy(offline) }

func attemptBy(way string) Attempt { return Attempt(way + oauth2.GenerateVerifier()) }

func (a Attempt) is(way string) bool { return strings.HasPrefix(string(a), way) }

// State returns what the provider must send back with the browser.
func (a Attempt) State() string { return fmt.Sprintf("%x", access.Digest("state "+string(a))) }

func (c *Client) asksOffline(a Attempt) bool { return c.offersOffline && !a.is(online) }

// Address returns where a browser signs in.
func (c *Client) Address(a Attempt) string {
	oauth, options := c.oauth, []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(string(a)), oidc.Nonce(a.State())}
	if c.asksOffline(a) {
		oauth.Scopes = append(slices.Clone(oauth.Scopes), oidc.ScopeOfflineAccess)
	}
	if a.is(consenting) {
		options = append(options, oauth2.SetAuthURLParam("prompt", "consent"))
	}
	return oauth.AuthCodeURL(a.State(), options...)
}

// Refusal is what a provider sends back with a browser, in place of a code.
type Refusal struct{ Code, Words string }

func (r Refusal) Error() string { return fmt.Sprintf("the provider says %q", r.Words) }

// Next returns the attempt that may do better than one that has ended so, or "".
func (c *Client) Next(last Attempt, person Person, err error) Attempt {
	refusal, isRefused := errors.AsType[Refusal](err)
	_, codeIsRefused := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !c.asksOffline(last):
	case codeIsRefused, isRefused && (refusal.Code == "invalid_scope" || last.is(consenting)):
		return attemptBy(online)
	case last.is(offline) && (err == nil && person.RefreshToken == "" && person.Groups != nil || refusal.Code == "consent_required" || refusal.Code == "invalid_request"):
		return attemptBy(consenting)
	}
	return ""
}
