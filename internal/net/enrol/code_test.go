package enrol

import (
	"crypto/x509"
	"strings"
	"testing"
)

func TestACodeSurvivesBeingCopiedByHand(t *testing.T) {
	code := NewCode(&x509.Certificate{Raw: []byte("authority")})
	text := code.Text()
	for _, typed := range []string{
		text, strings.ToLower(text), "\ufeff " + text + "\r\n", strings.ReplaceAll(text, "-", " – "),
		strings.NewReplacer("0", "O", "1", "l", "-", "").Replace(text),
	} {
		if got, err := ParseCode(typed); err != nil || got != code {
			t.Errorf("%q: got another code, or %v", typed, err)
		}
	}
	for i := range text {
		for _, wrong := range "07XU" {
			if typed := text[:i] + string(wrong) + text[i+1:]; typed != text {
				if _, err := ParseCode(typed); err == nil {
					t.Errorf("%s passed for %s", typed, text)
				}
			}
		}
	}
}

func FuzzParseCode(f *testing.F) {
	f.Add(Code{}.Text())
	f.Add(strings.Repeat("é", codeLength))
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := ParseCode(text); err == nil {
			if again, err := ParseCode(code.Text()); err != nil || again != code {
				t.Errorf("%q does not survive being written again: %v", text, err)
			}
		}
	})
}
