package judge

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/picture"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// shareWithin is how far a part's span may differ from the first of its block.
	// It is the most by which the alerts of one snapshot differ.
	shareWithin = 10 * sample.Second
	// loadTogether is how many groups are read in one turn on a processor.
	loadTogether = 64
	// stalledEvery is how often a block is checked while it can complete none of its members.
	stalledEvery = sample.Second
)

// block is the groups of one part, checked once for all the alerts that need them
// at about the same time.
type block struct {
	key     string
	part    plan.Part   // Its Span is the hull of the members' spans.
	common  sample.Span // What all of the members' spans hold.
	reach   sample.Span // What the tracks cover.
	groups  []sample.Group
	heard   int // How many of groups, from the first, the farm has spoken of over common.
	catalog *catalog.Catalog
	members map[*job]struct{}
	tracks  map[sample.Group]*picture.Track

	unread  []sample.Group // Their tracks must be read from the archive.
	reading bool
	queued  []arrival // Came while reading.

	// What refresh found. The sheet is replaced, never changed.
	sheet      *picture.Sheet
	flaws      []flaw
	version    int // Counts the refreshes that followed a change to the tracks.
	changed    bool
	freshUntil sample.Time // While it is stalled, the next refresh can wait until then.
}

// arrival is a piece that has been stored.
type arrival struct {
	place   picture.Place
	span    sample.Span
	summary string
}

// standing is the worst that is wrong in a window.
type standing int

const (
	whole   standing = iota
	lost             // Only final gaps and flaws in the samples.
	mayCome          // A gap that the farm has explained, and may yet fill.
	unheard          // A span that the farm has said nothing of.
)

// flaw stands for all of a block's holes that spoil the same windows in the same way.
type flaw struct {
	test     picture.Test
	standing standing
}

// standing judges one member's span. It does no work for each stream.
func (b *block) standing(span sample.Span) standing {
	for _, f := range b.flaws {
		if f.test.Spoils(span) {
			return f.standing
		}
	}
	return whole
}

func (b *block) ready() bool { return !b.reading && len(b.unread) == 0 }

// join adds a job to the block for a part, which it makes if there is none.
func (j *Judge) join(member *job, part *plan.Part) *block {
	cat := member.scope.Catalog
	key := string(picture.AppendBlock(binary.AppendUvarint(make([]byte, 0, 256), uint64(cat.Version)), part))
	like := j.blocks[key]
	i := slices.IndexFunc(like, func(b *block) bool { return part.Span.Clip(b.reach) == part.Span })
	if i < 0 {
		groups := part.Groups(cat)
		b := &block{
			key: key, part: *part, catalog: cat, groups: groups, unread: groups, common: part.Span,
			reach:   sample.Span{From: part.Span.From - shareWithin, To: part.Span.To + shareWithin},
			members: map[*job]struct{}{}, tracks: map[sample.Group]*picture.Track{},
		}
		i, like = len(like), append(like, b)
		j.blocks[key], j.dirty[b] = like, struct{}{}
		for _, id := range part.Turbines {
			t := turbine{part.Farm, id}
			j.byTurbine[t] = append(j.byTurbine[t], b)
		}
	}
	b := like[i]
	if hull := b.part.Span.Hull(part.Span); hull != b.part.Span {
		b.part.Span, b.freshUntil, j.dirty[b] = hull, 0, struct{}{}
	}
	b.common = b.common.Clip(part.Span)
	b.members[member] = struct{}{}
	return b
}

// leave takes a job out of a block, and forgets the block once it is empty.
func (j *Judge) leave(member *job, b *block) {
	if delete(b.members, member); len(b.members) > 0 {
		return
	}
	delete(j.dirty, b)
	remove(j.blocks, b.key, b)
	for _, id := range b.part.Turbines {
		remove(j.byTurbine, turbine{b.part.Farm, id}, b)
	}
}

func remove[K comparable](lists map[K][]*block, key K, b *block) {
	if lists[key] = slices.DeleteFunc(lists[key], func(o *block) bool { return o == b }); len(lists[key]) == 0 {
		delete(lists, key)
	}
}

