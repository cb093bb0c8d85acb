// Package tags finds one turbine's sensors by the names that gateways send.
package tags

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
)

// Target is adjacent sensors of one kind.
type Target struct {
	Kind         *catalog.Kind
	First, Count int
}

// Index maps names to sensors. It never changes once built.
type Index struct {
	tags   map[string][]Target // Site tags, exactly as written.
	folded map[string][]Target
}

// New indexes some kinds. A kind's name or alias means all of its sensors, and with a
// number from 1 after it, one of them. Case and punctuation don't count.
func New(kinds []catalog.Kind) *Index {
	x := &Index{tags: map[string][]Target{}, folded: map[string][]Target{}}
	for i := range kinds {
		k := &kinds[i]
		for _, name := range append([]string{k.Name}, k.Aliases...) {
			name = fold(name)
			add(x.folded, name, Target{k, 0, k.Count})
			for sensor := range k.Count {
				add(x.folded, name+strconv.Itoa(sensor+1), Target{k, sensor, 1})
			}
		}
		for sensor, tag := range k.Tags {
			add(x.tags, tag, Target{k, sensor, 1})
			add(x.folded, fold(tag), Target{k, sensor, 1})
		}
	}
	return x
}

func add(m map[string][]Target, name string, t Target) {
	if have := m[name]; name != "" && (len(have) == 0 || have[0] != t) {
		m[name] = append(have, t)
	}
}

func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(" _-./", r) {
			return -1
		}
		return r
	}, strings.ToLower(name))
}

// Find returns the sensors that a name means.
func (x *Index) Find(name string) (Target, error) {
	found := x.tags[name]
	if found == nil {
		found = x.folded[fold(name)]
	}
	switch len(found) {
	case 0:
		return Target{}, fmt.Errorf("no sensor has the name or tag %.80q", name)
	case 1:
		return found[0], nil
	}
	return Target{}, fmt.Errorf("%q could mean %s or %s: give each its own tag in the catalogue", name, found[0], found[1])
}

// String names the sensors as people do.
func (t Target) String() string {
	if t.Count == t.Kind.Count {
		return t.Kind.Name
	}
	return fmt.Sprint(t.Kind.Name, " ", t.First+1)
}
