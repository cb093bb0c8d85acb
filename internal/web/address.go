package web

import (
	"net/url"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/web/serve"
)

// parseAddress reads a webhook's address. No refusal repeats any of it, since it may hold a secret.
func parseAddress(text string) (*url.URL, error) {
	scheme, rest, _ := strings.Cut(text, "://")
	if scheme = strings.ToLower(scheme); scheme == "smtp" || scheme == "smtps" {
		return parseServer("mail server", scheme, rest)
	} else if scheme == "mqtt" || scheme == "mqtts" {
		return parseServer("broker", scheme, rest)
	}
	u, err := url.Parse(text)
	switch isWeb := slices.Contains([]string{"https", "http"}, scheme); {
	case isWeb && (err != nil && strings.Contains(rest, "@") || err == nil && hasCutPassword(u)):
		return nil, serve.BadRequest("in a web address's user and password, write each mark with a percent sign, such as %%2F for /, %%23 for # and %%3F for ?")
	case !isWeb || err != nil || u.Hostname() == "":
		return nil, serve.BadRequest("a webhook's address starts with https:// or http:// and a host, or for mail with smtp:// or smtps://, or for a broker with mqtt:// or mqtts://")
	}
	return u, nil
}

// hasCutPassword reports whether a # or ? in a password has made its start pass for the host and port.
func hasCutPassword(u *url.URL) bool {
	return u.Path == "" && strings.Contains(u.RawQuery+u.Fragment, "@")
}

// parseServer takes a user and a password as they are typed. Nothing follows the port, so the last @ ends them.
func parseServer(what, scheme, rest string) (*url.URL, error) {
	at := strings.LastIndexByte(rest, '@')
	u, err := url.Parse(scheme + "://" + strings.TrimSuffix(rest[at+1:], "/"))
	if err != nil || u.Hostname() == "" || u.Path+u.RawQuery+u.Fragment != "" {
		return nil, serve.BadRequest("write a %s's address as %s://USER:PASSWORD@HOST:PORT, with nothing after it. The user, password and port are optional", what, scheme)
	}
	if at < 0 {
		return u, nil
	}
	typedUser, typedPassword, hasPassword := strings.Cut(rest[:at], ":")
	user, userErr := url.PathUnescape(typedUser)
	password, passwordErr := url.PathUnescape(typedPassword)
	if userErr != nil || passwordErr != nil {
		return nil, serve.BadRequest("in a %s's user and password, write %%25 for a percent sign", what)
	}
	if u.User = url.User(user); hasPassword {
		u.User = url.UserPassword(user, password)
	}
	return u, nil
}
