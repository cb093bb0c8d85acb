package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A report-on-change kind gets signs of life from all its turbine's gateways, each at its own pace, and its frontier follows only
// some. The others' land behind it for ever. They are late input only if they can change a value: their gateway has
// reported one, and that was not simply known at their time. Nor does a feed learn its patience from gateways that have no value.

// reporter is a gateway that has reported some value of a group.
type reporter struct {
	gateway uint32
	// lacked is the end of the last read in which one of its sensors was unknown, unsure or unheard.
	lacked sample.Time
}

// reporterOf returns nil if a gateway has reported none.
func (g *group) reporterOf(gateway uint32) *reporter {
	if i := slices.IndexFunc(g.reporters, func(r reporter) bool { return r.gateway == gateway }); i >= 0 {
		return &g.reporters[i]
	}
	return nil
}

func (g *group) noteReporter(l *logged) {
	if g.shape.OnChange && (l.IsSample() || l.Mode == reported) && g.reporterOf(l.Gateway) == nil {
		g.reporters = append(g.reporters, reporter{gateway: l.Gateway})
	}
}

// noteLack takes a sensor that has not been simply known in all of a read up to some time.
func (g *group) noteLack(s *sensor, through sample.Time) {
	note := func(gateway uint32) {
		if r := g.reporterOf(gateway); r != nil {
			r.lacked = max(r.lacked, through)
		}
	}
	for i := range s.kept {
		note(s.kept[i].Gateway)
	}
	for gateway := range s.value.Gateways() {
		note(gateway)
	}
}

// signers is what a group knew of the origins of an entry's signs, as far as values go by those.
type signers struct {
	some bool
	// slowest and furthest are how far their signs had come.
	slowest, furthest sample.Time
	lacked            sample.Time // The latest of their reporters'.
}

// signersOf takes an entry of signs that the group has yet to be given.
func (g *group) signersOf(e *log.Entry) signers {
	all := signers{slowest: sample.Forever}
	add := func(o lastvalue.Origin, lacked sample.Time) {
		reached := g.origins.Reached(o)
		if c := g.clocks[o]; c != nil {
			reached = max(reached, c.newest)
		}
		all = signers{true, min(all.slowest, reached), max(all.furthest, reached), max(all.lacked, lacked)}
	}
	anybody := lastvalue.Origin{}
	if own := g.reporterOf(anybody.Gateway); own != nil {
		add(anybody, own.lacked)
	}
	for r := range readingsOf(e, g.shape.Kind) {
		switch own := g.reporterOf(r.Gateway); {
		case r.Mode != Alive || g.origins.MayBeRenamed(r.Gateway):
			add(anybody, sample.Forever)
		case own != nil:
			add(r.origin(), own.lacked)
			add(lastvalue.Origin{Gateway: r.Gateway}, own.lacked)
		case len(g.reporters)+len(g.batches) == 0: // The first value may be anybody's.
			add(anybody, 0)
		}
	}
	return all
}

// signing is a feed's dealings with signs of life.
type signing struct {
	began sample.Time // Its first frontier.
	// unsettled is where that was when late input last came. Reads up to there may lack what the feed did not.
	unsettled sample.Time
	isIdle    bool // The last entry was signs that changed nothing behind it.
}

// addSigns takes a report-on-change group's share of an entry that has no changes.
func (f *Feed) addSigns(e *log.Entry) (behind bool) {
	g := &f.group
	f.readUnread()
	g.origins.ForgetSigns(f.heard - g.shape.memory()) // A sparse backlog would pile them up.
	by, turn := g.signersOf(e), g.origins.Turn()
	if by.some {
		if e.Span.To > by.furthest {
			f.confined = sample.Span{From: e.Span.From - AliveGap - 1, To: e.Span.To + AliveGap}
		}
		f.noteSpan(e, by.slowest)
	}
	behind = f.addUnsteady(e, true)
	from, onlyGoesOn := signsReach(e), g.origins.Turn() == turn
	if f.isIdle = from >= f.began && (!by.some || onlyGoesOn && from >= max(by.lacked, f.unsettled)); f.isIdle {
		return false
	}
	if behind && !onlyGoesOn {
		f.unsettled = f.through
	}
	return behind
}

// signsReach returns the time up to which an entry's signs change nothing, unless they end a pause.
func signsReach(e *log.Entry) sample.Time { return min(e.Span.From, e.Arrived) - AliveGap - 1 }

// IsIdle takes the last entry. It reports whether that has only signs of life, which change nothing from some time up to the frontier.
func (f *Feed) IsIdle(e *log.Entry, from sample.Time) bool { return f.isIdle && signsReach(e) >= from }
