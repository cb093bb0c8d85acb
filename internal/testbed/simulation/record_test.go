package simulation

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// record is an alert's latest record, as headquarters serves it.
type record struct {
	*api.Picture
	before []*record // The earlier revisions, if its samples were downloaded.
	// unmended has those instead that may have gone by times which an admin has since corrected.
	unmended []*record
	// samples is nil if it was not downloaded.
	samples map[api.Stream][]api.Sample
	// readings has what was sent for each raw sample, or nil for one that was not.
	readings map[api.Stream][]*reading
}

func spanOf(s api.Span) sample.Span {
	return sample.Span{From: sample.Time(s.After), To: sample.Time(s.Through)}
}

func window(a api.Alert) sample.Span {
	if a.ByHand != nil {
		return spanOf(a.ByHand.Window)
	}
	return plan.Window(sample.Time(a.Time))
}

func (r *run) fetchPicture(alert api.Alert) (*record, error) {
	picture, err := r.groups[0].api.Picture(r.ctx, alert.ID, 0)
	return &record{Picture: &picture}, err
}

func (r *run) fetchAll(alert api.Alert) (*record, error) {
	rec, err := r.download(alert.ID, 0)
	if err != nil {
		return nil, err
	}
	for revision := 1; revision < rec.Alert.Revision; revision++ {
		before, err := r.download(alert.ID, revision)
		if err != nil {
			return nil, err
		}
		if r.wasBeforeMending(before.Alert.Saved) {
			rec.unmended = append(rec.unmended, before)
		} else {
			rec.before = append(rec.before, before)
		}
	}
	return rec, nil
}

// listed returns the spans that a record says a stream lacks.
func (rec *record) listed(stream api.Stream) (spans sample.Spans) {
	for _, m := range rec.Missing {
		if m.Covers(stream) {
			spans = spans.Add(spanOf(m.Span))
		}
	}
	return spans
}

// streams lists those that were downloaded, in a fixed order.
func (rec *record) streams() (all []api.Stream) {
	for stream := range rec.samples {
		all = append(all, stream)
	}
	sort.Slice(all, func(i, j int) bool { return all[i].String() < all[j].String() })
	return all
}

// identify finds each raw sample in the log, and checks it against what was sent (promise 6).
func (a *audit) identify(rec *record) {
	for _, stream := range rec.streams() {
		if stream.Step > 0 {
			continue
		}
		stamped, seen := a.byStamp(a.sent.sensors[stream]), make(map[*reading]bool, len(rec.samples[stream]))
		for _, s := range rec.samples[stream] {
			x := a.identifyOne(rec, &s, stamped[sample.Time(s.Source)], seen)
			rec.readings[stream] = append(rec.readings[stream], x)
		}
	}
}

func (a *audit) byStamp(s *sensor) map[sample.Time][]*reading {
	if s != nil && a.stamped[s] == nil {
		stamped := make(map[sample.Time][]*reading, len(s.readings))
		for _, x := range s.readings {
			stamped[x.stamp] = append(stamped[x.stamp], x)
		}
		a.stamped[s] = stamped
	}
	return a.stamped[s]
}