func (j *Judge) piece(a arrival) {
	var summary *picture.Summary
	for _, b := range j.byTurbine[turbine{a.place.Farm, a.place.Turbine}] {
		if a.span.Clip(b.reach).Empty() {
			continue
		}
		if _, wanted := slices.BinarySearch(b.part.Kinds, a.place.Kind); !wanted {
			continue
		}
		if b.reading {
			b.queued = append(b.queued, a)
			continue
		}
		if summary == nil {
			summary = j.summary(a)
		}
		j.add(b, a, summary)
	}
}

func (j *Judge) summary(a arrival) *picture.Summary {
	summary := &picture.Summary{}
	if err := report.Unmarshal([]byte(a.summary), summary); err != nil {
		j.stop(err)
	}
	return summary
}

func (j *Judge) add(b *block, a arrival, summary *picture.Summary) {
	track, has := b.tracks[a.place.Group]
	if !has { // The turbine lacks the kind, or the block is yet to be read.
		return
	}
	if !track.Add(summary) && !slices.Contains(b.unread, a.place.Group) {
		b.unread = append(b.unread, a.place.Group)
	}
	if len(b.unread) > 0 || !a.span.Clip(b.part.Span).Empty() {
		b.changed, j.dirty[b] = true, struct{}{}
	}
}

// stalled reports whether every member still waits for the farm. Over a block's life it
// looks at each group about once.
func (b *block) stalled() bool {
	for b.heard < len(b.groups) && !b.tracks[b.groups[b.heard]].Awaits(b.common) {
		b.heard++
	}
	return b.heard < len(b.groups)
}

// refresh finds a block's flaws again, or first has its tracks read. It returns when it
// should be called again, if it has put that off.
func (j *Judge) refresh(b *block, now sample.Time) sample.Time {
	if !b.ready() {
		j.read(b)
		return sample.Forever
	}
	if now < b.freshUntil && b.stalled() {
		return b.freshUntil
	}
	sheet := &picture.Sheet{}
	for _, g := range b.groups {
		b.tracks[g].Survey(sheet, b.catalog, picture.Place{Farm: b.part.Farm, Group: g}, b.part.Span)
	}
	if b.freshUntil = now + stalledEvery; b.changed {
		b.version, b.changed = b.version+1, false
	}
	b.sheet, b.flaws = sheet, distinctFlaws(sheet)
	for member := range b.members {
		j.touched[member] = struct{}{}
	}
	return sample.Forever
}

// distinctFlaws lists a sheet's flaws, worst first.
func distinctFlaws(sheet *picture.Sheet) []flaw {
	var out []flaw
	seen := map[flaw]bool{}
	for i := range sheet.Holes {
		h := &sheet.Holes[i]
		f := flaw{h.Test, lost}
		if h.Awaited() {
			f.standing = unheard
		} else if h.Open {
			f.standing = mayCome
		}
		if n := len(out); (n == 0 || out[n-1] != f) && !seen[f] {
			seen[f], out = true, append(out, f)
		}
	}
	slices.SortStableFunc(out, func(a, b flaw) int { return int(b.standing - a.standing) })
	return out
}

func (j *Judge) read(b *block) {
	if b.reading {
		return
	}
	groups, farm := b.unread, b.part.Farm
	tracks := make([]*picture.Track, 0, len(groups))
	b.reading = true
	j.start("read a snapshot's pieces", func() error {
		for some := range slices.Chunk(groups, loadTogether) {
			if err := j.compute(func() error {
				for _, g := range some {
					track, err := picture.LoadTrack(j.source, picture.Place{Farm: farm, Group: g}, b.reach)
					if err != nil {
						return err
					}
					tracks = append(tracks, track)
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	}, func(bool) {
		if len(b.members) == 0 {
			return
		}
		for i, track := range tracks {
			b.tracks[groups[i]] = track
		}
		queued := b.queued
		b.reading, b.unread, b.queued, j.dirty[b] = false, slices.Clone(groups[len(tracks):]), nil, struct{}{}
		for _, a := range queued {
			j.add(b, a, j.summary(a))
		}
	})
}
