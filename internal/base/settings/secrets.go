package settings

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Only receivers have secrets. All of one counts as that but for these keys, so that a new key is hidden until it is listed.
var openKeys = []string{"name", "format", "severity", "from", "to", "topic"}

const hiddenMark = "(hidden"

// mapSecrets returns a copy of a TOML value, in which change has replaced each secret. It visits them in a fixed order.
func mapSecrets(value any, path []string, change func(key, secret string) string) any {
	switch value := value.(type) {
	case table:
		out := table{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			out[key] = mapSecrets(value[key], append(slices.Clip(path), strings.ToLower(key)), change)
		}
		return out
	case []any:
		out := make([]any, len(value))
		for i := range value {
			out[i] = mapSecrets(value[i], path, change)
		}
		return out
	case string:
		if len(path) > 2 && path[0] == edgesKey {
			path = path[2:]
		}
		if len(path) > 1 && path[0] == "receivers" && !slices.Contains(openKeys, path[1]) && value != "" {
			return change(path[1], value)
		}
	}
	return value
}

// standIn keeps what a list of webhooks shows of an address. What passes for the host may be part of a password, if an @ follows.
func standIn(key, secret, mark string) string {
	u, err := url.Parse(secret)
	if key != "url" || err != nil || u.Host == "" || strings.Contains(u.Path+u.RawQuery+u.Fragment, "@") {
		return mark
	}
	return u.Scheme + "://" + u.Host + "/" + mark
}

// Secrets has what stand-ins stand for.
type Secrets map[string]secret

type secret struct {
	key, value string
	origin     string // Of a header's receiver.
}

// Origin gives an address's scheme and host, which are all that a header's value or a key may be sent to.
func Origin(address string) string {
	u, err := url.Parse(strings.TrimSpace(address))
	if err != nil {
		return address
	}
	return strings.ToLower(u.Scheme + "://" + u.Host)
}

// eachHeader visits the headers of settings with stand-ins, and gives each the origin that the same settings have without.
func eachHeader(shown, whole Farm, visit func(name, value, origin string)) {
	for _, edge := range append([]string{""}, whole.Edges()...) {
		receivers := whole.Receivers(edge)
		for i, r := range shown.Receivers(edge) {
			for _, name := range slices.Sorted(maps.Keys(r.Headers)) {
				visit(name, r.Headers[name], Origin(receivers[i].URL))
			}
		}
	}
}

// Hide returns the text with a stand-in for each secret, which names a version. It adds what those stand for to secrets, unless that is nil.
func (f Farm) Hide(version int, secrets Secrets) string {
	count := 0
	shown := Farm{mapSecrets(f.tree, nil, func(key, value string) string {
		count++
		shown := standIn(key, value, fmt.Sprintf("%s %d.%d)", hiddenMark, version, count))
		if secrets != nil {
			secrets[shown] = secret{key: key, value: value}
		}
		return shown
	}).(table)}
	if secrets != nil {
		eachHeader(shown, f, func(_, value, origin string) {
			if s, isHidden := secrets[value]; isHidden {
				secrets[value] = secret{s.key, s.value, origin}
			}
		})
	}
	return shown.Text()
}

// Reveal undoes Hide. It refuses a stand-in under another key, or for another host, since an edit would then be a way to read a secret.
func (f Farm) Reveal(secrets Secrets) (_ Farm, err error) {
	whole := Farm{mapSecrets(f.tree, nil, func(key, shown string) string {
		if s := secrets[shown]; s.key == key {
			return s.value
		}
		if strings.Contains(shown, hiddenMark) {
			err = fmt.Errorf("a receiver's %s is %q, which stands for no such secret of this farm: leave that as it was shown, or write all of the new value", key, shown)
		}
		return shown
	}).(table)}
	eachHeader(f, whole, func(name, value, origin string) {
		if s, isHidden := secrets[value]; isHidden && s.origin != origin && err == nil {
			err = fmt.Errorf("a header's value goes only to the host that it was given for: write that of %.60s again, or remove it", name)
		}
	})
	return whole, err
}

// Shown returns an edge's settings as a file, with no secret. It also lists those that it has left out.
func (e *Edge) Shown() (text string, secrets []string) {
	var tree table
	must.Do(toml.Unmarshal(must.Get(toml.Marshal(e)), &tree))
	text = Farm{mapSecrets(tree, nil, func(key, secret string) string {
		secrets = append(secrets, secret)
		return standIn(key, secret, hiddenMark+")")
	}).(table)}.Text()
	return text, secrets
}
