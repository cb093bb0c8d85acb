package mqtt

import (
	"bytes"
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/buger/jsonparser"
)

// On any object that the standard library reads, the scanner finds the same members and the same end.
func FuzzScanner(f *testing.F) {
	for _, seed := range []string{
		`{}`, " {\n\"a\" :\t-1.5e+3 ,\r\"b\":2}", `{"p\u006fwer":null,"q\"":true,"\\":0}`, `{"a":{"b":"}"},"c":[1,{"d":"]"}],"e":"x\""}`,
		`{"a":1`, `{"a" 1}`, `{"a":1 "b":2}`, `{a:1}`, `{"a`, `{"a":}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in, got := scanner(data), map[string]string{}
		if in.peek() != '{' {
			return
		}
		err := in.each('}', func() error {
			key, err := in.key()
			if err != nil {
				return err
			}
			v, err := in.value()
			if got[string(key)] = string(v.text); v.kind == jsonparser.String {
				got[string(key)] = `"` + string(v.text) + `"`
			}
			return err
		})
		var want map[string]json.RawMessage
		if json.Unmarshal(data, &want) != nil {
			if !bytes.Contains(data, []byte("}")) && err == nil {
				t.Errorf("%q has no end, and was read", data)
			}
			return
		}
		if !utf8.Valid(data) || strings.Contains(strings.ToLower(string(data)), `\ud`) {
			return // The standard library replaces what is no character.
		}
		same := func(a string, b json.RawMessage) bool { return a == string(b) }
		if err != nil || in.peek() != 0 || !maps.EqualFunc(got, want, same) {
			t.Errorf("%q read as %q, leaving %q: %v", data, got, in, err)
		}
	})
}
