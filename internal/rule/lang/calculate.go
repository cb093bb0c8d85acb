package lang

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// calculations are the steps that stand between "read" and the alert, in order.
var calculations = map[string]func(*step){
	"group by":            (*step).groupBy,
	"take":                (*step).take,
	"count":               (*step).take,
	"rolling":             (*step).rolling,
	"change over":         (*step).change,
	"rate of change over": (*step).change,
	"minus":               (*step).pair,
	"difference from":     (*step).pair,
	"compare with":        (*step).compare,
	"band":                (*step).band,
}

var functions = map[string]plan.Func{
	"highest": plan.Max, "lowest": plan.Min, "average": plan.Mean, "total": plan.Total, "spread": plan.Spread,
	"mean": plan.Mean, "max": plan.Max, "min": plan.Min, "rms": plan.RMS, "peak": plan.Peak, "std dev": plan.StdDev,
}

// add ends a calculating step, once s.value describes its output.
func (s *step) add(p plan.Step) {
	s.finish(noWords)
	s.questionDirection(p)
	s.value.whole = p.Func == plan.CountAbove || p.Func == plan.CountBelow
	p.Unit = s.value.String()
	s.plan.Steps = append(s.plan.Steps, p)
}

// questionDirection asks about sums on what looks like a direction, but is not one in the catalogue, or has no scale there.
func (s *step) questionDirection(p plan.Step) {
	k := &s.cat.Kinds[s.plan.Read[0].Kind]
	if len(s.plan.Steps) == 0 && !p.Adds() && k.Class == catalog.Analog && k.LooksLikeDirection() {
		s.ask(s.span(), noFix, "%s looks like a direction, but its kind in the catalogue doesn't say so, so 359 and 1 are 358 apart and average to 180. Is that what you meant?", capital(k.Name))
	}
	if v := &s.value; p.Func == plan.Mean && v.wraps && v.unscaled && !v.difference {
		s.ask(s.span(), noFix, "The catalogue gives %s no range, so a mean runs from 0 to 360, and that of -3 is 357. If it can be negative, give it the range -180 to 180. Is 0 to 360 right?", v.subject)
	}
}

func (s *step) groupBy() {
	s.skip("each", "the")
	level := plan.Level(s.need(groupWords))
	s.finish(noWords)
	if s.group != "" && s.group != level {
		s.stop(s.span(), noFix,
			"Nothing has merged 'group by %s' yet. Put 'take average', 'take highest' or another 'take' between the two.", s.group)
	}
	if !wider(level, s.value.level) {
		s.stop(s.span(), "", "By this step there is already one value for each %s, so there is nothing to group.", s.value.level)
	}
	if s.group = level; level == plan.Feeder {
		s.leaveOutFeederless()
	}
}

// merge uses up the waiting "group by", and returns it with the most values in one group.
func (s *step) merge() (plan.Level, int) {
	level, v := s.group, &s.value
	if v.mixed {
		s.stop(s.span(), noFix, "These sensors have different units (%s), so '%s' can't merge them. Read sensors of one unit.",
			both(firstFew(s.names.unitsOf(s.plan.Read))), s.typed(s.span()))
	}
	members, feeders, most := map[[3]int]int{}, map[[2]int]bool{}, 0
	s.eachWatched(func(farm int, t *catalog.Turbine) {
		key := map[plan.Level][3]int{plan.Turbine: {farm, 0, t.ID}, plan.Feeder: {farm, t.Feeder}, plan.Farm: {farm}}[level]
		if v.level == "" {
			members[key] += s.names.onModel(s.plan.Read, t.Model)
		} else if v.level == plan.Turbine || !feeders[[2]int{farm, t.Feeder}] {
			members[key]++
		}
		feeders[[2]int{farm, t.Feeder}], most = true, max(most, members[key])
	})
	s.group, v.level = "", level
	return level, most
}

