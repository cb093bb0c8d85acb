package judge

import (
	"errors"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// deriveTogether is how many alerts are recomputed in one turn on a processor.
const deriveTogether = 16

// derived is an alert's recomputed steps.
type derived struct {
	version    int          // The job's wholeVersion if it is whole, and else its derivedVersion.
	whole      bool         // Neither it nor its causes lack anything.
	awaits     bool         // Some of what it lacks may yet come.
	againAt    sample.Time  // When to look again for the trends that it lacks.
	basis      *index.Basis // What it was checked against.
	index.Blob              // Without its Value once that is stored. It has no Key if there is nothing to store.
	// causes is the sheet that it was made from, if a record was due then, until that is saved.
	causes *assemble.Sheet
}

// derive recomputes the steps of jobs. Those with the same causes decode them once.
func (j *judge) derive(jobs []*job) {
	byCauses, byFarm := map[*block][]*job{}, map[int]int{}
	for _, job := range jobs {
		byFarm[job.blocks[0].part.Farm]++
		byCauses[job.blocks[0]] = append(byCauses[job.blocks[0]], job)
	}
	for b, like := range byCauses {
		var span sample.Span
		for _, job := range like {
			span = span.Hull(job.scope.DerivedFrom())
		}
		causes := &causes{source: j.source, span: span, sheet: j.explained(b), runs: map[assemble.Place]func() ([]byte, error){}}
		for some := range slices.Chunk(like, deriveTogether) {
			j.deriveSome(some, causes, byFarm[b.part.Farm] > crowdAbove)
		}
	}
}

func (j *judge) deriveSome(jobs []*job, causes *causes, crowd bool) {
	scopes, results := make([]assemble.Scope, len(jobs)), make([]*derived, len(jobs))
	early, wholeVersions := make([]bool, len(jobs)), make([]int, len(jobs))
	for i, job := range jobs {
		scopes[i] = *job.scope
		scopes[i].Alert = &job.row.Value.Alert
		results[i], early[i] = &derived{version: job.derivedVersion(), basis: index.BasisOf(scopes[i].Alert)}, job.standing > lost
		wholeVersions[i] = job.wholeVersion()
		if job.recordNext {
			results[i].causes = causes.sheet
		}
	}
	j.start("recompute a rule's steps", func() error {
		// What must wait for other streams is stored now, so that it takes no memory
		// meanwhile. The rest saves a write by going with its record.
		var ahead []index.Blob
		if err := j.compute(crowd, func() error {
			for i, result := range results {
				d, err := j.deriveOne(&scopes[i], causes)
				if err != nil {
					return err
				}
				result.whole = scopes[i].IsWhole(d, causes.sheet)
				if result.whole {
					result.version = wholeVersions[i]
				}
				if d == nil {
					continue
				}
				result.awaits = slices.ContainsFunc(d.Missing, func(m assemble.Missing) bool { return m.Open })
				result.Blob = index.NewBlob(index.Deriveds, uint64(jobs[i].id), d)
				if early[i] {
					ahead, result.Value = append(ahead, result.Blob), nil
				}
			}
			return nil
		}); err != nil {
			return err
		}
		return j.store(&archive.Batch{}, ahead)
	}, func(err error) {
		if errors.Is(err, assemble.ErrDamaged) {
			j.doubt(jobs[0].blocks[0])
		}
		for i, job := range jobs {
			if err == nil {
				job.derived = results[i]
			}
			if !job.recordNext { // A record has gone ahead, and may have more of the causes.
				results[i].causes = nil
			}
			job.deriving = 0
			j.touch(job)
		}
	})
}

// causes decodes each group of a block once, for several goroutines.
type causes struct {
	source assemble.Source
	span   sample.Span
	sheet  *assemble.Sheet

	mu   sync.Mutex
	runs map[assemble.Place]func() ([]byte, error)
}

func (c *causes) read(place assemble.Place) ([]byte, error) {
	c.mu.Lock()
	read := c.runs[place]
	if read == nil {
		read = once(func() ([]byte, error) { return assemble.ReadRuns(c.source, place, c.span, c.sheet.Choice(place)) })
		c.runs[place] = read
	}
	c.mu.Unlock()
	return read()
}

// once is sync.OnceValues for an f that may wait for the network, where a mutex must not be held.
func once(f func() ([]byte, error)) func() ([]byte, error) {
	var data []byte
	var err error
	first, done := make(chan struct{}, 1), make(chan struct{})
	first <- struct{}{}
	return func() ([]byte, error) {
		select {
		case <-first:
			data, err = f()
			close(done)
		case <-done:
		}
		return data, err
	}
}
