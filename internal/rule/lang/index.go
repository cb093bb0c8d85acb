package lang

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Vocabulary is the names in one catalogue. Making it takes longer than a check, so whoever
// checks many rules keeps it. It never changes.
type Vocabulary struct {
	cat   *catalog.Catalog
	exact *catalog.Names
	inUse []sample.KindID
	// related is what an alert saves by default.
	related []sample.KindID
	// The stems of each kind's name and component, by kind.
	name, component [][]string
	// former has those of each earlier name that still finds a kind.
	former [][][]string
}

// NewVocabulary reads a catalogue's names.
func NewVocabulary(cat *catalog.Catalog) *Vocabulary {
	v := &Vocabulary{cat: cat, exact: cat.Names(), inUse: cat.InUse(), related: cat.Related()}
	for i := range cat.Kinds {
		v.name = append(v.name, stems(cat.Kinds[i].Name))
		v.component = append(v.component, stems(cat.Kinds[i].Component))
		isTaken := func(name string) bool {
			return !slices.ContainsFunc(v.exact.Find(name), func(s catalog.Sensor) bool { return int(s.Kind) == i })
		}
		v.former = append(v.former, mapped(slices.DeleteFunc(slices.Clone(cat.Kinds[i].Former), isTaken), stems))
	}
	return v
}

// Catalog is the one that the vocabulary was made from.
func (v *Vocabulary) Catalog() *catalog.Catalog { return v.cat }

// InUse is the catalogue's, and must not be changed.
func (v *Vocabulary) InUse() []sample.KindID { return v.inUse }

// index finds a catalogue's sensors by the words that operators use. It serves one check.
type index struct {
	*Vocabulary
	found       map[string]match
	stateValues map[sample.KindID]map[string][]float64
}

func (v *Vocabulary) newIndex() *index {
	return &index{v, map[string]match{}, map[sample.KindID]map[string][]float64{}}
}

var nameSynonyms = map[string]string{"temperature": "temp", "gen": "generator", "vib": "vibration", "freq": "frequency", "accel": "acceleration"}

// stems splits a name into words, in the singular.
func stems(name string) []string {
	return mapped(strings.Fields(strings.ToLower(name)), func(w string) string {
		if stem, ok := strings.CutSuffix(w, "ies"); ok && len(stem) > 2 {
			w = stem + "y"
		} else if stem, ok := strings.CutSuffix(w, "es"); ok && hisses(stem) {
			w = stem
		} else if len(w) > 3 && !strings.HasSuffix(w, "ss") {
			w = strings.TrimSuffix(w, "s")
		}
		return cmp.Or(nameSynonyms[w], w)
	})
}

// hisses reports whether a word's plural ends in "es".
func hisses(word string) bool {
	return slices.ContainsFunc([]string{"ch", "sh", "ss", "x"}, func(end string) bool { return len(word) > 2 && strings.HasSuffix(word, end) })
}

var (
	englishEnd = regexp.MustCompile(`(^| )[A-Za-z][a-z]{2,}$`)
	noPlural   = regexp.MustCompile(`([^s]s|[^e]ed|[vV]ibration)$`)
	endsInY    = regexp.MustCompile(`[^aeiou]y$`)
)

// plural returns a name's plural or, if it has none that reads well, the name.
func plural(name string) string {
	switch {
	case !englishEnd.MatchString(name) || noPlural.MatchString(name):
		return name
	case hisses(name):
		return name + "es"
	case endsInY.MatchString(name):
		return strings.TrimSuffix(name, "y") + "ies"
	}
	return name + "s"
}

// setName is a name such as "gearbox temps", which may stand for a kind and its likes.
func setName(k *catalog.Kind) string {
	return k.Component + " " + plural(k.Name[strings.LastIndexByte(k.Name, ' ')+1:])
}

func whole(kinds []sample.KindID) []plan.Sensors {
	return mapped(kinds, func(k sample.KindID) plan.Sensors { return plan.Sensors{Kind: k} })
}

func kindsOf(list []plan.Sensors) []sample.KindID {
	return mapped(list, func(s plan.Sensors) sample.KindID { return s.Kind })
}

