package judge

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// heldFor is how long a later revision waits for its farm's check, before it says that this is not done.
const heldFor = 2 * sample.Minute

// checksAll reports whether a farm is comparing all of a snapshot by hand with its logs.
func checksAll(a *records.Alert) bool { return a.Checking && a.ByHand != nil }

// awaitLateSamples keeps a record from being final while a farm has late samples to send, or has yet to say.
// One that is complete already waits too, since a revision with only some of them could lack samples that are being moved.
func (job *job) awaitLateSamples(now sample.Time) {
	row := job.row.Value
	if job.standing > lost || !row.Alert.Checking && !row.Undelivered && !job.awaitsAnswer() {
		job.heldSince = 0
		return
	}
	job.standing, job.heldSince = unheard, cmp.Or(job.heldSince, now)
}
