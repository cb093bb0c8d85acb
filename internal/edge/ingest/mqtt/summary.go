package mqtt

import (
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A device may go for months on one birth, which the logs don't keep for so long. So the ledger has a summary of its last,
// which tells whether the next gives an alias the same meaning, and a roster.

// birth is that.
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

func (m *declared) describe() []byte {
	text := fmt.Appendf(nil, "%d %d %s", m.alias, m.datatype, m.name)
	for _, alias := range slices.Sorted(maps.Keys(m.members)) {
		text = fmt.Appendf(text, "\x00%s", m.members[alias].describe())
	}
	return text
}

func (m *declared) meaning() uint32 { return crc32.ChecksumIEEE(m.describe()) }

// summary returns its birth, encoded. The part is its turbine's, or nil.
func (d *device) summary(w *field.Write, part *field.Part, bdSeq uint64) []byte {
	if len(d.byAlias) == 0 {
		return nil
	}
	kept := birth{BdSeq: bdSeq, Aliases: map[uint64]alias{}}
	for number, m := range d.byAlias {
		kept.Aliases[number] = alias{Meaning: m.meaning(), Datatype: m.datatype, Sensor: w.SensorOf(part, m.name)}
	}
	return records.Pack(kept)
}

func lastBirth(summary []byte) (last birth) {
	_ = records.Unmarshal(summary, &last) // With none, it has no aliases.
	return last
}

// digest is all that older ledgers have of a birth. It doesn't depend on the order of the metrics, and is never zero.
func (d *device) digest() (sum uint64) {
	for _, m := range d.byName {
		h := fnv.New64a()
		_, _ = h.Write(m.describe()) // A hash takes anything.
		mixed := h.Sum64()
		sum += mixed * (mixed>>32 | 1)
	}
	return sum | 1
}

// summarised returns a device that has no roster. An alias has the name that gives its hash, if the catalogue spells one so.
func (n *edgeNode) summarised(w *field.Write, name string) *device {
	return n.deviceOf(w, name, w.Declared(n.source(name)), w.Spellings())
}

// deviceOf tries some names for each alias. If none fits, it has that of the sensor which it was at the birth.
func (n *edgeNode) deviceOf(w *field.Write, name string, summary []byte, names [][]byte) *device {
	d := n.blank(w, name)
	for alias, a := range lastBirth(summary).Aliases {
		if a.Datatype != typeTemplate {
			m := &declared{alias: alias, datatype: a.Datatype}
			nameless := m.meaning()
			if at := slices.IndexFunc(names, func(name []byte) bool { return crc32.Update(nameless, crc32.IEEETable, name) == a.Meaning }); at >= 0 {
				m.name = names[at]
			} else {
				m.name, m.isHousekeeping = w.NameOf(a.Sensor), a.Sensor == nil
			}
			d.byName[string(m.name)], d.byAlias[alias] = m, m
		}
	}
	return d
}
