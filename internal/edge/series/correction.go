package series

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Correction is what it takes to put one turbine's field samples at the times that package dating gives them.
// It never changes an entry: it logs the samples again, and then voids their first copies.
type Correction struct {
	// Clocks are what the ledger lacks, for takers to date the next samples in the same way.
	Clocks []records.Clock
	// Log the Voids only once the Copies are on two disks.
	Copies, Voids []log.Entry
	// Unsettled says that samples which are still to come may change the answer.
	Unsettled bool
}

// corrector works out a Correction.
type corrector struct {
	Correction
	terms    dating.Terms
	now      sample.Time
	lineages Lineages
	entries  []*log.Entry // In order of arrival. One may be there several times, each with some of its kinds.
	senders  map[log.ID]uint32
	fresh    dating.Fresh
	guides   map[uint32][]dating.Course // By gateway, or by zero if that is not known.
	moved    map[copyOf]*log.Entry
	dated    map[sample.KindID]*stamped // Those that have yet to move.
}

// copyOf names what replaces an entry. That is several if only some of its kinds are unverified, or report on change.
type copyOf struct {
	old        log.ID
	unverified bool
	flags      log.Flags
}

// Correct takes a turbine's entries in any order, and the shapes of its kinds. It moves only some kinds. The others may guide their changes.
func Correct(entries []log.Entry, shapes []Shape, lineages Lineages, moves sample.Kinds, terms dating.Terms, now sample.Time) *Correction {
	c := newCorrector(entries, lineages, terms, now)
	if !c.hasEvidence(shapes) {
		return &c.Correction
	}
	return c.correct(shapes, moves)
}

func (c *corrector) correct(shapes []Shape, moves sample.Kinds) *Correction {
	shapes, moves = c.lineages.widen(shapes, moves)
	periodic := slices.DeleteFunc(slices.Clone(shapes), func(shape Shape) bool { return shape.OnChange })
	c.terms.Echoes = dating.Echoes{}
	for _, shape := range periodic {
		for _, samples := range c.read(shape).sensors {
			c.terms.Pause()
			c.fresh.Add(samples)
			c.terms.Echoes.Add(samples, shape.Period)
		}
	}
	for _, shape := range periodic {
		c.datePeriodic(shape, moves.Has(shape.Kind))
	}
	c.dateChanges(slices.DeleteFunc(slices.Clone(shapes), func(shape Shape) bool { return !shape.OnChange }), moves)
	return c.finish(shapes)
}

func newCorrector(entries []log.Entry, lineages Lineages, terms dating.Terms, now sample.Time) *corrector {
	c := &corrector{
		terms: terms, now: now, lineages: lineages, entries: asTheyCame(entries), senders: map[log.ID]uint32{}, fresh: dating.Fresh{},
		guides: map[uint32][]dating.Course{}, moved: map[copyOf]*log.Entry{}, dated: map[sample.KindID]*stamped{},
	}
	for _, e := range c.entries {
		c.senders[e.ID] = cmp.Or(c.senders[e.ID], senderOf(e))
	}
	return c
}

// finish moves the kinds that have been dated.
func (c *corrector) finish(shapes []Shape) *Correction {
	for _, shape := range shapes {
		if !shape.OnChange {
			c.move(shape)
		}
	}
	c.moveSigns()
	c.voidSigns()
	for _, shape := range shapes {
		c.move(shape)
	}
	slices.SortFunc(c.entries, func(a, b *log.Entry) int { return byID(a.ID, b.ID) })
	for _, old := range slices.CompactFunc(c.entries, func(a, b *log.Entry) bool { return a.ID == b.ID }) {
		for _, which := range c.copiesOf(old) {
			c.Copies = append(c.Copies, *c.moved[which])
		}
	}
	return &c.Correction
}

func (c *corrector) copiesOf(old *log.Entry) []copyOf {
	own, other := old.Flags, old.Flags^log.Changes
	all := []copyOf{{old.ID, false, own}, {old.ID, true, own}, {old.ID, false, other}, {old.ID, true, other}}
	return slices.DeleteFunc(all, func(which copyOf) bool { return c.moved[which] == nil })
}

func byID(a, b log.ID) int {
	return cmp.Or(cmp.Compare(a.Taker, b.Taker), cmp.Compare(a.Number, b.Number))
}