func (a *audit) identifyOne(rec *record, s *api.Sample, sameStamp []*reading, seen map[*reading]bool) (found *reading) {
	isRestated, at := s.Quality&api.Restated != 0, sample.Time(s.Time)
	for _, x := range sameStamp {
		isSame := x.sent != 0 && float64(x.value) == float64(s.Value) && x.keptQuality() == s.Quality&^api.Restated
		hasItsNumber := x.sensor.gateway.protocol != batch || x.boot == s.Incarnation && x.seq == s.Seq
		if isSame && hasItsNumber && (found == nil || seen[found] != isRestated || !isRestated && x.fitsBetter(found, at)) {
			found = x
		}
	}
	if found == nil {
		a.failIn(rec, "promise 6, not sent", "has %v = %v, quality %d, stamped %s, incarnation %d number %d, and no such sample was sent",
			s.Stream, float64(s.Value), s.Quality, a.when(sample.Time(s.Source)), s.Incarnation, s.Seq)
		return nil
	}
	found.shown = true
	if isRestated {
		a.checkRestated(rec, found, at)
		return found
	}
	a.checkTiming(rec, s, found)
	isDeclared := func(c api.Clock) bool {
		nudge := s.Offset - c.Offset // Keeps it apart from samples with the same time.
		return c.Farm == s.Stream.Farm && c.Turbine == s.Stream.Turbine && 0 <= nudge && nudge < int64(milli) && spanOf(c.Span).Has(at)
	}
	switch {
	case seen[found]:
		a.failIn(rec, "promise 6, twice", "has a sample twice: %s", a.tell(found))
	case at < found.at || at > found.latest():
		a.failIn(rec, "promise 6, shifted", "dates a sample %s, by an offset of %v s: %s", a.when(at), sample.Time(s.Offset).Seconds(), a.tell(found))
	case max(s.Offset, -s.Offset) >= int64(milli) && !slices.ContainsFunc(rec.Clocks, isDeclared):
		a.failIn(rec, "promise 6, shifted", "doesn't declare the offset of %v s: %s", sample.Time(s.Offset).Seconds(), a.tell(found))
	}
	seen[found] = true
	return found
}

// fitsBetter reports whether a sample of some time is rather this reading than its twin. The farm keeps only one of two that it dates alike.
func (x *reading) fitsBetter(twin *reading, at sample.Time) bool {
	return x.at == at && (twin.at != at || distance(x.taken, at) <= distance(twin.taken, at))
}

// checkRestated wants a restated value to be the one that stood. Where a restart set the clock back, each run has its own.
func (a *audit) checkRestated(rec *record, x *reading, at sample.Time) {
	for _, later := range x.sensor.readings[slices.Index(x.sensor.readings, x)+1:] {
		ofAnotherRun := later.boot != x.boot && at <= x.sensor.restatedThrough[x.boot]
		if later.kept() && later.latest() < at && !ofAnotherRun {
			a.failIn(rec, "promise 6, outdated", "restates %v at %s, after the change to %s", x.value, a.when(at), a.tell(later))
			return
		}
	}
}

// checkRaw wants every sample that was kept, and every hole listed (promises 4, 6 and 10).
func (a *audit) checkRaw(rec *record) {
	due := map[*sensor]sample.Spans{}
	var order []*sensor
	for _, part := range rec.Raw {
		span := spanOf(part.Span)
		if span.Clip(window(rec.Alert)) != window(rec.Alert) {
			a.failIn(rec, "promise 6, window", "has a part from %s, which doesn't span its window", a.relative(span))
		}
		for _, s := range a.sensorsOf(part) {
			if due[s] == nil {
				order = append(order, s)
			}
			due[s] = due[s].Add(span)
		}
	}
	a.checkScope(rec, due)
	for _, s := range order {
		a.checkKept(rec, s, due[s][0])
		a.checkHoles(rec, s, due[s][0])
	}
}

// checkScope wants the streams that the rule reads on the alert's turbine, those that it names, and its last step.
func (a *audit) checkScope(rec *record, due map[*sensor]sample.Spans) {
	alert, text := rec.Alert, rec.Provenance.Rule.Text
	rule := a.ruleOn(alert.Farm, text)
	wanted := slices.DeleteFunc(a.inputs(rule, alert.Key), func(s *sensor) bool {
		isAnothersKind := alert.Sensor != 0 && len(rule.Steps) == 0 && s.Kind != alert.Kind
		return !s.kind.OfFarm && (alert.Turbine != 0 && s.Turbine != alert.Turbine || isAnothersKind)
	})
	for _, related := range a.planOf(text).Related {
		for _, g := range a.sent.gateways {
			isNear := g.farm == alert.Farm && (g.turbine == alert.Turbine || related.From == plan.Farm)
			for _, sensors := range g.kinds {
				if (isNear || slices.Contains(related.Farms, g.farm)) && slices.Contains(related.Kinds, sensors[0].kind.ID) {
					wanted = append(wanted, sensors...)
				}
			}
		}
	}
	for _, s := range wanted {
		if due[s] == nil {
			a.failIn(rec, "promise 4, scope", "leaves out %v", s)
		}
	}
	hasLastStep := slices.ContainsFunc(rec.Derived, func(d api.Derived) bool { return d.Stream.Step == len(rule.Steps) })
	if len(rule.Steps) > 0 && !hasLastStep {
		a.failIn(rec, "promise 4, scope", "leaves out its rule's last step")
	}
}

