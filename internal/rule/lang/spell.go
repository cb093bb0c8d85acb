package lang

import (
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// speller finds names that together stand for exactly one selection.
type speller struct {
	*index
	chosen map[sample.KindID]plan.Sensors
	named  map[sample.KindID]bool
	out    []string
}

// spell names a merged selection in the one way that tidy text does.
func (x *index) spell(list []plan.Sensors) []string {
	if len(list) == len(x.inUse) && len(x.kindNames(list)) > 1 && !slices.ContainsFunc(list, func(s plan.Sensors) bool { return s.Only != nil }) {
		return []string{"all sensors"}
	}
	p := &speller{index: x, chosen: map[sample.KindID]plan.Sensors{}, named: map[sample.KindID]bool{}}
	for _, s := range list {
		p.chosen[s.Kind] = s
	}
	for _, s := range list {
		if !p.named[s.Kind] && (s.Only != nil || !p.nameWhole(s.Kind)) {
			p.nameEach(s)
		}
	}
	return p.out
}

// fits returns what a name stands for, if that includes the kind and nothing that was not chosen.
func (p *speller) fits(name string, kind sample.KindID) []plan.Sensors {
	m := p.find(name)
	found := p.merged(m.sensors)
	if m.ambiguous || !slices.Contains(kindsOf(found), kind) || slices.ContainsFunc(found, func(s plan.Sensors) bool {
		own, ok := p.chosen[s.Kind]
		return !ok || own.Only != nil && (s.Only == nil || slices.ContainsFunc(s.Only, func(i int) bool { return !slices.Contains(own.Only, i) }))
	}) {
		return nil
	}
	return found
}

// nameWhole uses the widest name that fits: a component, a set such as "gearbox temps", or the kind's own.
func (p *speller) nameWhole(kind sample.KindID) bool {
	k := &p.cat.Kinds[kind]
	names := []string{k.Component, setName(k)}
	wide := len(names)
	if k.Count > 1 {
		names = append(names, plural(k.Name))
	}
	for i, name := range slices.Concat(names, []string{k.Name}, k.Aliases) {
		found := p.fits(name, kind)
		if found != nil && (i >= wide || len(p.kindNames(found)) > 1) {
			for _, s := range found {
				p.named[s.Kind] = s.Only == nil
			}
			p.out = append(p.out, written(name))
			return true
		}
	}
	return false
}

// nameEach names sensors by number or, where that would take in another model's, by tag.
func (p *speller) nameEach(s plan.Sensors) {
	k := &p.cat.Kinds[s.Kind]
	var numbers []int
	var tags []string
	for _, n := range upTo(k.Count) {
		if s.Only != nil && !slices.Contains(s.Only, n-1) {
			continue
		}
		names := append([]string{k.SensorName(n - 1)}, mapped(k.Aliases, func(alias string) string { return alias + " " + strconv.Itoa(n) })...)
		if len(k.Tags) > 0 {
			names = append(names, k.Tags[n-1])
		}
		if i := slices.IndexFunc(names, func(name string) bool { return p.fits(name, s.Kind) != nil }); i > 0 || k.Count == 1 {
			tags = append(tags, written(names[max(0, i)]))
		} else {
			numbers = append(numbers, n)
		}
	}
	for _, name := range append(mapped(ranges(numbers), func(r string) string { return written(k.Name) + " " + r }), tags...) {
		if !slices.Contains(p.out, name) {
			p.out = append(p.out, name)
		}
	}
}

// written puts a name in quotes if it could be taken for part of the language.
func written(name string) string {
	first, _, _ := strings.Cut(strings.ToLower(name), " ")
	if strings.ContainsAny(name, pipes+marks+singleQuotes+"#") || strings.HasSuffix(name, ".") || slices.Contains(nameFillers, first) ||
		slices.ContainsFunc([]vocabulary{allWords, stateWords, peerWords}, func(v vocabulary) bool { return v.has(strings.ToLower(name)) }) ||
		first == "not" || first == "only" {
		return `"` + name + `"`
	}
	return name
}
