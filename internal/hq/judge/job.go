package judge

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// openGrace is how long gaps that may yet be filled delay a partial record. A
	// blip then ends as one complete record.
	openGrace = 10 * sample.Second
	// giveUp is how long after its last revision an alert stops waiting in memory.
	giveUp = 30 * 24 * sample.Hour
	// First records can all fall due at once, and take time to write. So they start
	// earlier by leadPerJob for each alert that has none, up to longestLead.
	leadPerJob, longestLead = sample.Millisecond / 2, 2 * sample.Minute
)

// job is one alert that may get another revision.
type job struct {
	id     records.AlertID
	row    index.Record[index.Row]
	scope  *assemble.Scope // Nil until the alert is committed.
	blocks []*block        // One for each of scope.Parts.
	// restated counts the changes to the alert that bear on its record: to its seals, value or standing.
	restated   int
	unanswered map[share]*records.Cut // Its judge's.
	connection func(farm int) uint64  // The same.

	busy     bool        // Its record is being written.
	deriving sample.Time // Since when its steps are being recomputed, or zero.
	wake     sample.Time // When to consider it again, if nothing else happens.

	seen      seen
	standing  standing    // As decide last found it.
	gapsSince sample.Time // When nothing but gaps was first left.
	newsSince sample.Time // When something first changed that no revision has.
	heldSince sample.Time // Since when it has waited only for its farm's check, or zero.
	isInDoubt bool        // It lacks only its farm's word that its times are settled.
	pace      pace
	saved     int // The version at the last attempt that saved, or found nothing new.
	derived   *derived
	// recordNext says that its steps were last recomputed because a record was due.
	recordNext bool
}

// row takes in the latest of an alert.
func (j *judge) row(row index.Record[index.Row]) {
	id := records.AlertID(index.Number(row.Key))
	old := j.jobs[id]
	if old != nil && !old.row.Value.Recorded() {
		j.unrecorded.Add(-1)
	}
	if row.Value.Open && !row.Value.Recorded() {
		j.unrecorded.Add(1)
	}
	if old != nil && row.Value.Open && old.row.Value.Committed() == row.Value.Committed() {
		if !index.SameVerdict(&old.row.Value.Alert, &row.Value.Alert) || checksAll(&old.row.Value.Alert) != checksAll(&row.Value.Alert) {
			old.restated++
		}
		old.row, j.touched[old] = row, struct{}{}
		return
	}
	if old != nil {
		j.drop(old)
	}
	if row.Value.Open {
		j.open(id, row)
	}
}

func (j *judge) drop(old *job) {
	delete(j.jobs, old.id)
	delete(j.touched, old)
	for _, b := range old.blocks {
		j.leave(old, b)
	}
}

func (j *judge) open(id records.AlertID, row index.Record[index.Row]) {
	fresh := &job{id: id, row: row, saved: -1, unanswered: j.unanswered, connection: j.Connection}
	if row.Value.Committed() {
		var err error
		if fresh.scope, err = j.Scope(&row.Value.Alert); err != nil {
			j.stop(err)
			return
		}
		for i := range fresh.scope.Parts {
			fresh.blocks = append(fresh.blocks, j.join(fresh, &fresh.scope.Parts[i]))
		}
	}
	j.jobs[id], j.touched[fresh] = fresh, struct{}{}
}

// touch has a job considered again, unless it has been dropped.
func (j *judge) touch(done *job) {
	if j.jobs[done.id] == done {
		j.touched[done] = struct{}{}
	}
}

type action int

const (
	wait action = iota
	deriveSteps
	saveRecord
)

// version changes whenever anything that the job's record depends on does.
func (job *job) version() int {
	n := job.restated
	for _, b := range job.blocks {
		n += b.version
	}
	return n
}

// substance changes with what is more than a reason: samples, seals, and the alert's value and standing.
func (job *job) substance() int {
	n := job.restated
	for _, b := range job.blocks {
		n += b.deliveries
	}
	return n
}

// derivedVersion changes with all that the job's steps depend on.
func (job *job) derivedVersion() int { return job.restated + job.blocks[0].version }

// wholeVersion changes with all that could alter steps that lack nothing.
func (job *job) wholeVersion() int { return job.restated + job.blocks[0].reads }

// sealed reports whether every step has had its last marker, and the farm is not checking the whole picture.
func (job *job) sealed() bool {
	if checksAll(&job.row.Value.Alert) {
		return false
	}
	seals := job.row.Value.Alert.Seals
	for i := range job.scope.Rule.Plan.LiveSteps() {
		if i >= len(seals) || len(seals[i].Unmarked) > 0 || seals[i].Through < job.scope.Window.To && !seals[i].Ended {
			return false
		}
	}
	return true
}