func (r *run) sensorsOf(parts ...api.Part) (sensors []*sensor) {
	for _, part := range parts {
		for _, turbine := range part.Turbines {
			for _, kind := range part.Kinds {
				for id := (api.Stream{Farm: part.Farm, Key: api.Key{Turbine: turbine, Kind: kind, Sensor: 1}}); r.sent.sensors[id] != nil; id.Sensor++ {
					sensors = append(sensors, r.sent.sensors[id])
				}
			}
		}
	}
	return sensors
}

func (a *audit) checkKept(rec *record, s *sensor, span sample.Span) {
	if s.isRounded() {
		a.checkRoundedSilences(rec, s)
		a.checkOrderWithinSeconds(rec, s)
	}
	listed, there := rec.listed(s.Stream), make(map[twin]bool, len(rec.readings[s.Stream]))
	lacking := listed.Minus(s.overlaps) // In an overlap, a listed span declares the step.
	for i, x := range rec.readings[s.Stream] {
		if got := rec.samples[s.Stream][i]; x != nil && got.Quality&api.Restated == 0 && lacking.Meets(instant(sample.Time(got.Time))) {
			a.failIn(rec, "promise 4, listed", "lists as missing a sample that it has: %s", a.tell(x))
		}
		if x != nil {
			there[x.twin()] = true
		}
	}
	start := window(rec.Alert).From
	var standing *reading // A report-on-change sensor's value at the window's start.
	for _, x := range s.readings {
		if s.kind.OnChange && x.kept() && x.latest() <= start {
			standing = x
		}
		isDue := x.kept() && x.within(span)
		isListed := lacking.Meets(sample.Span{From: x.at - 1, To: x.latest()}) // Then its reason is checked.
		if isDue && !there[x.twin()] && !isListed {
			a.failIn(rec, "promise 4, unlisted", "neither has nor lists %s", a.tell(x))
		}
	}
	if standing != nil && !there[standing.twin()] && !listed.Meets(instant(start+1)) {
		a.failIn(rec, "promise 4, unlisted", "neither has nor lists the value at its window's start: %s", a.tell(standing))
	}
}

