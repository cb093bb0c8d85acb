// Package company asks an OpenID Connect provider who somebody is, and later whether that still holds.
package company

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
}

// Client talks to one provider.
type Client struct {
	settings *access.Provider
	provider *oidc.Provider
	oauth    oauth2.Config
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
	for _, scope := range []string{"profile", "email", settings.GroupsClaim, oidc.ScopeOfflineAccess} {
		if slices.Contains(offers.Scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	return &Client{settings, provider, oauth2.Config{
		ClientID: settings.ClientID, ClientSecret: settings.ClientSecret, Endpoint: provider.Endpoint(), RedirectURL: redirect, Scopes: scopes,
	}}, nil
}

// NewAttempt returns a secret for one browser to keep while it is at the provider.
func NewAttempt() string { return oauth2.GenerateVerifier() }

// StateOf returns what the provider must send back with the browser of an attempt.
func StateOf(attempt string) string { return fmt.Sprintf("%x", access.Digest("state "+attempt)) }

// Address returns where a browser signs in.
func (c *Client) Address(attempt string) string {
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(attempt), oidc.Nonce(StateOf(attempt))}
	if slices.Contains(c.oauth.Scopes, oidc.ScopeOfflineAccess) { // As section 11 of OpenID Connect Core wants.
		options = append(options, oauth2.SetAuthURLParam("prompt", "consent"))
	}
	return c.oauth.AuthCodeURL(StateOf(attempt), options...)
}

// Redeem returns the person whom a browser's code is for.
func (c *Client) Redeem(ctx context.Context, attempt, code string) (Person, error) {
	token, err := c.oauth.Exchange(ctx, code, oauth2.VerifierOption(attempt))
	if err != nil {
		return Person{}, err
	}
	claims, err := c.verified(ctx, token)
	if err != nil {
		return Person{}, err
	}
	subject, _ := claims["sub"].(string)
	if claims["nonce"] != StateOf(attempt) || subject == "" {
		return Person{}, errors.New("its ID token is not for this sign-in")
	}
	return c.describe(ctx, token, subject, claims)
}

// Refresh asks about a person again. Even with an error, it returns the refresh token to use next.
func (c *Client) Refresh(ctx context.Context, was Person) (Person, error) {
	token, err := c.oauth.TokenSource(ctx, &oauth2.Token{RefreshToken: was.RefreshToken}).Token()
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode == "invalid_grant" {
		return was, ErrEnded
	} else if err != nil {
		return was, err
	}
	was.RefreshToken = token.RefreshToken
	claims, err := c.verified(ctx, token)
	if err != nil {
		return was, err
	}
	is, err := c.describe(ctx, token, was.Subject, claims)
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

func (c *Client) describe(ctx context.Context, token *oauth2.Token, subject string, claims map[string]any) (Person, error) {
	if claims[c.settings.GroupsClaim] == nil && c.provider.UserInfoEndpoint() != "" {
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
	if text("sub") != subject {
		return Person{}, errors.New("it speaks of somebody else")
	}
	p := Person{Subject: subject, Name: cmp.Or(text("preferred_username"), text("email"), subject), RefreshToken: token.RefreshToken}
	list, _ := claims[c.settings.GroupsClaim].([]any)
	for _, grant := range c.settings.Grants {
		if grant.Group == text(c.settings.GroupsClaim) || slices.Contains(list, any(grant.Group)) {
			p.Groups = append(p.Groups, grant.Group)
		}
	}
	return p, nil
}