// asTheyCame returns the field entries among some, in the order in which they came.
func asTheyCame(entries []log.Entry) (sorted []*log.Entry) {
	for i := range entries {
		if entries[i].Form == log.Field {
			sorted = append(sorted, &entries[i])
		}
	}
	slices.SortFunc(sorted, func(a, b *log.Entry) int { return cmp.Or(cmp.Compare(a.Arrived, b.Arrived), byID(a.ID, b.ID)) })
	return sorted
}

// Standing returns a kind's field entries that have not been voided, each once, in the order in which they came.
func Standing(entries []log.Entry, kind sample.KindID) []*log.Entry {
	own, _ := standing(asTheyCame(entries), kind)
	return own
}

// standing is Standing for entries that are in order. It also returns what carries repeat of others.
func standing(all []*log.Entry, id sample.KindID) (entries []*log.Entry, repeated []logged) {
	voided, had := map[log.ID]bool{}, map[log.ID]bool{}
	for _, e := range all {
		switch {
		case !e.Kinds.Has(id), had[e.ID]:
		case e.Flags&log.Void != 0:
			for r := range readingsOf(e, id) {
				voided[r.voids()] = true
			}
		case e.Flags&log.Carry != 0:
			for kind, section := range e.FieldSections {
				if kind == id {
					repeated = slices.AppendSeq(repeated, carried(log.SectionBody(section)))
				}
			}
		default:
			entries, had[e.ID] = append(entries, e), true
		}
	}
	entries = slices.DeleteFunc(entries, func(e *log.Entry) bool { return voided[e.ID] })
	return entries, slices.DeleteFunc(repeated, func(l logged) bool { return voided[l.entry] || had[l.entry] })
}

// says stands for a sample's value and quality.
func (r *Reading) says() uint64 {
	return math.Float64bits(r.Value) ^ uint64(r.Quality)*0x9e3779b97f4a7c15
}

// senderOf returns the gateway whose periodic samples an entry has, if it says so. Signs of life are its last sections.
func senderOf(e *log.Entry) uint32 {
	var last []byte
	for _, last = range e.FieldSections { //nolint:revive // Only the last is wanted.
	}
	if last != nil && e.Flags == 0 {
		if in := openBody(log.SectionBody(last)); in.next() && in.Mode == Alive {
			return in.Gateway
		}
	}
	return 0
}

func (c *corrector) datePeriodic(shape Shape, moves bool) {
	s := c.read(shape)
	guided := map[uint32]bool{}
	for i, samples := range s.sensors {
		if len(samples) == 0 {
			continue
		}
		c.terms.Pause()
		c.terms.Sensor = records.SensorOf(shape.Kind, uint16(i))
		course := dating.Periodic(samples, shape.Period, c.fresh, c.terms)
		if gateway := s.gateway[i]; !guided[gateway] {
			c.guides[gateway], guided[gateway] = append(c.guides[gateway], course), true
		}
		if clock, found := course.Clock(); found && moves && samples[len(samples)-1].Arrived > c.terms.Settled {
			for _, id := range c.lineages.idsOf(shape.Kind, i) {
				c.post(id, clock)
			}
			c.Unsettled = c.Unsettled || course.MayMove()
		}
	}
	if moves {
		c.dated[shape.Kind] = s
	}
	if s.filing == nil {
		c.move(shape)
	}
}

func (c *corrector) dateChanges(shapes []Shape, moves sample.Kinds) {
	var own []*stamped
	kin := map[uint32][]records.SensorID{}
	type message struct {
		gateway, source uint32
		arrived         sample.Time
	}
	newest := map[message]sample.Time{}
	for _, shape := range shapes {
		s := c.read(shape)
		samples, carried := s.unpack(0, shape.Sensors)
		for i, gateway := range s.gateway {
			for _, one := range samples[i][carried[i]:] {
				m := message{gateway, s.source[i], one.Arrived}
				newest[m] = max(newest[m], one.Stamp)
			}
			kin[gateway] = append(kin[gateway], records.SensorOf(shape.Kind, uint16(i)))
		}
		if moves.Has(shape.Kind) {
			own = append(own, s)
		}
	}
	for _, s := range own {
		for i, samples := range s.sensors {
			if gateway := s.gateway[i]; len(samples) > 0 {
				for j := range samples {
					samples[j].Newest = newest[message{gateway, s.source[i], samples[j].Arrived}]
				}
				guides := slices.Concat(c.guides[gateway], c.guides[0])
				c.terms.Sensor = records.SensorOf(s.shape.Kind, uint16(i))
				clock := dating.Changes(samples, guides, kin[gateway], c.terms)
				c.Unsettled = c.Unsettled || dating.MayFollowLater(clock, guides)
				for _, id := range c.lineages.idsOf(s.shape.Kind, i) {
					c.post(id, clock)
				}
			}
		}
		c.dated[s.shape.Kind] = s
	}
}