func (s *step) take() {
	name := "count"
	if s.head == "take" {
		name = s.need(takeWords)
	}
	v := &s.value
	p := plan.Step{Op: plan.Take, Func: functions[name], Wraps: v.wraps, Text: "take " + name}
	if name == "count" {
		s.skip("of", "turbines", "sensors", "those", "if")
		s.refuseInclusive(v)
		side := s.need(sideWords)
		var at span
		p.Limit, at = s.limit(v)
		counted := plan.Test{Check: plan.Check(side)}
		setLimit(&counted, p.Limit)
		s.questionReach(counted, at)
		p.Func, p.Text = plan.Func("count "+side), "count "+side+" "+v.write(p.Limit)
	}
	if t := s.look(0); (t.text == "over" || t.kind == number) && rollingWords.has(name) {
		s.stop(s.since(0), "rolling "+rollingWords.meanings[name], "'take' merges sensors at one moment. For a time, write 'rolling %s'.", rollingWords.meanings[name])
	}
	s.finish(noWords)
	if s.group == "" {
		if v.level == plan.Farm {
			s.stop(s.span(), "", "By this step there is already one value for each farm, so there is nothing to merge.")
		}
		level := plan.Farm
		if v.level == "" && s.names.perTurbine(s.plan.Read) > 1 {
			level = plan.Turbine
		}
		s.stop(s.span(), "group by "+string(level)+" | "+s.typed(s.span()),
			"'%s' needs to know what to merge. Put 'group by %s' or another group before it.", s.typed(s.span()), level)
	}
	var n int
	p.Group, n = s.merge()
	switch name {
	case "total":
		if v.wraps {
			s.stop(s.span(), "take average", "Directions can't be added up. Did you mean 'take average'?")
		}
		counts := v.counts
		v.becomes("the total", interval{min(v.reach.low, float64(n)*v.reach.low), max(v.reach.high, float64(n)*v.reach.high)}, false)
		v.counts = counts
	case "spread":
		if n == 1 {
			s.ask(s.span(), noFix, "Each %s has only one of these values, so the spread is always 0. Is that what you meant?", p.Group)
		}
		v.becomes("the spread", interval{0, v.reach.width()}, true)
	case "count":
		v.becomes("the count", interval{0, float64(n)}, false)
		v.measure = measure{unit: unitOf("")}
	}
	s.add(p)
}

// window reads how far back a step looks.
func (s *step) window() sample.Time {
	t, at := s.duration()
	if t > MaxTrendLookBack {
		s.stop(at, noFix, "%s", longBaselines)
	}
	if t%plan.Tick != 0 {
		near := lasting(max(plan.Tick, (t+plan.Tick/2)/plan.Tick*plan.Tick))
		s.stop(at, near, "A window is a whole number of tenths of a second. Did you mean %s?", near)
	}
	s.noteTime(t, at)
	return t
}

func (s *step) rolling() {
	v := &s.value
	p := plan.Step{Op: plan.Rolling, Wraps: v.wraps}
	if s.look(0).kind == number {
		p.Window = s.window()
		if s.done() {
			s.stop(s.span(), noFix, "Rolling what? Write %s before the time.", either(mapped(rollingWords.names, quote)))
		}
	}
	name := s.need(rollingWords)
	if p.Window == 0 {
		p.Window = s.window()
	}
	s.accept("window")
	s.finish(noWords)
	p.Func, p.Text = functions[name], "rolling "+name+" "+lasting(p.Window)
	if s.group != "" {
		p.Group, _ = s.merge()
	}
	if v.swings && p.Func == plan.Mean && p.Window > longestSwing {
		s.ask(s.span(), noFix, "The raw signal of %s swings through zero, so its mean stays near zero however strong it gets. To test that, use 'rolling rms' or 'rolling peak'. Is it the mean that you want?", v.subject)
	}
	v.swings = false
	switch p.Func {
	case plan.RMS, plan.Peak:
		usual := interval{0, v.usual.size()}
		v.becomes("the "+name, interval{0, v.reach.size()}, false)
		if usual.high > 0 {
			v.usual = usual
		}
	case plan.StdDev:
		v.becomes("the standard deviation", interval{0, v.reach.width()}, true)
	}
	s.add(p)
}

