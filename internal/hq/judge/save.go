package judge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A batch of records stays small, so that an alert never waits long behind one.
const (
	batchRecords = 256
	batchBytes   = 2 << 20
)

// record is one job's next revision, apart from the encoding of its sheets.
type record struct {
	job       *job
	version   int
	substance int
	standing  standing
	row       index.Record[index.Row]
	revision  index.Revision
	scope     *assemble.Scope
	sheets    []*sheet // Nil for an empty one.
	basis     *index.Basis
	derived   []byte // Unless it is stored already.
	givenUp   bool
	isNew     bool // It has made a revision.
}

// sheet is what a block found, with its encoding for all the records that share it.
type sheet struct {
	*assemble.Sheet
	encode func() index.Blob
}

// save writes the jobs' records, in several batches at once.
func (j *judge) save(jobs []*job, now sample.Time) {
	// The index takes neighbouring keys faster than scattered ones.
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(a.id, b.id) })
	sheets, earlier := map[*block]*sheet{}, map[*assemble.Sheet]*sheet{}
	var due []record
	size := 0
	for i, job := range jobs {
		job.busy = true
		r := record{job: job, version: job.version(), substance: job.substance(), standing: job.standing, row: job.row, scope: job.scope, basis: index.BasisOf(&job.row.Value.Alert)}
		r.revision = index.Revision{State: records.Partial, Saved: now, Awaits: job.standing > lost, Pending: job.scope == nil, Timed: true}
		r.revision.Uncompared = checksAll(&job.row.Value.Alert) || job.heldSince != 0
		r.revision.InDoubt = job.isInDoubt
		r.givenUp = job.row.Value.Recorded() && now >= job.lastSaved()+giveUp
		if job.standing == whole && (job.derived == nil || job.derived.whole) {
			r.revision.State = records.Complete
		}
		if job.deriving != 0 {
			job.derived, job.recordNext, r.version = nil, false, -1
			r.revision.State, r.revision.Awaits, r.revision.Unchecked = records.Partial, true, true
		}
		if job.derived != nil {
			r.revision.Derived, r.derived, r.basis = job.derived.Key, job.derived.Value, job.derived.basis
		}
		for part, b := range job.blocks {
			if b.standing(job.scope.Parts[part].Span) == whole && !b.sheet.HasRemarks() {
				continue
			}
			if sheets[b] == nil {
				sheets[b] = encodeOnce(b, j.explained(b))
			}
			if r.sheets == nil {
				r.sheets = make([]*sheet, len(job.blocks))
			}
			r.sheets[part] = sheets[b]
		}
		if job.needsDeriving() && !r.revision.Unchecked { // The record shows the causes as its steps found them, and another follows.
			causes := job.derived.causes
			if earlier[causes] == nil {
				earlier[causes] = encodeOnce(job.blocks[0], causes)
			}
			if r.sheets == nil {
				r.sheets = make([]*sheet, len(job.blocks))
			}
			r.sheets[0], r.version = earlier[causes], -1
			r.revision.State, r.revision.Awaits = records.Partial, true
		}
		due, size = append(due, r), size+len(r.derived)+2*len(r.row.Raw) // A row is both tested and set.
		if len(due) == batchRecords || size >= batchBytes || i == len(jobs)-1 {
			j.write(due)
			due, size = nil, 0
		}
	}
	for b := range sheets {
		if b.stalled() {
			b.sheet = nil
		}
	}
}

func encodeOnce(b *block, found *assemble.Sheet) *sheet {
	end := uint64(b.part.Span.To)
	return &sheet{found, sync.OnceValue(func() index.Blob { return index.NewBlob(index.Sheets, end, found) })}
}