func (x *index) where(keep func(sample.KindID) bool) []sample.KindID {
	var out []sample.KindID
	for _, k := range x.inUse {
		if keep(k) {
			out = append(out, k)
		}
	}
	return out
}

// byWords selects the kinds of that name, or else the component of that name, or
// else the kinds whose names, or former names, hold all the words. The last may be a guess between components.
func (x *index) byWords(words []string) (kinds []sample.KindID, ambiguous bool) {
	holdsAll := func(have, also []string) bool {
		return !slices.ContainsFunc(words, func(w string) bool { return !slices.Contains(have, w) && !slices.Contains(also, w) })
	}
	namedBy := func(k sample.KindID, also []string) bool {
		return holdsAll(x.name[k], also) || slices.ContainsFunc(x.former[k], func(name []string) bool { return holdsAll(name, also) })
	}
	for i, keep := range []func(sample.KindID) bool{
		func(k sample.KindID) bool { return slices.Equal(x.name[k], words) },
		func(k sample.KindID) bool { return slices.Equal(x.component[k], words) },
		func(k sample.KindID) bool { return namedBy(k, nil) },
		func(k sample.KindID) bool { return namedBy(k, x.component[k]) },
	} {
		if kinds = x.turbinesFirst(x.where(keep)); len(kinds) > 0 && len(words) > 0 {
			return kinds, i >= 2 && slices.ContainsFunc(kinds, func(k sample.KindID) bool {
				return !slices.Equal(x.component[k], x.component[kinds[0]]) && !slices.Equal(x.name[k], x.name[kinds[0]])
			})
		}
	}
	return nil, false
}

// match is what a name stands for.
type match struct {
	sensors   []plan.Sensors
	ambiguous bool
	number    int // The sensor number in the name, if it had one; it may not exist.
}

// find resolves a name, tag or component, with or without a sensor's number.
func (x *index) find(name string) match {
	m, ok := x.found[name]
	if !ok {
		m = x.search(name)
		m.sensors = slices.Clip(m.sensors)
		x.found[name] = m
	}
	return m
}

func (x *index) search(name string) match {
	var m match
	for _, s := range x.exact.Find(name) {
		if s.Index == catalog.Whole {
			m.sensors = append(m.sensors, plan.Sensors{Kind: s.Kind})
		} else {
			m.sensors, m.number = append(m.sensors, plan.Sensors{Kind: s.Kind, Only: []int{s.Index}}), s.Index+1
		}
	}
	if m.sensors != nil {
		return m
	}
	words := stems(name)
	kinds, ambiguous := x.byWords(words)
	for i := len(words) - 1; i >= 0 && kinds == nil; i-- {
		if n, err := strconv.Atoi(strings.TrimPrefix(words[i], "#")); err == nil && n > 0 {
			kinds, ambiguous = x.byWords(slices.Delete(slices.Clone(words), i, i+1))
			m.number = n
		}
	}
	m.sensors, m.ambiguous = whole(kinds), ambiguous
	if m.number > 0 {
		m.ambiguous = m.ambiguous || len(x.kindNames(m.sensors)) > 1
		for i := range m.sensors {
			m.sensors[i].Only = []int{m.number - 1}
		}
	}
	return m
}

// merged puts a selection in its one form: each kind once, rising, and whole where it is.
func (x *index) merged(list []plan.Sensors) []plan.Sensors {
	byKind := map[sample.KindID][]int{}
	all := map[sample.KindID]bool{}
	for _, s := range list {
		byKind[s.Kind] = append(byKind[s.Kind], s.Only...)
		all[s.Kind] = all[s.Kind] || s.Only == nil
	}
	var out []plan.Sensors
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		count := x.cat.Kinds[kind].Count
		only := slices.DeleteFunc(sortedSet(byKind[kind]), func(i int) bool { return i >= count })
		if all[kind] || len(only) == count {
			out = append(out, plan.Sensors{Kind: kind})
		} else if len(only) > 0 {
			out = append(out, plan.Sensors{Kind: kind, Only: only})
		}
	}
	return out
}

func sortedSet[T cmp.Ordered](list []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(list)))
}