func (job *job) needsDeriving() bool {
	switch d := job.derived; {
	case job.scope == nil || !job.scope.NeedsDeriving(&job.row.Value.Alert):
		return false
	case d == nil:
		return true
	case d.whole:
		return d.version != job.wholeVersion()
	default:
		return d.version != job.derivedVersion()
	}
}

// decide says what to do with a job, and when its record is due or it should be looked at again.
// waiting is how many alerts have no record.
func (job *job) decide(now sample.Time, waiting int) (action, sample.Time) {
	job.see(now)
	if job.scope == nil {
		return job.decidePending(now, waiting)
	}
	var causes standing
	job.standing = whole
	for i, b := range job.blocks {
		if !b.ready() {
			return wait, sample.Forever
		}
		if job.standing = max(job.standing, b.standing(job.scope.Parts[i].Span)); i == 0 {
			causes = job.standing
		}
	}
	if d := job.derived; d != nil && d.awaits && !job.needsDeriving() || checksAll(&job.row.Value.Alert) {
		job.standing = max(job.standing, mayCome)
	}
	job.awaitLateSamples(now)
	job.awaitDates()
	sealed, again := job.sealed(), job.awaitTrends(now)
	at := job.recordAt(now, sealed, waiting)
	// Causes that keep arriving would outdate every result, and the record would never come.
	overtaken := job.derived != nil && job.derived.causes != nil && (!sealed || job.standing > lost)
	switch {
	case at <= now && (overtaken || !job.needsDeriving()):
		return saveRecord, at
	case job.needsDeriving() && (at <= now || sealed && causes <= lost || job.canCheckEarly()):
		return deriveSteps, at
	}
	return wait, min(at, again)
}

// canCheckEarly reports whether the job needs only its value checked, and has the samples for that.
// They come long before the window ends, so a storm's records need not wait for their decoding.
func (job *job) canCheckEarly() bool {
	return len(job.scope.Rule.Plan.LiveSteps()) == 0 && job.blocks[0].fills(job.scope.DerivedFrom())
}

// decidePending is decide for an alert with no snapshot id. It gets one record, by its deadline.
func (job *job) decidePending(now sample.Time, waiting int) (action, sample.Time) {
	job.standing = unheard
	at := job.deadline(now, waiting)
	if at <= now {
		return saveRecord, at
	}
	return wait, at
}

// deadline is when the job's first record must be written.
func (job *job) deadline(now sample.Time, waiting int) sample.Time {
	due := job.due()
	at := due - min(sample.Time(waiting)*leadPerJob, longestLead)
	if at > now { // More alerts may come meanwhile.
		at = min(at, max(due-longestLead, now+longestLead/8))
	}
	return at
}

// recordAt is when the job's next record should be written, if nothing changes.
func (job *job) recordAt(now sample.Time, sealed bool, waiting int) sample.Time {
	row := job.row.Value
	if sealed && job.standing <= lost {
		return job.finalAt(now)
	}
	if row.Recorded() {
		return job.revisionAt(now)
	}
	at := job.deadline(now, waiting)
	if !sealed || job.standing == unheard {
		job.gapsSince = 0
		return at
	}
	job.gapsSince = cmp.Or(job.gapsSince, now)
	return min(at, job.gapsSince+openGrace)
}

// finalAt is recordAt for a record that waits for nothing. That is at once, unless it follows a final partial
// revision: a clock that has stepped back changes such a record with every message, for up to a minute.
func (job *job) finalAt(now sample.Time) sample.Time {
	last, wasRevised := job.row.Value.Latest(), len(job.row.Value.Revisions) > 1
	if job.standing == lost && wasRevised && last.State == records.Partial && !last.Awaits {
		return max(now, job.lastSaved()+firstPause)
	}
	return now
}

// revisionAt is recordAt for a record that still waits for something. Late samples and their
// seals come apart, so it gives the rest time to follow the first news.
func (job *job) revisionAt(now sample.Time) sample.Time {
	last := job.lastSaved()
	if job.saved == job.version() && job.standing > lost {
		return last + giveUp
	}
	job.newsSince = cmp.Or(job.newsSince, now)
	return max(last+job.pace.pause(job.substance(), job.standing), job.newsSince+openGrace, job.heldSince+job.heldFor())
}