func (j *judge) write(due []record) {
	j.start("save snapshot records", func() error {
		// First records that go out unfinished are at their deadline. With a slow disk, taking turns would miss it.
		atDeadline := slices.ContainsFunc(due, func(r record) bool { return r.revision.Awaits && !r.row.Value.Recorded() })
		if len(due) > crowdAbove && !atDeadline {
			leave, err := j.CPU.Enter(j.ctx, fair.Claim{Group: "saving a crowd", Member: j.farm})
			if err != nil {
				return err
			}
			defer leave()
		}
		var batch archive.Batch
		var revised []*index.Row
		blobs := map[string]index.Blob{}
		for i := range due {
			if row := due[i].addTo(&batch, blobs, j.Archive, index.Source(j.ctx, j.Archive)); row != nil {
				revised, due[i].isNew = append(revised, row), true
			}
		}
		if len(batch.If) == 0 {
			return nil
		}
		if err := j.askForArrivals(due); err != nil {
			return err
		}
		index.SortLists(&batch)
		j.Saving(&batch, revised)
		return j.store(&batch, slices.Collect(maps.Values(blobs)))
	}, func(err error) {
		for _, r := range due {
			if err == nil && r.isNew {
				r.job.pace.note(r.substance, r.standing, !r.row.Value.Recorded())
			}
			if err == nil {
				r.job.saved, r.job.recordNext, r.job.newsSince = r.version, false, 0
				if d := r.job.derived; d != nil && !r.revision.Unchecked {
					d.Value, d.causes = nil, nil
				}
			}
			r.job.busy = false
			j.touch(r.job)
		}
	})
}

// store writes blobs and then a batch that may refer to them. Those that fit go in the batch itself.
func (j *judge) store(batch *archive.Batch, blobs []index.Blob) error {
	var parts []archive.Pair
	size := 0
	for _, b := range blobs {
		for _, part := range b.Parts() {
			if size > batchBytes {
				if _, err := j.Archive.Write(j.ctx, &archive.Batch{Set: parts}); err != nil {
					return err
				}
				parts, size = nil, 0
			}
			parts, size = append(parts, part), size+len(part.Value)
		}
	}
	if batch.Set = append(batch.Set, parts...); len(batch.Set) == 0 {
		return nil
	}
	_, err := j.Archive.Write(j.ctx, batch)
	return err
}

// addTo adds the record to a batch and its blobs to needed, and returns the alert's row if it has a new revision.
func (r *record) addTo(batch *archive.Batch, needed map[string]index.Blob, stored index.Reader, pieces assemble.Source) *index.Row {
	var blobs []index.Blob
	for _, found := range r.sheets {
		var blob index.Blob
		if found != nil {
			blob = found.encode()
			blobs = append(blobs, blob)
		}
		r.revision.Sheets = append(r.revision.Sheets, blob.Key)
	}
	row := *r.row.Value
	row.Open = r.revision.Awaits && !r.givenUp && !r.revision.Pending
	if r.repeatsLatest(stored, pieces) {
		if !row.Open {
			index.PutRow(batch, r.row, &row)
		}
		return nil
	}
	if !r.basis.Equal(index.BasisOf(&row.Alert)) {
		r.revision.Basis = r.basis
	}
	if r.derived != nil {
		blobs = append(blobs, index.Blob{Key: r.revision.Derived, Value: r.derived})
	}
	for _, b := range blobs {
		needed[string(b.Key)] = b
	}
	row.Revisions = append(slices.Clip(row.Revisions), r.revision)
	index.PutRow(batch, r.row, &row)
	return &row
}

// repeatsLatest reports whether the record says nothing that the alert's latest doesn't.
func (r *record) repeatsLatest(stored index.Reader, pieces assemble.Source) bool {
	row := r.row.Value
	last := row.Latest()
	switch {
	case !row.Recorded() || last.State != r.revision.State || !bytes.Equal(last.Derived, r.revision.Derived):
		return false
	case last.Unchecked != r.revision.Unchecked || last.Uncompared != r.revision.Uncompared || last.InDoubt != r.revision.InDoubt:
		return false
	case last.Pending:
		return true
	case row.Alert.Standing != "" && !r.basis.Agrees(index.BasisOf(row.AlertAt(last))):
		return false
	case slices.EqualFunc(last.Sheets, r.revision.Sheets, bytes.Equal):
		return true
	case last.Awaits:
		return false
	}
	// The alert was opened again. Its sheets are shared, and may differ only in what concerns other alerts.
	last.Derived = nil
	before, err := last.Findings(stored, len(r.scope.Parts))
	if err != nil {
		return false // A revision too many does no harm.
	}
	now := make([]*assemble.Sheet, len(r.scope.Parts))
	for i := range now {
		now[i] = &assemble.Sheet{}
		if i < len(r.sheets) && r.sheets[i] != nil {
			now[i] = r.sheets[i].Sheet
		}
	}
	return assemble.SameSamples(r.scope, pieces, before.Sheets, now)
}
