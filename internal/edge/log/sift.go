package log

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// anyShare asks for a sift if it would drop anything at all.
const anyShare = math.SmallestNonzeroFloat64

// sieve works out what stays of some segments, and what is lost.
type sieve struct {
	pins    pins
	ranks   int // How many of those stay.
	carries map[int]carries
	before  map[int]lossRows

	lost          map[int]lossDraft
	kept, dropped int // Counts of an entry's kinds.
	droppedPinned bool
	ranking       ranking // Of what stays.
}

// sift replaces neighbouring blocks by one remnant, or by nothing. It does so only if at least
// a share of what they hold would go. Some ranks of pins stay.
// A crash at any point leaves the old files or the new one.
func (l *Log) sift(old []*segment, ranks int, share float64) (bool, error) {
	l.sifting <- struct{}{}
	defer func() { <-l.sifting }()
	sv, views := l.newSieve(old, ranks)
	wanted := make([][]sample.Kinds, len(views))
	for i, v := range views {
		err := l.open(v)
		var pathErr *fs.PathError
		switch {
		case err == nil:
			defer v.close()
			wanted[i] = sv.judge(v)
		case errors.As(err, &pathErr) && pathErr.Op == "open" && !errors.Is(err, fs.ErrNotExist):
			return false, err // This is no damage, and may pass.
		default:
			sv.lossesOf(v).addPart(v, sv.carries[v.part.Turbine])
			sv.dropped++
		}
	}
	if float64(sv.dropped) < share*float64(max(1, sv.kept+sv.dropped)) {
		old[0].ranking = sv.ranking
		return false, nil
	}

	remnant := newSegment(old[0].first, old[0].touched)
	remnant.last, remnant.horizon = old[len(old)-1].last, old[len(old)-1].horizon
	for _, s := range old {
		remnant.round = max(remnant.round, s.round+1)
	}
	for i, v := range views {
		if wanted[i] == nil {
			continue
		}
		loaded, damaged := l.load(v, wanted[i])
		for _, r := range loaded {
			remnant.add(r)
		}
		sv.lossesOf(v).addDamage(v, damaged, sv.carries[v.part.Turbine])
	}
	if err := l.install(old, remnant, sv); err != nil {
		return false, err
	}

	if sv.droppedPinned {
		l.trouble(records.OutboxFull, "samples that snapshots need are being dropped: the outbox or the disk is full")
	}
	if age := time.Since(old[0].touched); !old[0].isRemnant() && sv.dropped > 0 && age < enough {
		l.trouble(records.HoldFull, "the sample log keeps less than an hour: its budget or the disk is full", "keeps", age.Round(time.Second))
	}
	return true, nil
}

func (l *Log) newSieve(old []*segment, ranks int) (sv *sieve, views []*view) {
	l.mu.Lock()
	defer l.mu.Unlock()
	sv = &sieve{pins: l.pins, ranks: ranks, ranking: ranking{known: true}, carries: map[int]carries{}, before: l.about.Lost, lost: map[int]lossDraft{}}
	// A carry that is still within the budget replaces nothing yet: the time just before it must stay readable.
	beyond := old[len(old)-1].last
	for _, s := range l.segments {
		if s.isRemnant() {
			beyond = max(beyond, s.last)
		}
	}
	for turbine, list := range l.carries {
		sv.carries[turbine] = list[:list.after(beyond)]
	}
	for _, s := range old {
		s.leaveMemory()
		views = append(views, viewsOf(s)...)
	}
	return sv, views
}

func (sv *sieve) lossesOf(v *view) lossDraft {
	turbine := v.part.Turbine
	if sv.lost[turbine] == nil {
		sv.lost[turbine] = sv.before[turbine].draft()
	}
	return sv.lost[turbine]
}

// judge returns the kinds that stay of each record, and notes the rest as lost.
func (sv *sieve) judge(v *view) []sample.Kinds {
	list, lost := sv.carries[v.part.Turbine], sv.lossesOf(v)
	stay := make([][]sample.KindID, len(v.records))
	for kind := range v.part.Kinds.All() {
		pins := sv.pins.of(sample.Group{Turbine: v.part.Turbine, Kind: kind})
		for row, r := range v.records {
			if !r.Kinds.Has(kind) {
				continue
			}
			reach := list.reach(r, kind)
			needed := reach
			if r.Before != "" {
				needed = needed.Hull(holeBefore(r))
			}
			rank := rankOf(pins, needed)
			pinned, inForce := rank >= 0, reach.To == sample.Forever
			if inForce || pinned && rank < sv.ranks {
				if !inForce {
					sv.ranking.add(rank)
				}
				stay[row] = append(stay[row], kind)
				sv.kept++
				continue
			}
			reason := records.HoldFull
			if pinned {
				reason = records.OutboxFull
				sv.droppedPinned = true
			}
			lost.add(kind, reason, reach, r.Form)
			sv.dropped++
		}
	}
	wanted := make([]sample.Kinds, len(stay))
	for row, kinds := range stay {
		wanted[row] = sample.KindsOf(kinds...)
	}
	return wanted
}

// holeBefore is as far back as a batch is kept for explaining a hole.
func holeBefore(r *record) sample.Span {
	return sample.Span{From: r.Span.From - sample.Hour, To: r.Span.From}
}

// install writes down the losses and the remnant, and then removes the old files.
func (l *Log) install(old []*segment, remnant *segment, sv *sieve) error {
	next := l.about.with(sv.lost)
	next.Last, next.Roll = max(next.Last, remnant.last), next.rollWithout(old...)
	if err := l.saveAbout(next); err != nil {
		return err
	}
	var stays []*segment
	if len(remnant.records) > 0 {
		file, packed := pack(remnant)
		packed.leaveMemory()
		packed.checked, packed.ranking = time.Now(), sv.ranking
		if err := l.writeFile(packed.blockName(), file); err != nil {
			return err
		}
		stays = append(stays, packed)
	}

	l.mu.Lock()
	l.about = next
	l.replace(old, stays...)
	for _, s := range stays {
		l.enrol(s)
	}
	for turbine := range sv.lost {
		var kept carries
		if p := remnant.parts[turbine]; p != nil {
			kept = p.Carries
		}
		list := l.carries[turbine]
		l.carries[turbine] = slices.Concat(list[:list.after(remnant.first-1)], kept, list[list.after(remnant.last):])
	}
	l.mu.Unlock()
	for _, s := range old {
		l.remove(s.names()...)
	}
	return durable.SyncDir(l.opts.FS, l.opts.Dir)
}