// post notes a sensor's clock, unless the ledger's last agrees with it. The sensors that are dated next can then share its offset.
func (c *corrector) post(sensor records.SensorID, clock records.Clock) {
	if cmp.Or(records.LastClock(c.terms.Clocks, sensor, sample.Forever), &records.Clock{}).Agrees(clock.Offset) {
		return
	}
	clock.Turbine, clock.Sensors, clock.At = c.entries[0].Turbine, []records.SensorID{sensor}, c.now
	clock.Spares = true
	c.terms.Clocks = records.AddClock(c.terms.Clocks, clock)
	for i := range c.Clocks {
		if other := &c.Clocks[i]; other.Offset == clock.Offset && dating.OnTime(other.From, clock.From) {
			at, _ := slices.BinarySearch(other.Sensors, sensor)
			other.Sensors, other.From = slices.Insert(other.Sensors, at, sensor), min(other.From, clock.From)
			return
		}
	}
	c.Clocks = append(c.Clocks, clock)
}

// move notes a new copy and a void for each entry that has a sample whose offset or mark has changed, of a kind that has been dated, and of its family.
// Those that arrived with it are copied too, since only their ids keep them in order.
func (c *corrector) move(shape Shape) {
	family := c.lineages.familyOf(shape.Kind).Or(sample.KindsOf(shape.Kind))
	c.terms.Pause()
	var dated []*stamped
	changed := map[sample.Time]bool{}
	for id := range family.All() {
		s := c.dated[id]
		if s == nil {
			continue
		}
		dated = append(dated, s)
		delete(c.dated, id)
		s.redated(func(e *log.Entry, samples []Reading, _, differs bool) {
			if !c.terms.IsDated(e.Arrived) && (differs || s.filing.changes(e, samples)) {
				changed[e.Arrived] = true
			}
		})
	}
	if len(changed) == 0 {
		return
	}
	var replaced []*log.Entry
	for _, s := range dated {
		s.redated(func(e *log.Entry, samples []Reading, unverified, _ bool) {
			if changed[e.Arrived] && (len(samples) > 0 || s.filing != nil) {
				c.refile(s, e, samples, unverified)
				replaced = append(replaced, e)
			}
		})
	}
	for shape.Kind = range family.All() {
		if kind := c.lineages.kinds[shape.Kind]; kind != nil {
			shape.OnChange = kind.OnChange
		}
		c.voidSamples(shape, replaced)
	}
}

// voidSamples voids a kind in those of some entries that could have its samples.
func (c *corrector) voidSamples(shape Shape, entries []*log.Entry) {
	var span sample.Span
	var voids []Reading
	for _, e := range entries {
		if shape.OnChange == (e.Flags&log.Changes != 0) || c.lineages.familyOf(shape.Kind) == "" {
			voids, span = append(voids, voidOf(e.ID)), span.Hull(e.Span)
		}
	}
	if len(voids) > 0 {
		c.Voids = append(c.Voids, c.void(shape, span, voids))
	}
}

// copyTo adds some readings to the entry that replaces one.
func (c *corrector) copyTo(which copyOf, old *log.Entry, kind sample.KindID, readings []Reading) {
	e := c.moved[which]
	if e == nil {
		e = &log.Entry{Turbine: old.Turbine, Form: log.Field, Flags: which.flags, Arrived: old.Arrived, Paced: old.Paced, InOrder: old.InOrder, Final: old.Final}
		if c.moved[which] = e; which.unverified {
			e.Timing = records.Unverified
		}
	}
	for _, r := range readings {
		e.Span = e.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm()})
	}
	e.Kinds = e.Kinds.Or(sample.KindsOf(kind))
	e.Data = log.AppendSection(e.Data, kind, AppendReadings(nil, readings))
}
