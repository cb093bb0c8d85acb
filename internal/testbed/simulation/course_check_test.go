package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// auditCourses waits for each slow fault's course and linked snapshots to be all that was sent, or for their deadline. It returns the courses.
func (r *run) auditCourses() (courses []api.Course) {
	var violations []string
	for end := r.now() + deadline + 2*minute; r.now() < end; time.Sleep(20 * time.Second) {
		dates, a := r.readDates(), r.newAudit()
		r.sent.mu.Lock()
		a.takeDates(dates)
		r.sent.mu.Unlock()
		a.fetchUnjudged()
		courses = nil
		checked := map[string]*record{}
		for _, alert := range r.list(r.groups[0]) {
			course, err := r.groups[0].api.Course(r.ctx, alert.ID)
			if r.check(err); course.Alert.Standing != api.Confirmed {
				continue
			}
			if a.checkCourse(&course, checked); course.Span != nil {
				courses = append(courses, course)
			}
		}
		if violations = a.violations; len(violations) == 0 {
			break
		}
	}
	r.violated(violations)
	slices.Reverse(courses)
	return courses
}

func (a *audit) checkCourse(c *api.Course, checked map[string]*record) {
	alert := c.Alert
	picture := a.picture(alert)
	text, own := picture.Provenance.Rule.Text, window(alert)
	cond := &a.planOf(text).Condition
	outlasts := alert.Active && sample.Now() > own.To+minute || sample.Time(alert.Cleared) > own.To
	a.checkLook(c, picture, checked)
	if c.Span == nil {
		if outlasts || cond.Patience(severityOf(alert)) > plan.Before {
			a.fail("course, missing: %s has none", a.describe(alert))
		}
		return
	}
	if through := sample.Time(c.Span.Through); alert.Active && through < sample.Now()-2*minute || !alert.Active && c.Span.Through != max(alert.Cleared, alert.Time) {
		a.fail("course, short: that of %s, which ended at %s, goes through %s", a.describe(alert), a.when(sample.Time(alert.Cleared)), a.when(through))
		return
	}
	wanted := map[string]sample.Time{}
	if onset := sample.Time(alert.Onset); onset != 0 && onset <= own.From {
		wanted[api.LinkOnset] = onset
	}
	if end := sample.Time(alert.Cleared) - cond.Clear.For; !alert.Active && alert.ClearedBy == "" && end > own.To {
		wanted[api.LinkEnd] = end
	}
	for reason, at := range wanted {
		a.checkLink(c, picture, reason, at, checked)
	}
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	if !alert.Silent {
		a.checkCurve(c, a.offline(alert.Farm, text, nil))
	} else if alert.Onset != alert.SilentSince || len(c.Points) > 0 {
		a.fail("course, silence: %s has been silent since %s, and has the onset %s", a.describe(alert), alert.SilentSince, alert.Onset)
	}
}

// checkLink wants a saved snapshot of the alert's streams around a moment, with all that was kept and true reasons for the rest.
func (a *audit) checkLink(c *api.Course, own api.Picture, reason string, at sample.Time, checked map[string]*record) {
	const moved = 10 * second
	i := slices.IndexFunc(c.Alert.Linked, func(l api.Link) bool { return l.Reason == reason })
	if i < 0 || math.Abs(float64(sample.Time(c.Alert.Linked[i].Time)-at)) > float64(moved) {
		a.fail("link, missing: %s has its %s at %s, and the links %+v", a.describe(c.Alert), reason, a.when(at), c.Alert.Linked)
		return
	}
	link := c.Alert.Linked[i]
	if link.LeftOut != "" {
		if budget, err := a.groups[0].api.Budget(a.ctx); err != nil || budget.DailyMB > 0 {
			a.fail("link, left out: the %s of %s, with a budget of %d MB (%v)", reason, a.describe(c.Alert), budget.DailyMB, err)
		}
		return
	}
	rec := a.checkLinked(c, link, checked)
	if rec == nil {
		return
	}
	around := plan.Window(sample.Time(link.Time))
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	var has []*sensor
	for _, part := range rec.Raw {
		if spanOf(part.Span).Clip(around) == around {
			has = append(has, a.sensorsOf(part)...)
		}
	}
	for _, part := range own.Raw {
		for _, s := range a.sensorsOf(part) {
			if s.Farm == c.Alert.Farm && !slices.Contains(has, s) {
				a.fail("link, scope: %s lacks the minute around the %s of %s, for %v", link.Snapshot, reason, a.describe(c.Alert), s)
			}
		}
	}
}

