// Package company asks an OpenID Connect provider who somebody is, and later whether that still holds.
package company

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/windsnap/windsnap/internal/web/access"
)

// ErrEnded says that the provider no longer vouches for somebody.
var ErrEnded = errors.New("the provider has ended the sign-in")

// Person is what the provider says of somebody.
type Person struct {
	Subject, Name string
	Groups        []string // Only those that have a grant.
	RefreshToken  string
	Style         oauth2.AuthStyle // How the provider took the client's secret.
	// NeedsIDToken says that the groups came in one, so that an answer with none is no word on them.
	NeedsIDToken bool
}

// Client talks to one provider.
type Client struct {
	settings *access.Provider
	provider *oidc.Provider
	oauth    oauth2.Config

	offersOffline bool
}

// Discover reads the provider's description of itself.
func Discover(ctx context.Context, settings *access.Provider, redirect string) (*Client, error) {
	provider, err := oidc.NewProvider(ctx, settings.Issuer)
	if err != nil {
		return nil, err
	}
	var offers struct {
		Scopes []string `json:"scopes_supported"`
	}
	if err := provider.Claims(&offers); err != nil {
		return nil, err
	}
	scopes := []string{oidc.ScopeOpenID}
	for _, scope := range []string{"profile", "email", settings.GroupsClaim} {
		if slices.Contains(offers.Scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	return &Client{settings, provider, oauth2.Config{
		ClientID: settings.ClientID, ClientSecret: settings.ClientSecret, Endpoint: provider.Endpoint(), RedirectURL: redirect, Scopes: scopes,
	}, slices.Contains(offers.Scopes, oidc.ScopeOfflineAccess)}, nil
}

func refusedAs(err error, code string) bool {
	refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
	return ok && refusal.ErrorCode == code
}

func (c *Client) styled(style oauth2.AuthStyle) *oauth2.Config {
	oauth := c.oauth
	oauth.Endpoint.AuthStyle = style
	return &oauth
}

// exchange also finds how the provider takes this client's secret, which discovery doesn't say. The library would do
// so at every request, and would then hide the refusal of a person behind that of the way that it tries second.
func (c *Client) exchange(ctx context.Context, attempt Attempt, code string) (*oauth2.Token, oauth2.AuthStyle, error) {
	verifier := oauth2.VerifierOption(string(attempt))
	token, err := c.styled(oauth2.AuthStyleInHeader).Exchange(ctx, code, verifier)
	if err == nil || refusedAs(err, "invalid_grant") {
		return token, oauth2.AuthStyleInHeader, err
	}
	token, second := c.styled(oauth2.AuthStyleInParams).Exchange(ctx, code, verifier)
	if second == nil || refusedAs(err, "invalid_client") {
		err = second
	}
	return token, oauth2.AuthStyleInParams, err
}

// Redeem returns the person whom a browser has come back for, with some query.
func (c *Client) Redeem(ctx context.Context, attempt Attempt, query url.Values) (Person, error) {
	if query.Has("error") {
		return Person{}, Refusal{query.Get("error"), cmp.Or(query.Get("error_description"), query.Get("error"))}
	}
	person, err := c.redeem(ctx, attempt, query.Get("code"))
	if err != nil {
		err = fmt.Errorf("the provider's answer can't be used: %w", err)
	}
	return person, err
}

func (c *Client) redeem(ctx context.Context, attempt Attempt, code string) (Person, error) {
	token, style, err := c.exchange(ctx, attempt, code)
	if err != nil {
		return Person{}, err
	}
	claims, err := c.verified(ctx, token)
	if err != nil {
		return Person{}, err
	}
	subject, _ := claims["sub"].(string)
	if claims["nonce"] != attempt.State() || subject == "" {
		return Person{}, errors.New("its ID token is not for this sign-in")
	}
	return c.describe(ctx, token, Person{Subject: subject, Style: style}, claims)
}

// Refresh asks about a person again. Even with an error, it returns the refresh token to use next.
func (c *Client) Refresh(ctx context.Context, was Person) (Person, error) {
	token, err := c.styled(was.Style).TokenSource(ctx, &oauth2.Token{RefreshToken: was.RefreshToken}).Token()
	if refusedAs(err, "invalid_grant") {
		return was, ErrEnded
	} else if err != nil {
		return was, err
	}
	was.RefreshToken = token.RefreshToken
	claims, err := c.verified(ctx, token)
	if err != nil {
		return was, err
	}
	is, err := c.describe(ctx, token, was, claims)
	if err != nil {
		return was, err
	}
	return is, nil
}

// verified returns the claims of an ID token. A refresh need not bring one.
func (c *Client) verified(ctx context.Context, token *oauth2.Token) (map[string]any, error) {
	claims := map[string]any{}
	raw, _ := token.Extra("id_token").(string)
	if raw == "" {
		return claims, nil
	}
	id, err := c.provider.VerifierContext(ctx, &oidc.Config{ClientID: c.settings.ClientID}).Verify(ctx, raw)
	if err != nil {
		return nil, err
	}
	return claims, id.Claims(&claims)
}

func (c *Client) describe(ctx context.Context, token *oauth2.Token, was Person, claims map[string]any) (Person, error) {
	hasIDToken, hasGroups := len(claims) > 0, claims[c.settings.GroupsClaim] != nil
	if !hasGroups && c.provider.UserInfoEndpoint() != "" {
		info, err := c.provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err != nil {
			return Person{}, err
		}
		var more map[string]any
		if err := info.Claims(&more); err != nil {
			return Person{}, err
		}
		maps.Copy(claims, more)
	}
	text := func(claim string) string { s, _ := claims[claim].(string); return s }
	if text("sub") != was.Subject {
		return Person{}, errors.New("it speaks of somebody else")
	}
	if elsewhere, _ := claims["_claim_names"].(map[string]any); claims[c.settings.GroupsClaim] == nil && elsewhere[c.settings.GroupsClaim] != nil {
		return Person{}, errors.New("it has left out your groups, as it may if you have very many. Its admin can have it send only those that are assigned to windsnap")
	}
	if was.NeedsIDToken && !hasIDToken && claims[c.settings.GroupsClaim] == nil {
		return Person{}, errors.New("its answer has no ID token, and so says nothing of the person's groups")
	}
	p := Person{Subject: was.Subject, Name: cmp.Or(text("preferred_username"), text("email"), was.Subject), RefreshToken: token.RefreshToken, Style: was.Style}
	p.NeedsIDToken = hasGroups
	list, _ := claims[c.settings.GroupsClaim].([]any)
	for _, grant := range c.settings.Grants {
		if grant.Group == text(c.settings.GroupsClaim) || slices.Contains(list, any(grant.Group)) {
			p.Groups = append(p.Groups, grant.Group)
		}
	}
	return p, nil
}