func (x *index) size(s plan.Sensors) int {
	if s.Only != nil {
		return len(s.Only)
	}
	return x.cat.Kinds[s.Kind].Count
}

// onModel counts the selected sensors that a model has.
func (x *index) onModel(list []plan.Sensors, model int) (n int) {
	for _, s := range list {
		if x.cat.Has(&catalog.Turbine{Model: model}, s.Kind) {
			n += x.size(s)
		}
	}
	return n
}

// perTurbine is the most selected sensors that one turbine has.
func (x *index) perTurbine(list []plan.Sensors) (most int) {
	for model := range x.cat.Models {
		most = max(most, x.onModel(list, model))
	}
	return most
}

func (x *index) distinct(list []plan.Sensors, of func(*catalog.Kind) string) []string {
	var out []string
	seen := map[string]bool{}
	for _, s := range list {
		if text := of(&x.cat.Kinds[s.Kind]); !seen[text] {
			out, seen[text] = append(out, text), true
		}
	}
	return out
}

func (x *index) kindNames(list []plan.Sensors) []string {
	return x.distinct(list, func(k *catalog.Kind) string { return k.Name })
}

func (x *index) unitsOf(list []plan.Sensors) []string {
	return x.distinct(list, func(k *catalog.Kind) string { return cmp.Or(k.Unit, "no unit") })
}

// couldBeSlipFor rules out words that are close, but name other things: rotor and motor,
// reactive and active, L2 and L3.
func couldBeSlipFor(typed, known string) bool {
	digits := func(s string) string {
		return strings.Join(strings.FieldsFunc(s, func(r rune) bool { return r < '0' || r > '9' }), "")
	}
	if len(typed) < 3 || len(known) < 3 || digits(typed) != digits(known) {
		return false
	}
	swapped := typed[0] == known[1] && typed[1] == known[0]
	return typed[0] == known[0] || swapped || typed == known[1:]
}

// suggest returns a name that typed is probably a slip for, or "".
func (x *index) suggest(typed string) string {
	var known, names []string
	for _, id := range x.inUse {
		k := &x.cat.Kinds[id]
		known = append(append(known, x.name[id]...), x.component[id]...)
		names = append(append(append(names, k.Name), k.Aliases...), k.Tags...)
	}
	known = append(sortedSet(known), "temperature")
	words := strings.Fields(typed)
	for i, w := range words {
		if stem := stems(w)[0]; !slices.Contains(known, stem) {
			alike := slices.DeleteFunc(slices.Clone(known), func(k string) bool { return !couldBeSlipFor(stem, k) })
			if near := cmp.Or(nearest(stem, alike), nearest(strings.ToLower(w), alike)); near != "" {
				words[i] = near + strings.ToLower(w[len(strings.TrimSuffix(w, "s")):])
			}
		}
	}
	candidates := []string{strings.Join(words, " "), strings.NewReplacer("_", " ", "-", " ").Replace(typed)}
	if i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, candidates[0]) }); i >= 0 {
		candidates[0] = names[i]
	}
	if fields := strings.Fields(typed); len(fields) > 1 {
		candidates = append(candidates, fields[0]+strings.Join(fields[1:], " "))
	}
	folded := mapped(names, catalog.Fold)
	near := nearest(catalog.Fold(typed), folded)
	if spaced := strings.Contains(typed, " ") && strings.Contains(near, " "); near != "" && !spaced && couldBeSlipFor(catalog.Fold(typed), near) {
		candidates = append(candidates, names[slices.Index(folded, near)])
	}
	for _, c := range candidates {
		if m := x.find(c); len(m.sensors) > 0 {
			return c
		}
	}
	return ""
}

// similar lists the names that share the most words with typed.
func (x *index) similar(typed string) []string {
	var best []sample.KindID
	most := 1
	for _, k := range x.inUse {
		n := len(slices.DeleteFunc(stems(typed), func(w string) bool { return !slices.Contains(x.name[k], w) }))
		if n > most {
			best, most = nil, n
		}
		if n == most {
			best = append(best, k)
		}
	}
	return x.kindNames(whole(best))
}
