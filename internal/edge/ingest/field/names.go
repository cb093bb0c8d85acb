package field

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/catalog"
)

// maxSpellings bounds the names that are remembered for one model of turbine.
const maxSpellings = 1 << 16

const slabSize = 256

// mostMisses is when a message counts as having no order that is worth learning.
const mostMisses = 64

// longestUnknown bounds a name that is remembered to be no sensor's.
const longestUnknown = 128

// index finds sensors in one version of the catalogue.
type index struct {
	cat     *catalog.Catalog
	names   *catalog.Names
	models  []spellings
	spelled map[string]bool // Each name and tag, as the catalogue has it.
	eras    []era           // Only the current catalogue's index has them, and what follows.
	dropped catalog.Dropped
	// byDropped finds sensors by the names in dropped.
	byDropped *catalog.Names
}

type spellings struct {
	table atomic.Pointer[spellingTable]

	mu    sync.Mutex // For adding.
	count int
	// The spellings and their text lie in the order in which they came, which is the order
	// of their use, so that the CPU reads ahead.
	slab []spelling
	text []byte
}

type spelling struct {
	name []byte
	Memo
	isKnown bool
	next    atomic.Pointer[spelling]
}

func (s *spelling) meaning() (catalog.Sensor, bool) {
	return catalog.Sensor{Kind: s.kind, Index: int(s.sensor)}, s.isKnown
}

// currentIndex is nil until the farm has a catalogue.
func (in *Inputs) currentIndex() *index {
	cat, x := in.Sink.Catalog(), in.index.Load()
	if cat != nil && (x == nil || x.cat.Version != cat.Version) {
		x = newIndex(cat)
		x.eras = in.erasOf(x)
		if in.Dropped != nil {
			x.dropped = in.Dropped()
		}
		x.byDropped = x.dropped.Names(cat)
		in.index.Store(x)
	}
	return x
}

func newIndex(cat *catalog.Catalog) *index {
	return &index{cat: cat, names: cat.Names(), models: make([]spellings, len(cat.Models)), spelled: spelledIn(cat)}
}

func spelledIn(cat *catalog.Catalog) map[string]bool {
	spelled := map[string]bool{}
	for _, id := range cat.InUse() {
		kind := &cat.Kinds[id]
		for _, name := range slices.Concat([]string{kind.Name}, kind.Aliases, kind.Tags) {
			spelled[name] = true
		}
	}
	return spelled
}

func (x *index) find(p *Part, name []byte) (catalog.Sensor, bool) {
	return x.spellingOf(p, name).meaning()
}

// spellingOf tries first the part's last name, and the one that followed that before. Gateways repeat
// their order, and a message ten times a second finds the map out of the CPU's cache.
func (x *index) spellingOf(p *Part, name []byte) *spelling {
	last := p.last
	if last != nil {
		if bytes.Equal(last.name, name) {
			return last
		}
		if p.last = last.next.Load(); p.last != nil && bytes.Equal(p.last.name, name) {
			p.misses--
			return p.last
		}
		p.misses++
	}
	p.last = x.search(p.entry, name)
	if isRemembered := p.last.among != nil; isRemembered && last != nil && p.misses < mostMisses {
		last.next.Store(p.last)
	}
	return p.last
}

func (x *index) search(t *catalog.Turbine, name []byte) *spelling {
	known := &x.models[t.Model]
	if s := known.find(name); s != nil {
		return s
	}
	known.mu.Lock()
	defer known.mu.Unlock()
	if s := known.find(name); s != nil {
		return s
	}
	sensor, ok := lookUp(x.names, t, string(name))
	if !ok && len(name) > longestUnknown {
		return &spelling{name: bytes.Clone(name)}
	}
	switch table := known.table.Load(); {
	case table == nil || known.count >= maxSpellings:
		known.table.Store(new(make(spellingTable, slabSize)))
		known.count, known.slab = 0, nil // The old ones in a slab would keep all that they lead to.
	case 4*known.count > len(*table):
		known.table.Store(new(table.doubled()))
	}
	if len(known.slab) == 0 || len(known.text) < len(name) {
		known.slab, known.text = make([]spelling, slabSize), make([]byte, 32*slabSize+len(name))
	}
	s := &known.slab[0]
	s.name, s.isKnown = append(known.text[:0:len(name)], name...), ok
	s.Memo = Memo{known, sensor.Kind, uint16(sensor.Index), ok && !x.cat.Kinds[sensor.Kind].OnChange}
	known.count, known.slab, known.text = known.count+1, known.slab[1:], known.text[len(name):]
	known.table.Load().add(s)
	return s
}

func (known *spellings) find(name []byte) (s *spelling) {
	if table := known.table.Load(); table != nil {
		s, _ = table.find(name)
	}
	return s
}

func lookUp(names *catalog.Names, t *catalog.Turbine, name string) (catalog.Sensor, bool) {
	if sensor, ok := names.Lookup(t, name); ok {
		return sensor, true
	}
	return names.Lookup(t, strings.ReplaceAll(name, "_", " "))
}

// whyUnknown explains a name that find did not know.
func (x *index) whyUnknown(t *catalog.Turbine, name string) string {
	for _, s := range x.names.Find(strings.ReplaceAll(name, "_", " ")) {
		if k := &x.cat.Kinds[s.Kind]; x.cat.Has(t, s.Kind) {
			return fmt.Sprintf("%.80q is %d sensors: add a number from 1 to %d", name, k.Count, k.Count)
		}
	}
	return fmt.Sprintf("turbine %d has no sensor with the name or tag %.80q", t.ID, name)
}

// IsKey reports whether a message's key is a word, in any case.
func IsKey(key []byte, word string) bool {
	return len(key) == len(word) && (string(key) == word || strings.EqualFold(string(key), word))
}

// Exact converts a whole number, unless that would change it.
func Exact[T int64 | uint64](n T) (float64, error) {
	if v := float64(n); max(v, -v) < 1<<53 {
		return v, nil
	}
	return 0, fmt.Errorf("%d is too large to keep exactly", n)
}