// checkLinked holds a link's record against what was sent. It returns nil if there is none yet.
func (a *audit) checkLinked(c *api.Course, link api.Link, checked map[string]*record) *record {
	i := slices.IndexFunc(c.Snapshots, func(s api.Alert) bool { return s.ID == link.ID && s.Snapshot == link.Snapshot && s.Revision > 0 })
	if i < 0 {
		a.fail("link, late: %s, the %s of %s, is not saved", link.Snapshot, link.Reason, a.describe(c.Alert))
		return nil
	}
	if checked[link.ID] == nil {
		checked[link.ID] = a.checkByHand(c.Snapshots[i])
		a.sent.mu.Lock()
		defer a.sent.mu.Unlock()
		a.checkReasons(checked[link.ID])
	}
	return checked[link.ID]
}

// checkLook wants one for an alert that is alone in its snapshot, with true counts, and a snapshot of the sensors that it names.
func (a *audit) checkLook(c *api.Course, own api.Picture, checked map[string]*record) {
	alert, look := c.Alert, c.Oddest
	if look == nil {
		isAlone := !slices.ContainsFunc(a.listed, func(other api.Alert) bool { return other.Snapshot == alert.Snapshot && other.ID != alert.ID })
		if isAlone && alert.Turbine != 0 {
			a.fail("look, missing: %s has none", a.describe(alert))
		}
		return
	}
	if hasSnapshot := look.ID != ""; look.Judged+look.Unjudged > sensorsEach+1 || look.Odd > look.Judged || look.LeftOut == "" && hasSnapshot != (look.Odd > 0) {
		a.fail("look, counts: %s has %+v", a.describe(alert), look)
	}
	if look.ID == "" {
		return
	}
	rec := a.checkLinked(c, look.Link, checked)
	for i := 0; rec != nil && i < len(rec.Alert.ByHand.Sensors); i++ {
		key := rec.Alert.ByHand.Sensors[i]
		has := func(part api.Part) bool {
			return slices.Contains(part.Turbines, key.Turbine) && slices.Contains(part.Kinds, key.Kind)
		}
		if !slices.ContainsFunc(rec.Raw, has) || rec.Alert.ByHand.MoreOf == alert.ID && slices.ContainsFunc(own.Raw, has) {
			a.fail("look, scope: %s lacks %+v, or %s has that already", look.Snapshot, key, a.describe(alert))
		}
	}
}

