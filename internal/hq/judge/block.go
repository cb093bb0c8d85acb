package judge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// shareWithin is how far a part's span may differ from the first of its block.
	// It is the most by which the alerts of one snapshot differ.
	shareWithin = 10 * sample.Second
	// loadTogether is how many groups are read in one turn on a processor.
	loadTogether = 64
	// stalledEvery is how often a block is checked while it can complete none of its members.
	stalledEvery = sample.Second
	// mendedEvery is how often damaged pieces are read again, in case a good copy is back.
	mendedEvery = sample.Minute
)

// block is the groups of one part, checked once for all the alerts that need them
// at about the same time.
type block struct {
	key     string
	part    plan.Part   // Its Span is the hull of the members' spans.
	common  sample.Span // What all of the members' spans hold.
	reach   sample.Span // What the tracks cover.
	catalog *catalog.Catalog
	members map[*job]struct{}

	groups []sample.Group
	tracks []*assemble.Track // One for each of groups; nil for one with no pieces. A block that rests has no list (rest.go).
	heard  int               // How many of groups, from the first, the farm has spoken of over common.

	unread  []int // The tracks that must be read from the archive.
	reading bool
	queued  []arrival // Came while reading.
	// doubted says that some piece could not be read, so tracks are made from the samples
	// and not from their summaries. mendAt is when to try the damaged ones again, or zero.
	doubted bool
	mendAt  sample.Time

	// reads counts the times that tracks were read from the archive. Only then can a filled span's samples change.
	reads int
	// deliveries counts the pieces that have brought samples.
	deliveries int
	pieceAt    sample.Time // When the last piece came.

	changed    bool
	stirred    bool        // A piece has come since refresh last looked.
	wasStalled bool        // As refresh last found it.
	version    int         // Counts the refreshes that followed a change to the tracks.
	freshUntil sample.Time // While the block is stalled, the next refresh can wait until then.
	// flaws is what refresh found, and sheet its holes, which are replaced and never
	// changed. A stalled block has a sheet only while a record needs one.
	flaws []flaw
	sheet *assemble.Sheet
}

