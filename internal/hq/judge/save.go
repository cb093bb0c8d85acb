package judge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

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
	job      *job
	version  int
	row      index.Record[index.Row]
	revision index.Revision
	sheets   []func() index.Blob // Nil for an empty sheet.
	derived  []byte              // Unless it is stored already.
	givenUp  bool
}

// save writes the jobs' records, in several batches at once.
func (j *Judge) save(jobs []*job, now sample.Time) {
	// The index takes neighbouring keys faster than scattered ones.
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(a.id, b.id) })
	sheets, earlier := map[*block]func() index.Blob{}, map[*assemble.Sheet]func() index.Blob{}
	var due []record
	size := 0
	for i, job := range jobs {
		job.busy = true
		r := record{job: job, version: job.version(), row: job.row}
		r.revision = index.Revision{State: records.Partial, Saved: now, Awaits: job.standing > lost}
		r.givenUp = len(job.row.Value.Revisions) > 0 && now >= job.row.Value.Latest().Saved+giveUp
		if job.standing == whole && (job.derived == nil || job.derived.whole) {
			r.revision.State = records.Complete
		}
		if job.derived != nil {
			r.revision.Derived, r.derived = job.derived.Key, job.derived.Value
		}
		for part, b := range job.blocks {
			if b.standing(job.scope.Parts[part].Span) == whole && len(b.sheet.Clocks) == 0 {
				continue
			}
			if sheets[b] == nil {
				sheets[b] = encodeOnce(b, j.explained(b))
			}
			if r.sheets == nil {
				r.sheets = make([]func() index.Blob, len(job.blocks))
			}
			r.sheets[part] = sheets[b]
		}
		if job.needsDeriving() { // The record shows the causes as its steps found them, and another follows.
			causes := job.derived.causes
			if earlier[causes] == nil {
				earlier[causes] = encodeOnce(job.blocks[0], causes)
			}
			if r.sheets == nil {
				r.sheets = make([]func() index.Blob, len(job.blocks))
			}
			r.sheets[0], r.version, r.revision.Awaits = earlier[causes], -1, true
		}
		due, size = append(due, r), size+len(r.derived)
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

func encodeOnce(b *block, sheet *assemble.Sheet) func() index.Blob {
	end := uint64(b.part.Span.To)
	return sync.OnceValue(func() index.Blob { return index.NewBlob(index.Sheets, end, sheet) })
}

func (j *Judge) write(due []record) {
	j.start("save snapshot records", func() error {
		var batch archive.Batch
		var revised []*index.Row
		blobs := map[string]index.Blob{}
		for i := range due {
			if row := due[i].addTo(&batch, blobs); row != nil {
				revised = append(revised, row)
			}
		}
		if len(batch.If) == 0 {
			return nil
		}
		index.SortLists(&batch)
		j.Saving(&batch, revised)
		return j.store(&batch, slices.Collect(maps.Values(blobs)))
	}, func(err error) {
		for _, r := range due {
			if err == nil {
				r.job.saved, r.job.recordNext = r.version, false
				if d := r.job.derived; d != nil {
					d.Value, d.causes = nil, nil
				}
			}
			j.release(r.job)
		}
	})
}

// store writes blobs and then a batch that may refer to them. Those that fit go in the batch itself.
func (j *Judge) store(batch *archive.Batch, blobs []index.Blob) error {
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
func (r *record) addTo(batch *archive.Batch, needed map[string]index.Blob) *index.Row {
	var blobs []index.Blob
	for _, encode := range r.sheets {
		var sheet index.Blob
		if encode != nil {
			sheet = encode()
			blobs = append(blobs, sheet)
		}
		r.revision.Sheets = append(r.revision.Sheets, sheet.Key)
	}
	row := *r.row.Value
	row.Open = r.revision.Awaits && !r.givenUp
	if last := row.Latest(); last.State == r.revision.State && bytes.Equal(last.Derived, r.revision.Derived) &&
		slices.EqualFunc(last.Sheets, r.revision.Sheets, bytes.Equal) {
		if !row.Open {
			index.PutRow(batch, r.row, &row)
		}
		return nil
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
