package lang

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// LinkBitsPerSecond is the link that estimates assume.
	LinkBitsPerSecond = 4e6
	// LinkBitsPerSample is what the codec needs for real recordings, and at most for the reference turbine.
	LinkBitsPerSample = 9
	// mostLinkSeconds leaves half of the five minutes for a fade or a second alert.
	mostLinkSeconds   = 150
	rawBytesPerSample = 4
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
	parts := c.plan.Scope(c.cat, farm, key, plan.Window(0), -sample.Forever)
	in := map[[2]int][]byte{} // By farm and turbine: 1 for each part that has it.
	for i, part := range parts {
		for _, id := range part.Turbines {
			place := [2]int{part.Farm, id}
			if in[place] == nil {
				in[place] = make([]byte, len(parts))
			}
			in[place][i] = 1
		}
	}
	var cost Cost
	samples, shares := map[int]float64{}, map[string]Cost{}
	for place, has := range in {
		t := c.cat.Farm(place[0]).Turbine(place[1])
		likes := fmt.Sprintf("%d %g %x", t.Model, t.Hz, has)
		share, ok := shares[likes]
		if !ok {
			share = c.turbineCost(t, parts, has)
			shares[likes] = share
		}
		if cost.Sensors += share.Sensors; share.Sensors > 0 {
			samples[place[0]] += float64(share.Samples)
		}
	}
	for _, n := range samples {
		cost.Samples += int64(n)
		cost.LinkSeconds = max(cost.LinkSeconds, rounded(n*LinkBitsPerSample/LinkBitsPerSecond, 3))
	}
	cost.Farms, cost.Bytes = len(samples), cost.Samples*LinkBitsPerSample/8
	return cost
}

// turbineCost counts the sensors and samples that one turbine gives to the parts that have it.
func (c *checker) turbineCost(t *catalog.Turbine, parts []plan.Part, has []byte) (cost Cost) {
	seen := make([]bool, len(c.cat.Kinds))
	// The causes come first and reach furthest back, so a kind counts where it first appears.
	for i, part := range parts {
		for _, kind := range part.Kinds {
			if has[i] == 1 && !seen[kind] && c.cat.Has(t, kind) {
				count := c.cat.Kinds[kind].Count
				seen[kind], cost.Sensors = true, cost.Sensors+count
				cost.Samples += int64(math.Round(float64(count) * c.cat.Hz(t, kind) * part.Span.Len().Seconds()))
			}
		}
	}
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

// checkLimits refuses a rule that looks back too far, or takes too much of a farm by itself.
func (c *checker) checkLimits() {
	c.plan.AllowForRates(c.cat)
	c.plan.AllowForRounding()
	var windows, wait sample.Time
	for _, s := range c.plan.Steps {
		windows += s.Window
	}
	for _, g := range c.plan.While {
		wait = max(wait, g.For+g.Within)
	}
	if windows+wait > MaxLookBack || c.longest > MaxHold {
		c.putOnTrends(windows)
		return
	}
	kinds := c.plan.InputKinds(plan.Key{}, len(c.plan.Steps))
	rates, byModel, fastest := map[int]float64{}, map[[2]float64]float64{}, 0.0
	c.eachWatched(func(farm int, t *catalog.Turbine) {
		likes := [2]float64{float64(t.Model), t.Hz}
		rate, ok := byModel[likes]
		for i := 0; !ok && i < len(kinds); i++ {
			if k := kinds[i]; c.cat.Has(t, k) {
				rate += float64(c.cat.Kinds[k].Count) * c.cat.Hz(t, k)
			}
		}
		byModel[likes] = rate
		rates[farm] += rate
		fastest = max(fastest, rates[farm])
	})
	// A task that moves reads its look-back again. The last 40 s are in memory anyway.
	reread := max(c.plan.LookBack(), c.plan.WarmUp()-40*sample.Second)
	if need := fastest * rawBytesPerSample * reread.Seconds(); need > MaxReplay {
		c.stop(c.longestAt, noFix, "This rule would read its inputs of the last %s again whenever a machine fails: %.1f GB on one farm, where a rule may read 1 GB. Shorten its times, or read fewer sensors or turbines.",
			lasting(c.plan.WarmUp()/sample.Second*sample.Second), need/MaxReplay)
	}
	for _, farm := range c.farmIDs() {
		if need := stage.Estimate(&c.plan.Condition, c.cat, farm).Bytes; need > MaxMemory {
			c.stop(c.longestAt, noFix, "This rule's steps need about %.1f GB of memory on one farm, where a rule may use 1 GB. Shorten its windows, use fewer steps, or read fewer sensors or turbines.",
				need/MaxMemory)
		}
	}
}
