package judge

import (
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Only its own farm can mark an alert as Checking or InDoubt. So another farm's share counts once that farm has answered its cut.

// share is what one snapshot asks of another farm.
type share struct {
	snapshot string
	farm     int
}

// readCuts is for before the judges run.
func (p *Panel) readCuts() error {
	cuts, err := index.All[records.Cut](p.Archive, index.Cuts.Range())
	for _, cut := range cuts {
		if cut.Value.AwaitsAnswer() {
			p.judgeOf(cut.Value.Asker).cut(cut)
		}
	}
	return err
}

// CutsApplied goes before Applied, so that no judge has an alert without its cuts. It never blocks.
func (p *Panel) CutsApplied(b *archive.Batch) {
	for _, pair := range b.Set {
		if index.Table(pair.Key[0]) != index.Cuts {
			continue
		}
		switch cut, err := index.Decode[records.Cut](pair.Key, pair.Value); {
		case err != nil:
			p.stop(err)
		case cut.Value.Asker != 0:
			j := p.judgeOf(cut.Value.Asker)
			j.post(1, func() { j.cut(cut) })
		}
	}
}

// cut takes in the latest of a relayed cut.
func (j *judge) cut(cut index.Record[records.Cut]) {
	of := share{cut.Value.ID, int(index.Number(cut.Key))}
	if j.unanswered[of] = cut.Value; !cut.Value.AwaitsAnswer() {
		delete(j.unanswered, of)
	}
	for _, job := range j.jobs {
		if (job.heldSince != 0 || job.isInDoubt) && job.row.Value.Alert.Snapshot == of.snapshot {
			j.touched[job] = struct{}{}
		}
	}
}

// awaitsAnswer reports whether another farm may owe late samples of the job's picture.
func (job *job) awaitsAnswer() bool {
	return job.meetsShares(func(cut *records.Cut) []plan.Part { return cut.Unanswered })
}

// hasDoubtedShare reports whether another farm may yet move samples of it.
func (job *job) hasDoubtedShare() bool {
	return job.meetsShares(func(cut *records.Cut) []plan.Part { return cut.Doubted })
}

func (job *job) meetsShares(partsOf func(*records.Cut) []plan.Part) bool {
	return len(job.unanswered) > 0 && slices.ContainsFunc(job.scope.Parts, func(part plan.Part) bool {
		cut := job.unanswered[share{job.row.Value.Alert.Snapshot, part.Farm}]
		return cut != nil && slices.ContainsFunc(partsOf(cut), part.Meets)
	})
}
