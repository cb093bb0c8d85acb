package mqtt

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A bridge that moves to another edge brings data whose birth went to the last one, and a gap in the numbers may hide one. Such data is parked in the logs until the
// birth that the edge asks for. The farm may have missed a birth in between, so a metric is read only if its alias
// stands for the same in that birth as in the last, of which the ledger has a hash for each alias.

// noPacket is the place of a refusal that is not about a packet in hand.
const noPacket = -1

// These are in a parked metric's Form, above the number of its value's field.
const (
	isNull = 1 << (8 + iota)
	followsGap
)

var errOtherAliases = errors.New("data that came before its birth was dropped, since its alias has another meaning in that birth than in the last")

// held is a device whose data waits for its birth.
type held struct {
	aliases  map[uint64]alias // Of its last birth.
	digest   uint64           // Of that birth, if release 0.4.0 took it.
	unbroken bool             // No message is missing since its last.
}

func (t topic) source() string { return t.group + "/" + t.node + "/" + t.device }

func (m *declared) describe() []byte {
	return fmt.Appendf(nil, "%d %d %s", m.alias, m.datatype, m.name)
}

// birth is what the farm keeps of a device's last.
type birth struct {
	_       struct{} `cbor:",toarray"`
	BdSeq   uint64
	Aliases map[uint64]alias
}

type alias struct {
	_        struct{} `cbor:",toarray"`
	Meaning  uint32   // A hash of its number, type and name.
	Datatype uint64
	Sensor   *records.SensorID // Nil if it is none.
}

// summary returns its birth, encoded. The part is its turbine's, or nil.
func (d *device) summary(w *field.Write, part *field.Part, bdSeq uint64) []byte {
	if len(d.byAlias) == 0 {
		return nil
	}
	kept := birth{BdSeq: bdSeq, Aliases: map[uint64]alias{}}
	for number, m := range d.byAlias {
		kept.Aliases[number] = alias{Meaning: crc32.ChecksumIEEE(m.describe()), Datatype: m.datatype, Sensor: w.SensorOf(part, m.name)}
	}
	return records.Marshal(kept)
}

func lastBirth(w *field.Write, t topic) (last birth) {
	_ = records.Unmarshal(w.Declared(t.source()), &last) // With none, it has no aliases.
	return last
}

// digest is all that release 0.4.0 kept of a birth. It doesn't depend on the order of the metrics, and is never zero.
func (d *device) digest() (sum uint64) {
	for _, m := range d.byName {
		h := fnv.New64a()
		_, _ = h.Write(m.describe()) // A hash takes anything.
		mixed := h.Sum64()
		sum += mixed * (mixed>>32 | 1)
	}
	return sum | 1
}

func meaningUnder(digest, alias uint64) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", digest, alias))
}

// meaningOf returns a hash that only the same metric has in the device's next birth.
func (h *held) meaningOf(m *metric) (meaning uint32, isKnown bool) {
	if len(m.name) > 0 {
		return crc32.ChecksumIEEE(m.name), true
	}
	if len(h.aliases) == 0 {
		return meaningUnder(h.digest, m.alias), m.hasAlias && h.digest != 0
	}
	last, isKnown := h.aliases[m.alias]
	return last.Meaning, isKnown && m.hasAlias
}

// byMeaning is the reverse of meaningOf.
func (d *device) byMeaning() map[uint32]*declared {
	all, digest := map[uint32]*declared{}, d.digest()
	for _, m := range d.byName {
		all[crc32.ChecksumIEEE(m.name)] = m
	}
	for alias, m := range d.byAlias {
		all[crc32.ChecksumIEEE(m.describe())], all[meaningUnder(digest, alias)] = m, m
	}
	return all
}

