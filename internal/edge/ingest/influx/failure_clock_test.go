package influx

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// roam writes each line on its own. The reports go to an edge that has had no heartbeat for some seconds, as Telegraf's random choice may have it.
func (g *telegraf) roam(seconds []string) {
	usual, other := g.edges[0], g.edges[1]
	for second, lines := range seconds {
		for line := range strings.Lines(lines) {
			to := usual
			if !strings.Contains(line, "heartbeat") || second%10 == 0 {
				to = other
			}
			g.edges = []*field.Inputs{to, to}
			g.write(line)
		}
		time.Sleep(time.Second)
	}
}

func TestAChangeOfQualityGoesByItsServersWrongClockAtAnyEdge(t *testing.T) {
	for want, reports := range map[string][]report{
		"15=120 21=120! 27=120":         {{15, 120, good, 15}, {21, 120, failed, 15}, {27, 120, good, 15}},
		"11=120 17=120! 21=120":         {{11, 120, good, 11}, {17, 120, failed, 11}, {21, 120, good, 11}},
		"15=120 35=120! 45=120 51=60":   {{15, 120, good, 15}, {35, 120, failed, 15}, {45, 120, good, 15}, {51, 60, good, 51}},
		"15=120 47=120!":                {{15, 120, good, 15}, {35, 120, good, 15}, {47, 120, failed, 15}},
		"11=120 41=120! 46=120 52=120!": {{11, 120, good, 11}, {31, 120, good, 11}, {41, 120, failed, 11}, {46, 120, good, 11}, {52, 120, failed, 11}},
	} {
		for _, behind := range []sample.Time{25 * sample.Second, -20 * sample.Second} {
			withTelegraf(t, func(g *telegraf) {
				g.roam(g.listen(behind, reports...))
				if got, _, _ := strings.Cut(g.farm.Changes(still, g.start-max(behind, 0), sample.Minute), " source_quiet"); got != want {
					g.Errorf("%v s behind: got %q, want %q", behind.Seconds(), got, want)
				}
			})
		}
	}
}