// checkHoles wants numbers that rise by one, and the record to list where the source lost samples or restarted.
func (a *audit) checkHoles(rec *record, s *sensor, span sample.Span) {
	listed, samples, readings := rec.listed(s.Stream), rec.samples[s.Stream], rec.readings[s.Stream]
	if s.kind.OnChange || slices.Contains(readings, nil) {
		return
	}
	for i := 1; i < len(samples); i++ {
		before, got := samples[i-1], samples[i]
		between := sample.Span{From: sample.Time(before.Time), To: sample.Time(got.Time)}
		wereNeighbours := readings[i].boot == readings[i-1].boot && readings[i].seq == readings[i-1].seq+1
		areNeighbours := got.Incarnation == before.Incarnation && got.Seq == before.Seq+1
		// A field protocol has no numbers, so only a long enough pause shows a loss or a restart.
		shows := s.gateway.protocol == batch || between.Len() > 3*s.gateway.model.Step(s.kind.ID)/2
		if (!areNeighbours || !wereNeighbours && shows) && !listed.Meets(between) && !rec.restartsAt(s, before.Time) {
			a.failIn(rec, "promise 6, contiguous", "goes from number %d of incarnation %d to number %d of incarnation %d, and lists no gap from %s, before %s",
				before.Seq, before.Incarnation, got.Seq, got.Incarnation, a.relative(between), a.tell(readings[i]))
		}
	}
	for _, overlap := range s.keptOverlaps().Clip(span) {
		isOffsetThere := func(c api.Clock) bool {
			return c.Farm == s.Farm && c.Turbine == s.Turbine && !spanOf(c.Span).Clip(overlap).Empty()
		}
		if overlap.Len() > 3*beat && !listed.Meets(overlap) && !slices.ContainsFunc(rec.Clocks, isOffsetThere) && !rec.hasOnlyExchanges(s, overlap) && !s.gateway.hasOnlyResends(overlap) {
			a.failIn(rec, "promise 6, contiguous", "doesn't declare that %v has two runs of samples from %s", s, a.relative(overlap))
		}
	}
	// At a span's ends, docs/snapshots.md lets up to three spacings pass if times are irregular.
	margin := s.gateway.model.Step(s.kind.ID)
	isDrawnUntimed := s.gateway.untimed && a.seed >= firstOfUntimed // Its faults may make arrivals irregular just there.
	if s.gateway.ownStamps || isDrawnUntimed {
		margin *= 3
	}
	ends := []sample.Span{span}
	if len(samples) > 0 {
		ends = []sample.Span{{From: span.From, To: sample.Time(samples[0].Time)}, {From: sample.Time(samples[len(samples)-1].Time), To: span.To}}
	}
	for _, end := range ends {
		if end.Len()-rec.leapIn(s, end) > margin && !listed.Meets(end) {
			a.failIn(rec, "promise 4, unlisted", "has nothing of %v from %s, and doesn't say so", s, a.relative(end))
		}
	}
}

// restartsAt reports whether a record lists a restart that took no time, just after a sample.
func (rec *record) restartsAt(s *sensor, at api.Time) bool {
	return slices.ContainsFunc(rec.Missing, func(m api.Missing) bool {
		return m.Covers(s.Stream) && m.Reason == "source_restarted" && m.After == at && m.Through == at
	})
}

// leapIn returns how much of a span a sensor's times leap over, between two samples that were taken in a row.
// Nothing is missing there. It counts as far as the record notes the clock's step, or its offsets show it.
// A farm can't know that a field gateway lost nothing, so there it must be too short for another sample.
func (rec *record) leapIn(s *sensor, span sample.Span) sample.Time {
	i := s.through(span.From)
	if i == 0 || i == len(s.readings) {
		return 0
	}
	before, after := s.readings[i-1], s.readings[i]
	if !before.kept() || !after.kept() || after.boot != before.boot || after.seq != before.seq+1 {
		return 0
	}
	leap := max(0, after.at-before.at-(after.taken-before.taken))
	if s.gateway.protocol != batch && leap > s.gateway.model.Step(s.kind.ID)/2 {
		return 0
	}
	if after.at-after.stamp != before.at-before.stamp {
		return leap
	}
	var noted sample.Spans
	for _, t := range rec.Timings {
		if t.Timing == api.Stepped && t.Covers(s.Stream) {
			noted = noted.Add(spanOf(t.Span))
		}
	}
	return min(leap, noted.Clip(span).Len())
}