// checkUnread holds that a curve lists each time in which there was nothing to test or a member of its group sent nothing, and no other unless its farm has had a fault.
// It returns the times whose values the farm may so have lacked.
func (a *audit) checkUnread(c *api.Course, o *offline, unsure sample.Spans) (lacked sample.Spans) {
	const mostListed = 8 // Beyond that, the oldest are joined.
	holds := plan.StaleAfter(o.Condition.Read)
	var listed, held sample.Spans
	for _, key := range o.Members(len(o.Steps), c.Alert.Key) {
		for _, p := range o.Tested(key) {
			if !math.IsNaN(p.Value) {
				held.Put(sample.Span{From: p.Time - 1, To: p.Time + holds})
			}
		}
	}
	thinned := memberGaps(c, o)
	hadFault := a.holdMB != nil || slices.ContainsFunc(a.faults, func(f fault) bool { return f.farm == c.Alert.Farm })
	for i, unread := range c.Alert.Unread {
		span := spanOf(unread)
		listed.Put(span)
		tested := held.Clip(span)
		needless := tested.Minus(thinned).Minus(stretched(unsure, holds))
		if i == 0 && len(c.Alert.Unread) == mostListed { // Only its ends are known to be those of such times.
			needless = needless.Minus(sample.Spans{{From: span.From + 1, To: span.To - 1}})
		}
		switch {
		case len(tested) == 0:
		case hadFault:
			lacked.Put(sample.Span{From: span.From, To: span.To + o.LookBack()})
		case len(needless) > 0:
			a.fail("course, unread: %s lacks %s, which had values, and its farm has had no fault", a.describe(c.Alert), a.relative(span))
		}
	}
	if c.Alert.Worst != nil && len(o.While) == 0 {
		for _, blank := range held.Minus(thinned).Union(stretched(listed, holds)).Union(stretched(unsure, holds)).Holes(spanOf(*c.Span)) {
			a.fail("course, unread: %s lacked a value to test in %s, and lists only %+v", a.describe(c.Alert), a.relative(blank), c.Alert.Unread)
		}
	}
	return lacked
}

// memberGaps returns where some sensor of an alert's group has no sample that still holds.
func memberGaps(c *api.Course, o *offline) (gaps sample.Spans) {
	if c.Alert.Sensor != 0 {
		return nil
	}
	for _, key := range o.Keys(0, c.Alert.Key) {
		var held sample.Spans
		for _, p := range o.Read(0, key) {
			held.Put(sample.Span{From: p.Time - 1, To: p.Time + plan.StaleAfter(o.Condition.Read)})
		}
		gaps = gaps.Union(held.Holes(spanOf(*c.Span)))
	}
	return gaps
}

func stretched(spans sample.Spans, by sample.Time) (out sample.Spans) {
	for _, span := range spans {
		out.Put(sample.Span{From: span.From, To: span.To + by})
	}
	return out
}

