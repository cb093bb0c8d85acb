package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// audit is one check of the promises. It knows what the gateways sent and were told, the
// script's faults, and what the API says. Each violation begins with its promise and a word.
type audit struct {
	*run
	// horizon is the farm time up to which the samples are judged.
	horizon    sample.Time
	runs       map[ruleAt]*offline
	reachedBy  map[*sensor][]sample.Time
	stamped    map[*sensor]map[sample.Time][]*reading
	violations []string
	isForged   bool                    // It is of a forgery, so every check runs.
	faulted    map[[2]string]bool      // By alert and promise.
	unjudged   map[[2]int]sample.Spans // By farm and rule, as is held.
	held       map[[2]int]sample.Spans
	predated   map[[2]int]*api.Predated
	ambiguous  map[[2]int][]api.Ambiguous
	began      map[[2]int]sample.Time
	closing    []*machine // See checkCuts.
	// waits keeps what heldWaits has found.
	waits map[*gateway]sample.Spans
}

type ruleAt struct {
	farm int
	text string
}

func (r *run) newAudit() *audit {
	a := &audit{run: r, horizon: sample.Now() - 5*second, runs: map[ruleAt]*offline{}, reachedBy: map[*sensor][]sample.Time{}, faulted: map[[2]string]bool{}}
	a.unjudged, a.stamped = map[[2]int]sample.Spans{}, map[*sensor]map[sample.Time][]*reading{}
	a.ambiguous, a.held = map[[2]int][]api.Ambiguous{}, map[[2]int]sample.Spans{}
	a.predated, a.began = map[[2]int]*api.Predated{}, map[[2]int]sample.Time{}
	for _, h := range r.habits() {
		a.horizon = min(a.horizon, sample.Now()-5*second-h.every)
	}
	for _, alert := range r.listed {
		a.horizon = max(a.horizon, min(sample.Time(alert.Time), sample.Now()))
	}
	return a
}

func (a *audit) fail(format string, args ...any) {
	a.violations = append(a.violations, fmt.Sprintf(format, args...))
}

// failIn reports the first breach of each promise in a record.
func (a *audit) failIn(rec *record, promise, format string, args ...any) {
	if key := [2]string{rec.Alert.ID, promise}; !a.faulted[key] {
		a.faulted[key] = true
		a.fail("%s: the %s record %d of %s %s", promise, rec.Alert.State, rec.Alert.Revision, a.describe(rec.Alert), fmt.Sprintf(format, args...))
	}
}

func (r *run) describe(a api.Alert) string {
	return fmt.Sprintf("%s (%s %s of rule %d on farm %d turbine %d sensor %d at %s, raised at %s, in %s)", a.ID, cmp.Or(a.Standing, api.Confirmed),
		a.Severity, a.Rule, a.Farm, a.Turbine, a.Sensor, r.when(sample.Time(a.Time)), r.when(sample.Time(a.Raised)), cmp.Or(a.Snapshot, "no snapshot"))
}

// audit returns what is wrong now. Unless it is the last, it checks only what waiting could
// put right, and downloads few samples.
func (r *run) audit(last bool) (violations []string) {
	if last { // The check of the feeds goes by the samples' times too, and may have stopped each earlier audit short of those.
		dates, a := r.readDates(), r.newAudit()
		r.sent.mu.Lock()
		a.takeDates(dates)
		r.sent.mu.Unlock()
	}
	alerts, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	if err != nil {
		return []string{"promise 3, late: headquarters lists no alerts: " + err.Error()}
	}
	slices.Reverse(alerts)
	slices.SortStableFunc(alerts, func(a, b api.Alert) int { return cmp.Compare(a.Time, b.Time) })
	r.listed, r.alerts = alerts, slices.DeleteFunc(slices.Clone(alerts), func(a api.Alert) bool { return !stands(a) })
	a := r.newAudit()
	a.checkFeeds()
	a.checkMachines()
	defer func() { violations = append(violations, a.awaitCuts(a.openCuts)...) }() // Last, since time passes.
	if !last && len(a.violations) > 0 {
		return a.violations
	}
	a.fetchUnjudged()
	records, dates := a.fetchRecords(last), r.readDates()

	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	a.takeDates(dates)
	a.checkRecords(records)
	if !last {
		a.awaitPausedRevisions(records)
	}
	if last || len(a.violations) == 0 {
		a.checkAlerts()
		a.checkGateways(last)
	}
	if last {
		a.checkTimes()
		a.violations = append(a.violations, r.traffic.violations()...)
	}
	return a.violations
}

// fetchRecords downloads every record that is partial, revised or of a withdrawn alert, and up to 16 others. Or else it gets only what the partial ones lack.
func (a *audit) fetchRecords(whole bool) (records []*record) {
	stride := len(a.listed)/16 + 1
	for i, alert := range a.listed {
		fetch := a.fetchPicture
		switch {
		case alert.Revision == 0:
			a.fail("promise 3, late: %s is still %s", a.describe(alert), alert.State)
			continue
		case whole && (i%stride == 0 || alert.State == api.Partial || alert.Revision > 1 || !stands(alert)):
			fetch = a.fetchAll
		case !whole && a.mayAwaitALeftOverDoubt(alert):
			fetch = a.fetchAll
		case alert.State != api.Partial:
			continue
		case a.sent.steppedOver(alert): // Only its samples show whether a revision with the second run is still to come.
			fetch = a.fetchAll
		}
		rec, err := fetch(alert)
		if err != nil {
			a.fail("promise 2, unreadable: %s: %v", a.describe(alert), err)
			continue
		}
		records = append(records, rec)
	}
	return records
}

