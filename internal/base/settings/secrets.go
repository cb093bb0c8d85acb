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

// Hide returns the text with a stand-in for each secret, which names a version. It adds what those stand for to secrets, unless that is nil.
func (f Farm) Hide(version int, secrets map[string]string) string {
	count := 0
	return Farm{mapSecrets(f.tree, nil, func(key, secret string) string {
		count++
		shown := standIn(key, secret, fmt.Sprintf("%s %d.%d)", hiddenMark, version, count))
		if secrets != nil {
			secrets[shown] = secret
		}
		return shown
	}).(table)}.Text()
}

// Reveal undoes Hide.
func (f Farm) Reveal(secrets map[string]string) (_ Farm, err error) {
	return Farm{mapSecrets(f.tree, nil, func(key, shown string) string {
		secret, isKnown := secrets[shown]
		if !isKnown && strings.Contains(shown, hiddenMark) {
			err = fmt.Errorf("a receiver's %s is %q, which stands for no secret of this farm: leave that as it was shown, or write all of the new value", key, shown)
		}
		if !isKnown {
			return shown
		}
		return secret
	}).(table)}, err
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