// arrival is a piece that has been stored.
type arrival struct {
	place   assemble.Place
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
	test     assemble.Test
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

// fills reports whether every group has all its samples of a span.
func (b *block) fills(span sample.Span) bool {
	return !b.isResting() && !slices.ContainsFunc(b.tracks, func(t *assemble.Track) bool { return t == nil || !t.Fills(span) })
}

func (b *block) ready() bool { return !b.reading && len(b.unread) == 0 }

// reread marks some of the tracks as unread.
func (b *block) reread(which func(*assemble.Track) bool) {
	for i, track := range b.tracks {
		if which(track) {
			b.unread = append(b.unread, i)
		}
	}
}

func damaged(t *assemble.Track) bool { return t != nil && t.Damaged() }

// doubt has a block's samples read, to find those that are damaged.
func (j *judge) doubt(b *block) {
	if len(b.members) > 0 && b.ready() {
		b.doubted, j.dirty[b] = true, struct{}{}
		b.reread(func(t *assemble.Track) bool { return t != nil })
		b.rouse()
	}
}

// join adds a job to the block for a part, which it makes if there is none.
func (j *judge) join(member *job, part *plan.Part) *block {
	cat := member.scope.Catalog
	key := string(assemble.AppendBlock(binary.AppendUvarint(make([]byte, 0, 256), uint64(cat.Version)), part))
	like := j.blocks[key]
	i := slices.IndexFunc(like, func(b *block) bool { return part.Span.Clip(b.reach) == part.Span })
	if i < 0 {
		groups := part.Groups(cat)
		slices.SortFunc(groups, compareGroups)
		b := &block{
			key: key, part: *part, catalog: cat, groups: groups, common: part.Span,
			reach:   sample.Span{From: part.Span.From - shareWithin, To: part.Span.To + shareWithin},
			members: map[*job]struct{}{}, tracks: make([]*assemble.Track, len(groups)),
		}
		j.follow(j, part.Farm)
		b.reread(func(*assemble.Track) bool { return true })
		i, like = len(like), append(like, b)
		j.blocks[key], j.dirty[b] = like, struct{}{}
		for _, id := range part.Turbines {
			t := turbine{part.Farm, id}
			j.byTurbine[t] = append(j.byTurbine[t], b)
		}
	}
	b := like[i]
	if hull, common := b.part.Span.Hull(part.Span), b.common.Clip(part.Span); hull != b.part.Span || common != b.common {
		b.part.Span, b.common, b.freshUntil, j.dirty[b] = hull, common, 0, struct{}{}
	}
	b.members[member] = struct{}{}
	part.Turbines, part.Kinds = b.part.Turbines, b.part.Kinds // A storm's alerts keep one copy.
	return b
}

// leave takes a job out of a block, and forgets the block once it is empty.
func (j *judge) leave(member *job, b *block) {
	if delete(b.members, member); len(b.members) > 0 {
		return
	}
	delete(j.dirty, b)
	delete(j.damaged, b)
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

func (j *judge) piece(a arrival) {
	var summary *assemble.Summary
	for _, b := range j.byTurbine[turbine{a.place.Farm, a.place.Turbine}] {
		if a.span.Clip(b.reach).Empty() || b.index(a.place.Group) < 0 {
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

func (j *judge) summary(a arrival) *assemble.Summary {
	summary, err := assemble.DecodeSummary([]byte(a.summary))
	if err != nil {
		j.stop(err)
	}
	return summary
}

func compareGroups(x, y sample.Group) int {
	return cmp.Or(x.Turbine-y.Turbine, int(x.Kind)-int(y.Kind))
}

// index finds a group, or returns -1.
func (b *block) index(g sample.Group) int {
	if i, ok := slices.BinarySearchFunc(b.groups, g, compareGroups); ok {
		return i
	}
	return -1
}

func (j *judge) add(b *block, a arrival, summary *assemble.Summary) {
	i := b.index(a.place.Group)
	b.pieceAt = sample.Now()
	if b.rouse(); b.tracks[i] == nil {
		b.tracks[i] = &assemble.Track{}
	}
	if !b.tracks[i].Add(summary) && !slices.Contains(b.unread, i) {
		b.unread = append(b.unread, i)
	}
	if piece := (records.Piece{Span: a.span, Gaps: summary.Gaps}); piece.Filled().Meets(b.part.Span) {
		b.deliveries++
	}
	if len(b.unread) > 0 || !a.span.Clip(b.part.Span).Empty() {
		b.changed, b.stirred, j.dirty[b] = true, true, struct{}{}
	}
}

// stalled reports whether every member still waits for the farm. Over a block's life it
// looks at each group about once.
func (b *block) stalled() bool {
	for b.heard < len(b.groups) && b.tracks[b.heard] != nil && !b.tracks[b.heard].Awaits(b.common) {
		b.heard++
	}
	return b.heard < len(b.groups)
}

// refresh finds a block's flaws again, or first has its tracks read. It returns when it
// should be called again, if it has put that off.
func (j *judge) refresh(b *block, now sample.Time, crowd bool) sample.Time {
	if b.rouse(); b.ready() && b.mendAt != 0 && now >= b.mendAt {
		b.mendAt = 0
		b.reread(damaged)
	}
	if !b.ready() {
		j.read(b, crowd)
		return sample.Forever
	}
	if !b.stirred && now < b.freshUntil {
		return b.freshUntil
	}
	b.stirred = false
	// A read sets freshUntil to zero, and members may have been waiting for it.
	stalledAsBefore := b.freshUntil != 0 && b.wasStalled
	b.wasStalled = b.stalled()
	switch {
	case !b.wasStalled:
		stalledAsBefore = false
		b.sheet = b.survey()
		b.flaws = distinctFlaws(b.sheet)
	case now < b.freshUntil:
		return b.freshUntil
	default:
		b.sheet, b.flaws = nil, []flaw{{assemble.Test{After: -sample.Forever, Before: sample.Forever, Since: -sample.Forever}, unheard}}
	}
	if b.freshUntil = now + stalledEvery; b.changed {
		b.version, b.changed = b.version+1, false
	}
	for member := range b.members {
		if !stalledAsBefore || member.follows(b) {
			j.touched[member] = struct{}{}
		}
	}
	return sample.Forever
}

// follows reports whether pieces that leave a block stalled can still give a job something to do.
func (job *job) follows(b *block) bool {
	return job.row.Value.Recorded() || job.blocks[0] == b && job.needsDeriving()
}

func (b *block) survey() *assemble.Sheet {
	sheet := &assemble.Sheet{}
	for i, g := range b.groups {
		cmp.Or(b.tracks[i], &assemble.Track{}).Survey(sheet, b.catalog, assemble.Place{Farm: b.part.Farm, Group: g}, b.part.Span)
	}
	return sheet
}

// explained is a block's sheet with the true reason for what has not arrived.
func (j *judge) explained(b *block) *assemble.Sheet {
	if b.sheet == nil {
		b.sheet = b.survey()
	}
	if len(b.flaws) == 0 || b.flaws[0].standing < unheard {
		return b.sheet
	}
	sheet := *b.sheet
	sheet.Holes = slices.Clone(sheet.Holes)
	sheet.Explain(j.Explain)
	return &sheet
}

// distinctFlaws lists a sheet's flaws, worst first.
func distinctFlaws(sheet *assemble.Sheet) []flaw {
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

func (j *judge) read(b *block, crowd bool) {
	if b.reading {
		return
	}
	unread, farm, source := b.unread, b.part.Farm, j.source
	if b.doubted {
		source = assemble.PieceFunc(j.source.Pieces)
	}
	var tracks []*assemble.Track
	b.reading = true
	j.start("read a snapshot's pieces", func() error {
		for some := range slices.Chunk(unread, loadTogether) {
			if err := j.compute(crowd, func() error {
				for _, i := range some {
					track, err := assemble.LoadTrack(source, assemble.Place{Farm: farm, Group: b.groups[i]}, b.reach)
					if err != nil {
						return err
					}
					if track.Empty() {
						track = nil
					}
					tracks = append(tracks, track)
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	}, func(error) {
		if len(b.members) == 0 {
			return
		}
		for i, track := range tracks {
			if b.tracks[unread[i]] = track; damaged(track) {
				b.doubted, b.mendAt, j.damaged[b] = true, sample.Now()+mendedEvery, struct{}{}
			}
		}
		b.changed, b.freshUntil = true, 0
		b.reads++
		queued := b.queued
		b.reading, b.unread, b.queued, j.dirty[b] = false, append([]int(nil), unread[len(tracks):]...), nil, struct{}{}
		for _, a := range queued {
			j.add(b, a, j.summary(a))
		}
	})
}
