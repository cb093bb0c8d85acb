package lang

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const readsTrends = "A rule that looks back over 1 hour, or waits over 24 hours, reads ten-minute trends"

// putOnTrends checks a rule whose times are too long for samples. windows is theirs, added up.
func (c *checker) putOnTrends(windows sample.Time) {
	p := &c.plan.Condition
	p.OnTrends = true
	ontrends.AllowForHoles(p)
	if back := windows + ontrends.Hold(p).Start(); back > MaxTrendLookBack {
		c.stop(c.longestAt, noFix, "A rule looks back %s at most, and this one's windows and waits add up to more. Shorten one of them.", lasting(MaxTrendLookBack))
	}
	for _, g := range p.While {
		if g.For > 0 {
			c.stop(c.whileAt, noFix, "%s. It takes those in which 'only while' held throughout, so leave out its 'for'.", readsTrends)
		}
	}
	// No other time would help these, so they come before any advice on times.
	whole := *p
	whole.Steps = mapped(p.Steps, func(s plan.Step) plan.Step { s.Window = trend.Step; return s })
	if part := ontrends.NeedsSamples(&whole); part != "" {
		c.stop(c.longestAt, noFix, "%s, and '%s' needs the samples themselves. Shorten this time.", readsTrends, part)
	}
	for _, t := range c.times {
		if near := lasting(ontrends.Periods(t.length).Start()); t.length%trend.Step != 0 {
			c.stop(t.at, near, "%s, so its times are multiples of 10 min. Did you mean %s?", readsTrends, near)
		}
	}
	if c.group != "" {
		c.stop(c.longestAt, noFix, "%s, and tests one value at a time. Put 'take highest' or another 'take' after 'group by %s'.", readsTrends, c.group)
	}
	for _, farm := range c.farmIDs() {
		if n := ontrends.Values(p, c.cat, farm, ontrends.Rejudged); n > ontrends.MostValues {
			c.stop(c.longestAt, noFix, "This rule would read %s ten-minute values on one farm, where a rule may read %s. Shorten its times, or read fewer sensors or turbines.",
				thousands(n), thousands(ontrends.MostValues))
		}
	}
}

func sayTrends(p *plan.Condition) string {
	text := fmt.Sprintf("Its times are long, so it works on the farm's ten-minute trends, and is judged every 10 min. A window needs values for %.0f%% of its time.", 100*ontrends.LeastShare(p))
	if len(p.While) > 0 {
		text += " Ten minutes count only if 'only while' held all through them."
	}
	return text
}