// holder returns a function for one message's metrics, which reports whether it has parked one for the device's next birth.
func (n *edgeNode) holder(w *field.Write, place int, t topic, d *device) func(*metric) bool {
	var lot *field.Lot
	return func(m *metric) bool {
		h := n.held[t.device]
		if h == nil {
			h = &held{aliases: lastBirth(w, t).Aliases, digest: w.DeclaredDigest(t.source())}
			n.held[t.device] = h
		}
		meaning, isKnown := h.meaningOf(m)
		if !isKnown {
			return false
		}
		if lot == nil {
			part := w.Turbine(place, d.turbine)
			if part == nil {
				return false
			}
			lot = w.Lot(part, t.source())
		}
		form := uint16(m.valueField)
		if m.null {
			form |= isNull
		}
		if !h.unbroken {
			form, h.unbroken = form|followsGap, true
		}
		m.millis = cmp.Or(m.millis, uint64(w.Came/sample.Millisecond))
		lot.Park(field.Parked{Time: m.time(), Bits: m.bits, Sensor: meaning, Form: form, Quality: m.quality})
		return true
	}
}

// release adds what any connection has parked for a device that has just been born, and reports whether all could be read.
func (n *edgeNode) release(w *field.Write, t topic, d *device) (isWhole bool) {
	h := n.held[t.device]
	delete(n.held, t.device)
	return d.unpark(w, t, sync.OnceValue(d.byMeaning), h != nil && h.unbroken)
}

// releaseDead is releaseUnborn for each of a node's devices that has died with data parked.
func (n *edgeNode) releaseDead(w *field.Write, t topic, bdSeq uint64) {
	for _, t.device = range slices.Sorted(maps.Keys(n.held)) {
		if n.devices[t.device] == nil {
			releaseUnborn(w, t, bdSeq)
			delete(n.held, t.device)
		}
	}
}

// releaseUnborn reads a dead device's parked data by its last birth, if a bdSeq that came later shows that its node had not restarted since.
func releaseUnborn(w *field.Write, t topic, bdSeq uint64) {
	last := lastBirth(w, t)
	if bdSeq == noBdSeq || bdSeq != last.BdSeq {
		return
	}
	d, byMeaning := &device{turbine: turbineOf(w, t.device, t.node), byName: map[string]*declared{}}, map[uint32]*declared{}
	for _, a := range last.Aliases {
		m := &declared{name: w.NameOf(a.Sensor), datatype: a.Datatype, isHousekeeping: a.Sensor == nil}
		d.byName[string(m.name)], byMeaning[a.Meaning] = m, m
	}
	d.unpark(w, t, func() map[uint32]*declared { return byMeaning }, false)
}

// unpark is told whether no message is missing since the last that was parked. What only a birth could name waits for one.
func (d *device) unpark(w *field.Write, t topic, byMeaning func() map[uint32]*declared, isUnbroken bool) (isWhole bool) {
	var newest sample.Time
	var hasRefused bool
	isWhole = w.Unpark(t.source(), func(w *field.Write, s field.Parked) (isDone bool) {
		if s.Form&followsGap != 0 && newest != 0 && newest < s.Time {
			d.doubt(w, noPacket, field.LostAfter, newest)
		}
		newest = max(newest, s.Time)
		of := byMeaning()[s.Sensor]
		if of == nil {
			if hasRefused = true; d.born {
				w.Malformed(noPacket, errOtherAliases)
			}
			return d.born
		}
		if part := w.Turbine(noPacket, d.turbine); part != nil && !of.isHousekeeping {
			d.add(w, noPacket, part, &metric{
				name: of.name, datatype: of.datatype, declared: of, millis: uint64(s.Time / sample.Millisecond),
				bits: s.Bits, valueField: protowire.Number(uint8(s.Form)), null: s.Form&isNull != 0, quality: s.Quality, isGuessed: len(d.missed) > 0,
			}, field.Live)
		}
		return true
	})
	if newest != 0 && !isUnbroken {
		d.doubt(w, noPacket, field.LostAfter, newest)
	}
	return isWhole && !hasRefused
}