func (s *step) change() {
	v := &s.value
	s.accept("in")
	p := plan.Step{Op: plan.Change, Window: s.window(), Wraps: v.wraps, Counter: v.counts}
	p.Text = s.head + " " + lasting(p.Window)
	most, subject := v.reach.width(), "the change"
	if s.head != "change over" {
		if v.per != 0 {
			s.stop(s.span(), "change over "+lasting(p.Window), "This value is a rate already. To see how the rate moves, write 'change over'.")
		}
		if p.Op, p.Per = plan.Rate, sample.Second; p.Window >= sample.Minute {
			p.Per = sample.Minute
		}
		v.per, most, subject = p.Per, most*float64(p.Per)/float64(p.Window), "the rate of change"
	}
	reach := interval{-most, most}
	if p.Counter {
		reach.low = 0
		s.note("When the counter wraps or is reset, there is no value for the next %s.", lasting(p.Window))
	}
	v.becomes(subject, reach, true)
	v.usual, v.wraps = interval{}, p.Wraps && p.Op == plan.Change
	if p.Counter {
		v.usual = anything // A healthy counter may well keep rising.
	}
	s.add(p)
}

func (s *step) pair() {
	op := plan.Minus
	if s.head == "difference from" {
		op = plan.Difference
	}
	if s.look(0).kind == number && !s.seesName() {
		s.stop(s.rest(), noFix, "'%s' takes a sensor. To allow for a fixed amount, move the limit by that much.", s.head)
	}
	if peers, n := s.match(peerWords, 0); n > 0 && s.at+n == len(s.tokens) && !s.seesName() {
		s.stop(s.span(), "compare with "+peers, "'%s' takes a sensor. Did you mean 'compare with %s'?", s.head, peers)
	}
	s.pairWith(op)
}

// pairWith reads the second sensor of a step, which comes from the same turbine.
func (s *step) pairWith(op plan.Op) {
	v, from := &s.value, s.at
	p := plan.Step{Op: op, Other: s.shared(s.names.merged(s.sensors())), Wraps: v.wraps}
	at := s.since(from)
	name, other := s.oneName(p.Other, at), s.valueOf(p.Other)
	if p.Percent = op == plan.Compare && s.pick(percentWords) != ""; op == plan.Compare && !p.Percent {
		p.Op = plan.Minus
	}
	s.finish(percentWords)
	s.checkPairing(p.Other, &other, at)
	p.Scale, p.Shift = v.conversion(other.unit)
	o := interval{other.reach.low*p.Scale + p.Shift, other.reach.high*p.Scale + p.Shift}
	reach := interval{v.reach.low - o.high, v.reach.high - o.low}
	switch p.Op {
	case plan.Minus:
		p.Text = "minus " + name
		v.becomes("the difference", reach, true)
		v.wraps = p.Wraps
	case plan.Difference:
		p.Text = "difference from " + name
		v.becomes("the difference", interval{0, reach.size()}, true)
	default:
		p.Text = "compare with " + name + " in %"
		s.inPercent()
	}
	s.add(p)
}