// checkCurve holds the points, the worst and latest values and the onset against the oracle's tested values.
func (a *audit) checkCurve(c *api.Course, o *offline) {
	alert, span, steps := c.Alert, spanOf(*c.Span), len(o.Steps)
	o.from = 0 // A course reads from before its rule began too.
	var unsure, lifeless sample.Spans
	for _, s := range a.inputs(o.Rule, alert.Key) {
		if s.kind.OnChange && s.gateway.protocol != batch { // The farm restates it only between signs of life, and the oracle through a gap too.
			for _, gap := range s.gateway.events {
				if pause := s.gateway.pauseAround(eventSpan(gap).From); gap.Type == sim.Gap && pause.Len() > plan.Stale {
					lifeless = lifeless.Add(pause)
				}
			}
		}
		for _, x := range s.readings {
			if x.inDoubt() || x.late > 0 {
				unsure.Put(sample.Span{From: x.at - plan.Tick, To: x.at + o.LookBack() + plan.Stale})
			}
		}
	}
	unsure = unsure.Union(a.checkUnread(c, o, unsure.Union(lifeless)))
	step := sample.Time(c.StepSeconds) * second
	sent, given := map[sample.Time]api.CoursePoint{}, map[sample.Time]api.CoursePoint{}
	var members [][]oracle.Point
	mustHave := map[sample.Time]bool{}
	for _, key := range o.Members(steps, alert.Key) {
		tested := o.Tested(key)
		members = append(members, tested)
		for _, p := range tested {
			if span.Has(p.Time) && step > 0 && !math.IsNaN(p.Value) {
				if !lifeless.Meets(instant(p.Time)) {
					mustHave[(p.Time-1)/step] = true
				}
				v := api.Float(p.Value)
				if have, ok := sent[(p.Time-1)/step]; ok {
					sent[(p.Time-1)/step] = api.CoursePoint{Low: min(have.Low, v), High: max(have.High, v)}
				} else {
					sent[(p.Time-1)/step] = api.CoursePoint{Low: v, High: v}
				}
			}
		}
	}
	for _, p := range c.Points {
		given[sample.Time(p.Time-1)/step] = p
	}
	agree := func(x, y api.Float) bool { return x == y || steps > 0 && o.Agree(steps, float64(x), float64(y)) }
	for n := span.From / step; n*step < span.To; n++ {
		want, isWanted := sent[n]
		got, isGiven := given[n]
		within := sample.Span{From: n * step, To: (n + 1) * step}
		if isExcused := unsure.Meets(within) || !isGiven && !mustHave[n]; !isExcused && (isWanted != isGiven || !agree(want.Low, got.Low) || !agree(want.High, got.High)) {
			a.fail("course, point: %s has %v to %v (%t) from %s, and what was sent gives %v to %v (%t)", a.describe(alert), got.Low, got.High, isGiven, a.relative(within), want.Low, want.High, isWanted)
			return
		}
	}
	isTested := func(v *api.TestedValue) bool {
		return unsure.Meets(instant(sample.Time(v.Time))) || slices.ContainsFunc(slices.Concat(members...), func(p oracle.Point) bool {
			return p.Time == sample.Time(v.Time) && span.Has(p.Time) && agree(api.Float(p.Value), v.Value)
		})
	}
	if len(c.Points) == 0 {
		return
	}
	test := o.Tests[slices.IndexFunc(o.Tests, func(t plan.Test) bool { return t.Severity == severityOf(alert) && t.Check != plan.Silent })]
	isWorse := func(p api.CoursePoint) bool {
		return test.Check == plan.Above && p.High > alert.Worst.Value || test.Check == plan.Below && p.Low < alert.Worst.Value
	}
	if (test.Check == plan.Above || test.Check == plan.Below) && (alert.Worst == nil || !isTested(alert.Worst) || slices.ContainsFunc(c.Points, isWorse)) {
		a.fail("course, worst: %s has %+v", a.describe(alert), alert.Worst)
	}
	if alert.Latest == nil || !isTested(alert.Latest) || alert.Latest.Time < c.Points[len(c.Points)-1].Time-api.Time(plan.Stale) {
		a.fail("course, latest: %s has %+v", a.describe(alert), alert.Latest)
	}
	a.checkOnset(alert, &test, members, unsure)
}

// checkOnset wants the first of the values that were beyond a limit, with no break, up to the alert.
func (a *audit) checkOnset(alert api.Alert, test *plan.Test, members [][]oracle.Point, unsure sample.Spans) {
	at, want := sample.Time(alert.Time), sample.Forever
	if test.Times > 0 || test.Check != plan.Above && test.Check != plan.Below || unsure.Meets(sample.Span{From: at - test.For - 2*plan.Stale, To: at}) {
		return
	}
	for _, tested := range members {
		since, last := sample.Forever, sample.Time(0)
		for _, p := range tested {
			switch isBeyond := test.Check == plan.Above && p.Value > test.High || test.Check == plan.Below && p.Value < test.Low; {
			case p.Time > at:
			case !isBeyond:
				since = sample.Forever
			case since == sample.Forever || p.Time-last > plan.Stale:
				since, last = p.Time, p.Time
			default:
				last = p.Time
			}
		}
		if last-since >= test.For {
			want = min(want, since)
		}
	}
	if isAnothers := at-want > test.For+plan.Stale+plan.Tick; isAnothers || want == sample.Forever {
		want = 0
	}
	if got := sample.Time(alert.Onset); got != want {
		a.fail("course, onset: %s has it at %s, and what was sent gives %s", a.describe(alert), a.when(got), a.when(want))
	}
}

// linked lists headquarters' linked snapshots of onsets and ends.
func (r *run) linked() []api.Alert {
	found, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{Linked: true})
	r.check(err)
	return slices.DeleteFunc(found, func(a api.Alert) bool { return a.ByHand.Reason == api.LinkOddest })
}
