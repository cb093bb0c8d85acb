package flow

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var seeds = flag.Uint64("seeds", 112, "how many stories of chance to play")

var rulesOfChance = []string{
	hot, average, hot + " for 8s", hot + " | clear manually", hot + " 2 times in 40s",
	hot + " | clear below 30 for 30s",
	"read nacelle temp | rolling mean 20s | warn if above 40 | critical if above 70",
	"read nacelle temp | group by farm | alert if above 70",
	"read nacelle temp | group by farm | take highest | alert if above 70",
	"read nacelle temp | critical if above 70 | warn if silent for 15s",
	"read nacelle temp | rolling mean 8s | group by farm | take average | alert if above 70",
	"read nacelle temp | rolling max 25s | group by farm | alert if above 70",
	"read nacelle temp | only while nacelle temp above 50 | alert if above 70",
	"read nacelle temp | group by farm | take total | change over 5s | alert if above 70",
	"read nacelle temp | group by farm | warn if above 50 | critical if above 70 for 8s",
	"read nacelle temp | critical if above 70 | warn if stuck for 25s",
}

const (
	operator = "ada"
	// Things go wrong until eventful, and have all come right by settled. Both are in seconds.
	eventful, settled = 200, 320
	// slowestCall is the most that a call to the farm takes.
	slowestCall = 700 * sample.Millisecond
)

// chance is a story in which things go wrong, and come right, at random.
type chance struct {
	*farm
	*rand.Rand
	rule string
	// unforeseen is the samples that have come though nothing had shown their absence.
	unforeseen []surprise
}

// surprise is a turbine's sample of some time, and when it came.
type surprise struct {
	turbine  int
	at, came sample.Time
}

// playByChance plays each seed with some of the mishaps that a function offers.
func playByChance(t *testing.T, offer func(*chance) []func(now sample.Time), check func(*chance)) {
	playRulesByChance(t, rulesOfChance, 14, offer, check)
}

// playRulesByChance takes some rules in turn, and heats a nacelle so many times in each story.
func playRulesByChance(t *testing.T, rules []string, heats int, offer func(*chance) []func(now sample.Time), check func(*chance)) {
	played := []uint64{131, 163, 169, 272, 344, 604, 863, 1371} // These once failed.
	for seed := range *seeds {
		played = append(played, seed)
	}
	slices.Sort(played)
	for _, seed := range slices.Compact(played) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rule := rules[seed%uint64(len(rules))]
			storyOn(t, []string{"a", "b"}, rule, func(f *farm) {
				c := &chance{farm: f, Rand: rand.New(rand.NewPCG(seed, 1)), rule: rule}
				c.play(heats, offer(c))
				check(c)
			})
		})
	}
}

func (c *chance) play(heats int, mishaps []func(now sample.Time)) {
	c.t.Log(c.rule)
	for range heats {
		from := c.upTo(eventful)
		c.heatUp(c.turbine(), from, from+c.upTo(pick(c, sample.Time(3), 40)))
	}
	for range 2 + c.IntN(6) { // Each story has a mix of its own.
		mishaps[c.IntN(len(mishaps))] = c.changeFaults
		mishaps = append(mishaps, pick(c, mishaps...))
	}
	pace := pick(c, sample.Time(2), 6, 12)
	for now := sample.Time(1); now < eventful; now = (sample.Now()-c.t0)/second + c.upTo(pace) {
		c.runUntil(now)
		time.Sleep(time.Duration(c.IntN(1000)) * time.Millisecond)
		pick(c, mishaps...)(now)
		c.catchUpLedger()
	}
	c.runUntil(eventful + 52)
	c.inject(faults{})
	for turbine := 1; turbine <= 2; turbine++ {
		for c.fill(turbine, 0) {
		}
	}
	c.catchUpLedger()
	c.runUntil(settled)
	for turbine, spans := range c.heat {
		c.t.Logf("turbine %d was hot in %s", turbine, c.tell(spans...))
	}
}

func pick[T any](c *chance, from ...T) T { return from[c.IntN(len(from))] }

func (c *chance) turbine() int { return 1 + c.IntN(2) }

func (c *chance) upTo(most sample.Time) sample.Time { return 1 + sample.Time(c.Int64N(int64(most))) }

func (c *chance) note(format string, args ...any) {
	c.t.Helper()
	c.t.Logf("at %v s, %s", (sample.Now() - c.t0).Seconds(), fmt.Sprintf(format, args...))
}

func (c *chance) tell(spans ...sample.Span) (text string) {
	for _, span := range spans {
		text += fmt.Sprintf("(%v, %v]", (span.From - c.t0).Seconds(), (span.To - c.t0).Seconds())
	}
	return text
}

func TestWhateverGoesWrongTheAlertsEndAsInACalmRun(t *testing.T) {
	playByChance(t, (*chance).mishaps, func(c *chance) {
		c.wantOnlyHolesNamed()
		c.wantAsInACalmRun()
	})
}

