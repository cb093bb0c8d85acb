package influx

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const failed = "StatusBadNoCommunication (0x80310000)"

// report is a line of the node: when it is written, its value and status, and its source time. Both times are in seconds.
type report struct {
	at, value int
	status    string
	stamp     int
}

// listen returns each second's lines for a minute: a heartbeat, and then the reports.
func (g *telegraf) listen(behind sample.Time, reports ...report) (seconds []string) {
	for second := range 60 {
		lines := heartbeat(g.start - behind + sample.Time(second)*sample.Second)
		for _, r := range reports {
			if r.at == second {
				lines += node(still, r.value, r.status, g.start-behind+sample.Time(r.stamp)*sample.Second)
			}
		}
		seconds = append(seconds, lines)
	}
	return seconds
}

// live writes each line on its own, at its time.
func (g *telegraf) live(seconds []string) {
	for _, lines := range seconds {
		for line := range strings.Lines(lines) {
			g.write(line)
		}
		time.Sleep(time.Second)
	}
}

func (g *telegraf) backlog(seconds []string, size int, newestFirst bool) {
	writes := slices.Collect(slices.Chunk(seconds, size))
	if newestFirst {
		slices.Reverse(writes)
	}
	for _, lines := range writes {
		g.write(strings.Join(lines, ""))
		time.Sleep(time.Millisecond)
	}
}

var deliveries = map[string]func(g *telegraf, seconds []string){
	"live": (*telegraf).live,
	"live, and all resent": func(g *telegraf, seconds []string) {
		g.live(seconds)
		g.backlog(seconds, 7, false)
	},
	"live, and the start resent": func(g *telegraf, seconds []string) {
		g.live(seconds[:20])
		g.backlog(seconds[:5], 5, false)
		g.live(seconds[20:])
	},
	"one backlog": func(g *telegraf, seconds []string) {
		g.live(seconds[:5])
		time.Sleep(time.Minute)
		g.backlog(seconds[5:], 60, false)
	},
	"a backlog in parts, twice": func(g *telegraf, seconds []string) {
		g.live(seconds[:1])
		time.Sleep(time.Minute)
		g.backlog(seconds, 4, false)
		g.backlog(seconds, 9, false)
	},
	"a backlog, newest first": func(g *telegraf, seconds []string) {
		g.live(seconds[:1])
		time.Sleep(time.Minute)
		g.backlog(seconds, 4, true)
	},
}

func TestAFailureAndAReturnThatKeepTheValuesTimeCountFromWhenTheyCame(t *testing.T) {
	for want, reports := range map[string][]report{
		"1=120 10=120!":                       {{1, 120, good, 1}, {10, 120, failed, 1}},
		"1=120 10=120! 25=120":                {{1, 120, good, 1}, {6, 120, good, 1}, {10, 120, failed, 1}, {15, 120, failed, 1}, {25, 120, good, 1}, {40, 120, good, 1}},
		"1=120 10=120! 25=60":                 {{1, 120, good, 1}, {10, 120, failed, 1}, {25, 60, good, 25}},
		"1=120 10=120! 22=120 30=120! 45=120": {{1, 120, good, 1}, {10, 120, failed, 1}, {22, 120, good, 1}, {30, 120, failed, 1}, {45, 120, good, 1}},
		"1=120 11=120! 25=120":                {{1, 120, good, 1}, {11, 120, failed, 11}, {25, 120, good, 1}},
	} {
		for name, deliver := range deliveries {
			withTelegraf(t, func(g *telegraf) {
				deliver(g, g.listen(0, reports...))
				if got := g.farm.Changes(still, g.start, sample.Minute); got != want {
					g.Errorf("%s: got %q, want %q", name, got, want)
				}
			})
		}
	}
}

// Each of Telegraf's inputs keeps a last value of its own.
func TestAPollThatMissedTheLastChangeSpoilsNoEarlierTime(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.live(g.listen(0, report{1, 110, good, 1}, report{20, 120, good, 20}, report{30, 120, failed, 20}, report{35, 110, failed, 1}, report{45, 120, good, 20}))
		if got := g.farm.Changes(still, g.start, sample.Minute); got != "1=110 20=120 30=120! 45=120 order_unknown(35-45)" {
			g.Error(got)
		}
	})
}

func TestAFailureGoesByItsServersSlowClock(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.edges[1] = g.edges[0]
		g.live(g.listen(40*sample.Second, report{1, 120, good, 1}, report{10, 120, failed, 1}, report{25, 60, good, 25}))
		if got := g.farm.Changes(still, g.start-40*sample.Second, sample.Minute); !strings.HasPrefix(got, "1=120 10=120! 25=60") {
			g.Error(got)
		}
	})
}

func TestAFailureInABacklogWithNoSignsOfLifeLeavesTheValueUnsure(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		line := func(value, quality string, second sample.Time) string {
			return fmt.Sprintf("m,turbine=1 k%dx=%s,quality=%s %d\n", still, value, quality, g.start+second*sample.Second)
		}
		g.write(line("120", "true", 0))
		time.Sleep(time.Minute)
		g.write(line("120", "false", 0) + line("60", "true", 25))
		if got := g.farm.Changes(still, g.start, sample.Minute); got != "0=120 25=120! 25=60 order_unknown(0-25)" {
			g.Error(got)
		}
	})
}

func TestANodeThatFlapsBetweenTwoEdgesEndsAsItWasLastReported(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.write(node(still, 120, good, g.start))
		for _, status := range []string{failed, good, failed, good, failed, good, failed, good} {
			time.Sleep(3 * time.Second)
			g.write(node(still, 120, status, g.start))
		}
		if got := g.farm.Changes(still, g.start, sample.Minute); !strings.HasPrefix(got, "0=120 3=120! 6=120 9=120! 12=120 15=120! 18=120 21=120! 24=120") {
			g.Error(got)
		}
	})
}
