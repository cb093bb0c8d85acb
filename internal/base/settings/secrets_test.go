package settings

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAHiddenSecretGoesToNoOtherHost(t *testing.T) {
	secrets := Secrets{}
	must.Get(ParseFarm(`receivers = [{url = "https://a.example/in", headers = {X-Key = "k3y"}, secret = "s1gn"}, {url = "smtp://duty:pa55@mail.example"}]`)).Hide(1, secrets)
	const header, signing, address, mail = "(hidden 1.1)", "(hidden 1.2)", "https://a.example/(hidden 1.3)", "smtp://mail.example/(hidden 1.4)"
	names := strings.NewReplacer("HEADER", header, "SIGNING", signing, "ADDRESS", address, "MAIL", mail)
	for receiver, why := range map[string]string{
		`url = "ADDRESS", headers = {X-Key = "HEADER"}`:                "",
		`url = "https://A.example/v2", headers = {X-Other = "HEADER"}`: "",
		`url = "https://b.example/", secret = "SIGNING"`:               "", // It is never sent.
		`url = "https://b.example/", headers = {X-Key = "HEADER"}`:     "write that of X-Key again",
		`URL = "https://b.example/", Headers = {X-Key = "HEADER"}`:     "write that of X-Key again",
		`url = "http://a.example/", headers = {X-Key = "HEADER"}`:      "write that of X-Key again",
		`url = "ADDRESS", headers = {X-Key = "MAIL"}`:                  "no such secret",
		`url = "ADDRESS", headers = {X-Key = "SIGNING"}`:               "no such secret",
		`url = "https://b.example/", secret = "HEADER"`:                "no such secret",
	} {
		for _, table := range []string{"", "[edges.e1]\n"} {
			whole, err := must.Get(ParseFarm(table + "receivers = [{" + names.Replace(receiver) + "}]")).Reveal(secrets)
			if (err == nil) != (why == "") || err != nil && !strings.Contains(err.Error(), why) || err == nil && strings.Contains(whole.Text(), hiddenMark) {
				t.Errorf("%s%s: %v", table, receiver, err)
			}
		}
	}
}