// With few faults, tasks rest for most of the time.
func TestWhateverGoesWrongAtRestTheAlertsEndAsInACalmRun(t *testing.T) {
	rules := []string{
		hot, hot + " for 8s", hot + " 2 times in 40s",
		"read nacelle temp | rolling mean 20s | warn if above 40 | critical if above 70",
		"read nacelle temp | rolling max 3 min | alert if above 70 | clear manually",
		"read nacelle temp | rolling mean 2s | change over 5s | alert if outside -30 to 30",
		"read nacelle temp | only while nacelle temp below 50 | rolling min 5s | alert if below 30",
	}
	playRulesByChance(t, rules, 4, (*chance).mishaps, (*chance).wantAsInACalmRun)
}

// wantOnlyHolesNamed checks that no confirmed alert finally names input which the farm has, unless it gives many holes as one.
func (c *chance) wantOnlyHolesNamed() {
	for _, alert := range c.alerts() {
		for _, skip := range alert.Without {
			var lacked sample.Spans
			for _, hole := range c.holesOf(skip.Group.Turbine) {
				lacked = lacked.Add(hole.Span)
			}
			isMany := len(lacked.Clip(skip.Span)) > listedHoles
			if alert.Standing == confirmed && !isMany && !lacked.Covers(skip.Span) {
				c.t.Errorf("the alert at %v s names %s of turbine %d, which lacks %q", (alert.Time - c.t0).Seconds(), c.tell(skip.Span), skip.Group.Turbine, c.tell(lacked...))
			}
		}
	}
}

func (c *chance) wantAsInACalmRun() {
	if got, want := c.episodes(), c.calmEpisodes(); !slices.Equal(got, want) {
		c.t.Errorf("\n got %v\nwant %v", got, want)
	}
	c.wantNoneWithdrawnWithoutCause()
}

func TestWhateverIsLostEachAlertIsDecidedAndEnds(t *testing.T) {
	offer := func(c *chance) []func(sample.Time) { return append(c.mishaps(), c.loseSamples, c.loseSamples) }
	playByChance(t, offer, func(c *chance) {
		mayLast := strings.Contains(c.rule, "manually") || strings.Contains(c.rule, "stuck")
		for _, alert := range c.alerts() {
			e := c.episodeOf(alert)
			if e.standing == withdrawn {
				continue
			}
			if e.standing != confirmed && !c.isUnjudgedWithCause(alert) || e.cleared == 0 && !e.unchecked && !mayLast {
				c.t.Errorf("%v is left among %v", e, c.episodes())
			}
		}
		c.wantNoneWithdrawnWithoutCause()
	})
}

// isUnjudgedWithCause reports whether an alert is a silence that had only been provisional when a budget dropped its input, and has been cleared.
func (c *chance) isUnjudgedWithCause(alert *state.Alert) bool {
	isSilence := strings.Contains(c.rule, "warn if silent") && alert.Severity == plan.Warn
	bearing := c.bearingOn(alert)
	wasDropped := slices.ContainsFunc(c.holesOf(alert.Key.Turbine), func(h series.Hole) bool {
		return h.Reason == records.HoldFull && !h.Span.Clip(bearing).Empty()
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return isSilence && wasDropped && alert.Cleared != 0 && slices.Equal(c.history[alert.ID()], life{provisional, records.Unjudged})
}

// wantNoneWithdrawnWithoutCause checks that a confirmed alert was withdrawn only if it had named missing input,
// or a sample that bears on it came unforeseen after it was raised.
func (c *chance) wantNoneWithdrawnWithoutCause() {
	c.mu.Lock()
	betrayed := c.betrayed
	c.mu.Unlock()
	for _, b := range betrayed {
		bearing := c.bearingOn(b.Alert)
		isCause := func(s surprise) bool {
			isOwn := b.Key.Turbine == 0 || b.Key.Turbine == s.turbine
			return isOwn && bearing.Has(s.at) && b.Raised <= s.came+slowestCall && s.came <= b.at
		}
		if !slices.ContainsFunc(c.unforeseen, isCause) {
			c.t.Errorf("the alert at %v s was confirmed with nothing missing, and then withdrawn", (b.Time - c.t0).Seconds())
		}
	}
}

// bearingOn returns an alert's look-back, with those of the episodes that lead up to it with no calm between.
func (c *chance) bearingOn(alert *state.Alert) sample.Span {
	var warmUp sample.Time
	c.Read(func(s *state.State) { warmUp = s.Rules[alert.Watch].Plan.WarmUp() })
	bearing := sample.Span{From: alert.Time - warmUp, To: alert.Time}
	for _, earlier := range slices.Backward(c.alerts()) {
		if earlier.Key == alert.Key && earlier.Time < alert.Time && (earlier.Cleared == 0 || earlier.Cleared > bearing.From) {
			bearing.From = min(bearing.From, earlier.Time-warmUp)
		}
	}
	return bearing
}