// mayAwaitALeftOverDoubt reports whether a complete record's revision may still rightly be held, so that only its samples show whether the story can end.
// A field sample of its window has come since it was saved, and its farm has just recovered. An edge that loses a lane can leave a minute's doubt of its times.
func (a *audit) mayAwaitALeftOverDoubt(alert api.Alert) bool {
	if alert.State != api.Complete || !a.troubled(alert.Farm).Meets(sample.Span{From: sample.Now() - minute, To: sample.Now()}) {
		return false
	}
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	cameSince := func(x *reading) bool { return x.acked > sample.Time(alert.Saved) }
	for _, s := range a.sent.sensors {
		if s.Farm == alert.Farm && s.gateway.protocol != batch && slices.ContainsFunc(s.in(window(alert)), cameSince) {
			return true
		}
	}
	return false
}

func (a *audit) checkRecords(records []*record) {
	for _, rec := range records { // First, since what any record has was kept.
		a.identify(rec)
	}
	for _, rec := range records {
		a.checkReasons(rec)
		a.checkStaysComplete(rec)
		a.checkUnsure(rec)
		if rec.samples != nil {
			a.checkRaw(rec)
			a.checkOutdated(rec)
			a.checkDerived(rec)
			a.checkValue(rec)
			a.checkRevisions(rec)
		}
	}
}

// awaitPausedRevisions keeps a story going while a record's next revision may be waiting out its pause, with a sample that was
// never acknowledged. Only the last audit downloads other records' samples, and so finds that the farm has that one.
// The pause counts from the record's last revision, or from the news that a later one of any record may have brought.
func (a *audit) awaitPausedRevisions(records []*record) {
	const pause = 17 * second // The 15 s of docs/snapshots.md, and time to write it.
	var lastSaved api.Time
	for _, alert := range a.listed {
		lastSaved = max(lastSaved, alert.Saved)
	}
	for _, rec := range records {
		isPaused := (rec.Alert.Revision > 1 || rec.Alert.Saved < lastSaved) && sample.Now() < sample.Time(lastSaved)+pause
		if isPaused && slices.ContainsFunc(rec.Missing, a.hasSampleInDoubt) {
			a.fail("promise 4, revised: %s may have another revision to come", a.describe(rec.Alert))
		}
	}
}

func (a *audit) hasSampleInDoubt(m api.Missing) bool {
	from := a.sent.sensors[m.Stream]
	return from != nil && slices.ContainsFunc(from.in(spanOf(m.Span)), (*reading).inDoubt)
}

// checkFeeds compares all that any machine has shown with what headquarters has.
func (a *audit) checkFeeds() {
	a.checkLastWords()
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	a.violations = append(a.violations, a.feeds.violations...)
	listed := map[string]api.Alert{}
	for _, alert := range a.listed {
		listed[alert.ID] = alert
	}
	for _, h := range a.feeds.inOrder {
		alert, ok := listed[h.first.ID]
		switch {
		case !ok:
			a.fail("promise 8, vanished: %s was shown at %s, and headquarters lacks it", a.describe(h.first), a.when(cmp.Or(h.atFarm, h.atHQ)))
		case h.snapshot != "" && h.snapshot != alert.Snapshot || alert.Snapshot == "" && a.hasQuorum(alert.Farm):
			a.fail("promise 1, id: %s was shown in the snapshot %q", a.describe(alert), h.snapshot)
		case h.revision > alert.Revision:
			a.fail("promise 2, unsaved: %s was shown saved at revision %d, and is %s at %d", a.describe(alert), h.revision, alert.State, alert.Revision)
		case !stands(alert) && !a.gotWhatItLacked(h) && !a.alertWasSurprised(alert) && !a.wasBeforeMending(alert.Raised):
			a.fail("promise 8, withdrawn: %s had been shown as confirmed on all of its input that ever came, and without %v", a.describe(alert), h.confirmedWithout)
		}
	}
}

// hasQuorum reports whether most of a farm's edges are running.
func (r *run) hasQuorum(farm int) bool {
	var running int
	for _, m := range r.groups[farm].machines {
		if m.process != nil {
			running++
		}
	}
	return running > r.edges/2
}

// checkGateways wants every sample taken: none refused, and none left waiting once the faults are over (promise 10).
func (a *audit) checkGateways(last bool) {
	if last && len(a.sent.refusals) > 0 {
		a.fail("promise 10, refused: %d messages of well-formed samples were refused. The first: %s", len(a.sent.refusals), a.sent.refusals[0])
	}
	patience := 5 * second
	if !last { // The story must not end on a gateway that is only just within the limit, and still catching up.
		patience = 3 * second
	}
	for _, g := range a.sent.gateways {
		readings := g.kinds[0][0].readings
		i := slices.IndexFunc(readings, func(x *reading) bool { return x.acked == 0 && x.abandoned == 0 })
		if i >= 0 && readings[i].taken < a.horizon-g.every-patience {
			a.fail("promise 10, waiting: %s still waits for the acknowledgement of %s", g.addr, a.tell(readings[i]))
		}
	}
}

// checkMachines checks that every machine that runs has recovered, and that farms owe nothing.
func (a *audit) checkMachines() {
	whole := a.isWhole()
	for _, g := range a.groups {
		for _, m := range g.machines {
			if m.process == nil || m.retiring || g.farm != 0 && !a.hasQuorum(g.farm) {
				continue
			}
			ctx, cancel := context.WithTimeout(a.ctx, time.Second)
			fleet, err := m.api.Fleet(ctx)
			cancel()
			switch {
			case err != nil || fleet.Problem != "":
				a.fail("recovery, machine: %s has not recovered: %s %v", m.name, fleet.Problem, err)
			case g.farm != 0 && whole:
				a.checkCuts(m, fleet.Farms[0].OpenCuts)
			}
		}
	}
}
