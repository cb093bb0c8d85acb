package archive

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// If every machine's index is damaged, none can give a whole copy. Parts of several make one, but only if they are of one moment.
// So the machines that are behind apply commands up to the moment at which the furthest has stopped.

var errNoSalvage = errors.New("some of its keys are whole on no machine in reach: start the others or, if all are damaged, restore from a backup")

// salvaged is a run of an index's keys, which ends early where they can't be read.
type salvaged struct {
	State state
	Pairs []Pair
	Last  bool // No key follows.
}

// readSalvage reads on from a key, if the index is damaged.
func (a *Archive) readSalvage(from []byte) (part salvaged) {
	ix, _ := a.hold()
	if ix == nil {
		return part
	}
	defer ix.users.Done()
	moment := ix.db.NewSnapshot()
	defer moment.Close()
	var err error
	if part.State, err = readState(moment); err != nil || !ix.damaged.Load() {
		return salvaged{}
	}
	size := 0
	err = scan(moment, Range{From: from}, false, func(key, value []byte) bool {
		part.Pairs = append(part.Pairs, Pair{Key: slices.Clone(key), Value: slices.Clone(value)})
		size += len(key) + len(value)
		return size < chunkBytes
	})
	part.Last = err == nil && size < chunkBytes
	return part
}

// salvageSources lists the readers of every machine's index, this one's first. One that fails gives nothing.
func (a *Archive) salvageSources() []func(from []byte) salvaged {
	sources := []func([]byte) salvaged{a.readSalvage}
	for _, addr := range a.others() {
		sources = append(sources, func(from []byte) (part salvaged) {
			// An earlier release takes this for a read of nothing.
			frame, err := a.peers.call(a.ctx, addr, request{Salvage: from, Read: &place{}}, maxFrame)
			if err != nil || records.Unmarshal(frame, &part) != nil {
				return salvaged{}
			}
			return part
		})
	}
	return sources
}

// salvage replaces the damaged index with one that is pieced together, or else sets how far it must go first.
func (a *Archive) salvage() error {
	sources, afterEveryKey := a.salvageSources(), []byte{255}
	for _, read := range sources {
		if theirs := read(afterEveryKey).State; theirs.Group == a.state.Group {
			a.salvageAt = max(a.salvageAt, theirs.Applied)
		}
	}
	if a.state.Applied < a.salvageAt {
		return nil
	}
	if a.unsalvaged != nil { // So that each try doesn't copy all that comes before it.
		if _, err := a.nextSalvage(sources, a.unsalvaged); err != nil {
			return err
		}
	}
	err := draftIndex(a.ctx, a.cfg.FS, a.cfg.Dir, a.log, func(take func([]Pair) error) error {
		for from := []byte{0}; ; {
			part, err := a.nextSalvage(sources, from)
			if err != nil {
				return err
			}
			if err := take(part.Pairs); err != nil || part.Last {
				return err
			}
			from = append(slices.Clone(part.Pairs[len(part.Pairs)-1].Key), 0)
		}
	})
	if err != nil {
		return err
	}
	a.log.Warn("pieced the index together from damaged ones", "index", a.state.Applied)
	a.closeIndex()
	return a.openDraft()
}

// nextSalvage returns the keys from some key on, from the first machine of this moment that can read any.
func (a *Archive) nextSalvage(sources []func([]byte) salvaged, from []byte) (salvaged, error) {
	for _, read := range sources {
		if part := read(from); part.State == a.state && (part.Last || len(part.Pairs) > 0) {
			a.unsalvaged = nil
			return part, nil
		}
	}
	a.unsalvaged = from
	return salvaged{}, errNoSalvage
}