// checkDerived wants each derived sample's causes, and the value that the samples kept give (promise 5).
func (a *audit) checkDerived(rec *record) {
	type numbered struct {
		api.Stream
		incarnation uint32
		seq         uint64
	}
	have := map[numbered]bool{}
	for stream, samples := range rec.samples {
		for _, s := range samples {
			have[numbered{stream, s.Incarnation, s.Seq}] = true
		}
	}
	for _, listed := range rec.Derived {
		if len(rec.samples[listed.Stream]) == 0 && len(rec.listed(listed.Stream)) == 0 {
			a.failIn(rec, "promise 4, unlisted", "neither has nor lists %v", listed.Stream)
		}
	}
	for _, stream := range rec.streams() {
		for _, s := range rec.samples[stream] {
			for _, r := range s.Consumed {
				if !have[numbered{r.Stream, r.Incarnation, r.First}] || !have[numbered{r.Stream, r.Incarnation, r.Last}] {
					a.failIn(rec, "promise 5, cause", "has %v at %s, and lacks its causes %d to %d of %v", stream, a.when(sample.Time(s.Time)), r.First, r.Last, r.Stream)
				}
			}
		}
		if stream.Step > 0 {
			a.checkOutputs(rec, stream)
		}
	}
}

func (a *audit) checkOutputs(rec *record, stream api.Stream) {
	key := ruleAt{rec.Alert.Farm, rec.Provenance.Rule.Text}
	if a.runs[key] == nil {
		a.runs[key] = a.offline(key.farm, key.text, nil)
	}
	o := a.runs[key]
	want := o.read(stream.Step, stream.Key)
	whole := a.origin - 3*second + o.LookBack() // Before this, a step may reach back to before its rule was in force.
	for _, s := range rec.samples[stream] {
		at := sample.Time(s.Time)
		i := sort.Search(len(want), func(i int) bool { return want[i].Time >= at })
		if i == len(want) || at < whole && (math.IsNaN(float64(s.Value)) || at < a.origin) {
			continue
		}
		if !o.Agree(stream.Step, want[i].Value, float64(s.Value)) || want[i].Time != at {
			a.failIn(rec, "promise 5, value", "has %v = %v at %s, and the samples kept give %v%s", stream, float64(s.Value), a.when(at), want[i].Value, a.skips(rec))
		}
	}
}

// checkValue wants a complete record to show what its samples give at the alert's time. That is
// the alert's value, unless the alert was withdrawn. What a partial one shows must be right too (promise 5).
func (a *audit) checkValue(rec *record) {
	alert, shown := rec.Alert, rec.Provenance.RecomputedValue
	rule := a.ruleOn(alert.Farm, rec.Provenance.Rule.Text)
	isComplete := alert.State == api.Complete
	if rule.SilentAt(severityOf(alert)) || !isComplete && shown == nil {
		return
	}
	if shown == nil || isComplete && stands(alert) && *shown != alert.Value {
		a.failIn(rec, "promise 5, trigger", "doesn't show that its samples give its value, %v", float64(alert.Value))
		return
	}
	for _, stream := range rec.streams() {
		isTested := stream.Step == len(rule.Steps) && (alert.Turbine == 0 || stream.Turbine == alert.Turbine)
		given := valueAt(rec.samples[stream], alert.Time)
		if unknown := (sample.Span{From: window(alert).From, To: sample.Time(alert.Time)}); stream.Step == 0 && rec.listed(stream).Covers(unknown) && a.whole.Kinds[stream.Kind].OnChange {
			given = math.NaN() // A switch's record begins with its last change, even if that no longer holds.
		}
		if isTested && (given == float64(*shown) || math.IsNaN(given) && math.IsNaN(float64(*shown))) {
			return
		}
	}
	a.failIn(rec, "promise 5, trigger", "says that its samples give %v, and none that its rule tests has that value then", float64(*shown))
}

// valueAt returns the latest of some samples at a time, as a rule sees it.
func valueAt(samples []api.Sample, at api.Time) float64 {
	n := sort.Search(len(samples), func(i int) bool { return samples[i].Time > at })
	if n == 0 || samples[n-1].Quality&^api.Restated != 0 {
		return math.NaN()
	}
	return float64(samples[n-1].Value)
}

// skips words the input that a record says its rule went without.
func (r *run) skips(rec *record) (text string) {
	for _, skip := range rec.Provenance.Skips {
		text += fmt.Sprintf("; it skipped kind %d of turbine %d from %s", skip.Kind, skip.Turbine, r.relative(spanOf(skip.Span)))
	}
	return text
}
