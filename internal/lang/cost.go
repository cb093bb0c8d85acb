package lang

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	linkBitsPerSecond = 4e6
	// linkBytesPerSample is on the safe side of what the codec needs.
	linkBytesPerSample = 2
	// mostLinkSeconds leaves half of the five minutes for a fade or a second alert.
	mostLinkSeconds      = 150
	memoryBytesPerSample = 4
)

// Cost estimates one alert's snapshot, at the catalogue's declared rates.
type Cost struct {
	Sensors int   `json:"sensors"` // Raw streams, on all farms.
	Farms   int   `json:"farms"`
	Samples int64 `json:"samples"`
	Bytes   int64 `json:"bytes"`
	// LinkSeconds is how long the farm with most to send needs a 4 Mbps link.
	LinkSeconds float64 `json:"link_seconds"`
}

// typicalKey is a key in the middle of the farm that the rule watches most of.
func (c *checker) typicalKey() (farm int, key plan.Key) {
	for _, id := range c.farmIDs() {
		if len(c.watched[id]) > len(c.watched[farm]) {
			farm = id
		}
	}
	t := c.cat.Farm(farm).Turbine(c.watched[farm][len(c.watched[farm])/2])
	switch c.keyLevel() {
	case plan.Feeder:
		key.Feeder = t.Feeder
	case plan.Turbine:
		key.Turbine = t.ID
	case "":
		own := slices.IndexFunc(c.plan.Read, func(s plan.Sensors) bool { return c.cat.Has(t, s.Kind) })
		key = plan.Key{Turbine: t.ID, Kind: c.plan.Read[own].Kind, Sensor: 1}
	}
	return farm, key
}

// keyLevel is what one alert is about; "" is one sensor.
func (c *checker) keyLevel() plan.Level {
	if c.group != "" {
		return c.group
	}
	return c.value.level
}

func (c *checker) cost() Cost {
	farm, key := c.typicalKey()
	type stream struct {
		farm int
		sample.Group
	}
	var cost Cost
	seen, samples := map[stream]bool{}, map[int]float64{}
	// The causes come first and reach furthest back, so a group counts where it first appears.
	for _, part := range c.plan.Scope(c.cat, farm, key, plan.Window(0), -sample.Forever) {
		for _, g := range part.Groups(c.cat) {
			if s := (stream{part.Farm, g}); !seen[s] {
				seen[s] = true
				count := c.cat.Kinds[g.Kind].Count
				cost.Sensors += count
				samples[part.Farm] += math.Round(float64(count) * c.cat.Hz(c.cat.Farm(part.Farm).Turbine(g.Turbine), g.Kind) * part.Span.Len().Seconds())
			}
		}
	}
	for _, n := range samples {
		cost.Samples += int64(n)
		cost.LinkSeconds = max(cost.LinkSeconds, rounded(n*linkBytesPerSample*8/linkBitsPerSecond, 3))
	}
	cost.Farms, cost.Bytes = len(samples), cost.Samples*linkBytesPerSample
	return cost
}

func (cost Cost) linkTime() string {
	switch {
	case cost.LinkSeconds < 1:
		return "under a second"
	case cost.LinkSeconds < 120:
		return "about " + counted(int(math.Round(cost.LinkSeconds)), "second")
	}
	return "about " + counted(int(math.Round(cost.LinkSeconds/60)), "minute")
}

func (c *checker) questionCost(cost Cost) {
	if cost.LinkSeconds <= mostLinkSeconds {
		return
	}
	at, fix, question := c.readAt, noFix, "Is that what you meant?"
	if len(c.saves) > 0 {
		last := c.saves[len(c.saves)-1]
		own := c.cat.Kinds[c.plan.Read[0].Kind].Component
		fewer := c.names.where(func(k sample.KindID) bool { return slices.Contains([]string{own, "grid"}, c.cat.Kinds[k].Component) })
		if at = last.namesAt; c.names.perTurbine(whole(fewer))*2 < c.names.perTurbine(whole(last.Kinds)) {
			fix = strings.Join(c.savedNames(fewer), ", ")
			question = fmt.Sprintf("Use 'snapshot %s from %s'?", fix, last.place)
		}
	}
	c.ask(at, fix, "That is %s and %s of the satellite link for each alert, so it may arrive partial. %s",
		counted(cost.Sensors, "sensor"), cost.linkTime(), question)
}

// checkLimits refuses a rule that looks back too far, or needs too much memory to do so.
func (c *checker) checkLimits() {
	var windows, wait sample.Time
	for _, s := range c.plan.Steps {
		windows += s.Window
	}
	for _, g := range c.plan.While {
		wait = max(wait, g.For)
	}
	if windows+wait > MaxLookBack {
		c.stop(c.longestAt, noFix, "A rule looks back %s at most, and this one's windows and waits add up to %s. Shorten one of them.",
			lasting(MaxLookBack), lasting(windows+wait))
	}
	kinds := c.plan.InputKinds(plan.Key{}, len(c.plan.Steps))
	rates, fastest := map[int]float64{}, 0.0
	c.eachWatched(func(farm int, t *catalog.Turbine) {
		for _, k := range kinds {
			if c.cat.Has(t, k) {
				rates[farm] += float64(c.cat.Kinds[k].Count) * c.cat.Hz(t, k)
			}
		}
		fastest = max(fastest, rates[farm])
	})
	// Edges keep 40 s of every sensor anyway, so a rule is charged only for what it adds.
	added := max(c.plan.LookBack(), c.plan.WarmUp()-40*sample.Second)
	if need := fastest * memoryBytesPerSample * added.Seconds(); need > MaxMemory {
		c.stop(c.longestAt, noFix, "This rule needs its inputs of the last %s kept in memory: %.1f GB on one farm, where a rule may use 1 GB. Shorten its times, or read fewer sensors or turbines.",
			lasting(c.plan.WarmUp()/sample.Second*sample.Second), need/MaxMemory)
	}
}