func (s *step) checkPairing(list []plan.Sensors, other *value, at span) {
	v := &s.value
	if wider(v.level, plan.Turbine) {
		s.stop(s.span(), noFix, "By this step there is one value for each %s, and %s belongs to a turbine. Move this step before 'group by'.", v.level, other.subject)
	}
	if v.mixed || v.per != 0 || v.quantity != other.quantity {
		s.stop(at, noFix, "%s, and %s, so one can't be taken from the other.", v.measuredIn(), lowerFirst(other.measuredIn(), other.subject))
	}
	paired := false
	s.eachWatched(func(farm int, t *catalog.Turbine) {
		own, theirs := s.names.onModel(s.plan.Read, t.Model), s.names.onModel(list, s.holderOf(farm, t, list).Model)
		if v.level != "" {
			own = 1
		}
		paired = paired || theirs > 0
		if theirs > 1 && (own != theirs || len(s.names.kindNames(list)) > 1 || len(s.names.kindNames(s.plan.Read)) > 1) {
			first := s.cat.Kinds[list[0].Kind].SensorName(append(slices.Clone(list[0].Only), 0)[0])
			s.stop(at, noFix, "A turbine has %d of '%s' and %s here, so they don't pair one to one. Name one, such as '%s', or read the %d first and take the one from them.",
				theirs, other.subject, counted(own, "value"), first, theirs)
		}
	})
	if !paired {
		s.stop(at, noFix, "None of the turbines that this rule watches has %s.", other.subject)
	}
	if len(s.plan.Steps) == 0 && s.spelled(list) == s.spelled(s.plan.Read) {
		s.stop(at, noFix, "This takes %s from itself, which is always 0. Name another sensor.", other.subject)
	}
}

// lowerFirst undoes the capital on a sentence that begins with subject.
func lowerFirst(sentence, subject string) string { return subject + sentence[len(capital(subject)):] }

func (s *step) inPercent() {
	if s.value.wraps {
		s.stop(s.span(), noFix, "Directions can't be compared in %%. Leave out 'in %%' to compare in degrees.")
	}
	s.value.becomes("the comparison", anything, true)
	s.value.measure, s.value.usual = measure{unit: unitOf("%"), difference: true}, interval{}
}

func (s *step) compare() {
	s.skip("the", "its")
	if _, n := s.match(curveWords, 0); n > s.nameLength() {
		s.at += n
		s.powerCurve()
		return
	}
	peers, n := s.match(peerWords, 0)
	if n == 0 || !s.endsName(n) && s.seesName() {
		if near, at := s.misspelt(peerWords); near != "" && !s.seesName() {
			s.stop(at, near, "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
		}
		if s.done() || s.look(0).text == "feeder" {
			s.stop(s.rest(), noFix, "After 'compare with', write 'farm', 'neighbours' or a sensor.")
		}
		s.pairWith(plan.Compare)
		return
	}
	s.at += n
	v := &s.value
	if s.look(0).kind == number || v.level == plan.Farm {
		s.stop(s.span(), noFix, "%s", acrossFarms)
	}
	if v.level == plan.Feeder {
		s.stop(s.span(), noFix, "'compare with %s' compares turbines, and by this step there is one value for each feeder. Move it before 'group by'.", peers)
	}
	s.accept("median")
	p := plan.Step{Op: plan.Compare, Peers: plan.Level(peers), Wraps: v.wraps, Percent: s.pick(percentWords) != "", Text: "compare with " + peers}
	s.finish(percentWords)
	s.questionPeers(p.Peers)
	if p.Percent {
		p.Text += " in %"
		s.inPercent()
	} else {
		v.becomes("the comparison", interval{-v.reach.width(), v.reach.width()}, true)
		v.usual, v.wraps = interval{}, p.Wraps
	}
	s.add(p)
}

// questionPeers counts the turbines that have too few others to be compared with.
func (s *step) questionPeers(peers plan.Level) {
	const least = 3
	all, alone := 0, 0
	s.eachWatched(func(farm int, t *catalog.Turbine) {
		n := len(s.watched[farm]) - 1
		if peers == plan.Neighbours {
			n = len(places{farm: t.Neighbours}.filter(s.watched, true)[farm])
		}
		if all++; n < least {
			alone++
		}
	})
	if alone == all {
		s.ask(s.span(), noFix, "A comparison needs three other turbines that the rule watches, and no turbine has that many, so this would never alert. Is that what you meant?")
	} else if alone > 0 {
		s.note("%s can't be compared, having fewer than three others to compare with.", counted(alone, "turbine"))
	}
}
