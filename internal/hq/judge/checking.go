package judge

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// heldFor returns how long a later revision waits for its farm's check, before it says that this is not done.
// The check may begin only when the farm's own hold ends, and its pieces must then cross.
func (job *job) heldFor() sample.Time {
	const usually = records.LongestHold + sample.Minute
	if row := job.row.Value; row.Alert.Undated && row.Latest().State == records.Complete {
		return records.LongestDoubt + usually
	}
	return usually
}

// checksAll reports whether a farm is comparing all of a snapshot by hand with its logs.
func checksAll(a *records.Alert) bool { return a.Checking && a.ByHand != nil }

// awaitLateSamples keeps a record from being final while a farm has late samples to send, or has yet to say.
// So does any later revision, since one with only some of them could lack samples that are being moved.
// Meanwhile its seals may be over samples that don't belong there, so a mismatch says nothing until the check has ended.
func (job *job) awaitLateSamples(now sample.Time) {
	row := job.row.Value
	isFinal := row.Latest().State == records.Complete || job.standing <= lost
	isChecking := row.IsChecking(job.connection(row.Alert.Farm)) && (isFinal || row.Recorded()) || isFinal && (row.Undelivered || job.awaitsAnswer())
	if isChecking || row.Recorded() && job.heldSince != 0 && job.standing == unheard {
		job.standing, job.heldSince = unheard, cmp.Or(job.heldSince, now)
		return
	}
	if row.Recorded() && job.heldSince != 0 {
		job.newsSince = now // The last seals may come after the last pieces.
	}
	job.heldSince = 0
}

// awaitDates keeps a record that lacks nothing partial, while the end of a backlog may yet move its samples.
func (job *job) awaitDates() {
	row := job.row.Value
	wouldBeComplete := job.standing == whole && row.Latest().State != records.Complete
	if job.isInDoubt = wouldBeComplete && (row.Alert.InDoubt || job.hasDoubtedShare()); job.isInDoubt {
		job.standing = mayCome
	}
}
