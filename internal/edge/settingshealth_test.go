package edge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/settings"
)

func TestEdgesThatDifferAreNamed(t *testing.T) {
	usual := settings.Edge{HQ: []string{"a:1", "b:1"}, MQTT: ":1", LinkMbps: 2}
	receiver := func(secret string) settings.Edge {
		return settings.Edge{Receivers: []settings.Receiver{{URL: "https://x", Secret: secret}}}
	}
	for _, c := range []struct {
		edges []settings.Edge
		want  string // Of the last, and nothing of the others.
	}{
		{[]settings.Edge{usual, {HQ: []string{"b:1", "a:1"}, MQTT: ":2", LinkMbps: 2, HoldMB: new(int64(1))}}, ""},
		{[]settings.Edge{usual, usual, {HQ: usual.HQ}}, "link_mbps is not set here, and 2 on e0; mqtt is not set here, and set on e0."},
		{[]settings.Edge{usual, {HQ: usual.HQ, LinkMbps: 2}}, "mqtt is not set here"},
		{[]settings.Edge{{}, {}, {Influx: ":1"}}, "influx is set here, and not set on e0"},
		{[]settings.Edge{receiver("a"), receiver("b")}, "receivers is not as on e0"},
		{[]settings.Edge{{Links: []settings.Link{{Name: "a", From: "::1"}}}, {Links: []settings.Link{{Name: "a", From: "::2"}}}}, ""},
	} {
		answers := map[string]inspection{}
		for i := range c.edges {
			answers[fmt.Sprint("e", i)] = inspection{Alike: alike(&c.edges[i])}
		}
		noteDifferences(answers)
		for i := range c.edges {
			got := strings.Join(answers[fmt.Sprint("e", i)].Health.Problems, " ")
			if isOdd := i == len(c.edges)-1 && c.want != ""; isOdd && !strings.Contains(got, c.want) || !isOdd && got != "" {
				t.Errorf("edge %d of %+v has the problem %q", i, c.edges, got)
			}
		}
	}
}
