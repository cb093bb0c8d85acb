package lang

import (
	"regexp"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

// TestDocs runs every fenced example. The fence names the outcome, or the sheet of a
// catalogue for the rules below it, and a quotation must be in the last rule's message.
func TestDocs(t *testing.T) {
	parts := regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$|^> ([^\n]*)")
	for _, page := range []string{"language", "tutorial", "catalogue"} {
		cat, sensors, rules := fleet, "", 0
		if page == "tutorial" {
			cat = catalog.Reference(1, 6) // What "windsnap up" starts.
		}
		var last Result
		for _, m := range parts.FindAllStringSubmatch(readFile(t, "../../../docs/"+page+".md"), -1) {
			switch fence, body, quotation := m[1], m[2], m[3]; {
			case quotation != "":
				if !strings.Contains(last.Message, quotation) {
					t.Errorf("%s quotes %q, but the message is %q", page, quotation, last.Message)
				}
			case fence == "sensors":
				sensors = body
			case fence == "layout":
				var err error
				if cat, err = catalog.Import(nil, strings.NewReader(sensors), strings.NewReader(body)); err != nil {
					t.Fatalf("%s: %v", page, err)
				}
			default:
				for _, rule := range Split(body) {
					rules++
					if last = checked(t, rule.Text, cat); last.Outcome != map[string]Outcome{"rule": OK, "ask": Ask, "stop": Stop}[fence] {
						t.Errorf("%s: %s is %s, not %q: %s", page, rule.Text, last.Outcome, fence, last.Message)
					}
				}
			}
		}
		if rules == 0 {
			t.Errorf("%s has no examples", page)
		}
	}
}
