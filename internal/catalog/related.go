package catalog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// role is something that an engineer wants in every snapshot of a turbine.
type role struct {
	what  string
	names *regexp.Regexp // Matches a name or alias, or a text such as "component: pitch" or "kind: state".
}

var roles = []role{
	{"vibration", regexp.MustCompile(`^component: vibrations?$|\b(vibrations?|vib|accelerations?|accel|acc)\b`)},
	{"pitch", regexp.MustCompile(`^component: pitch$|^pitch$|\b(pitch (angles?|positions?)|blade (\w+ )?(pitch|angles?))\b`)},
	{"power", regexp.MustCompile(`^((grid|generator|turbine|total) )?((active|real|electrical|output) )?power( output)?$`)},
	{"nacelle temp", regexp.MustCompile(`^nacelle ((air|inside|internal) )?temp(erature)?s?$`)},
	{"wind speed", regexp.MustCompile(`\bwind ?speeds?\b`)},
	{"rotor speed", regexp.MustCompile(`^(rotor|hub|((main|low speed) )?shaft) (speeds?|rpm)\b`)},
	{"turbine state", regexp.MustCompile(`^kind: state$`)},
}

func (r *role) isPlayedBy(k *Kind) bool {
	texts := slices.Concat([]string{k.Name, "component: " + k.Component, "kind: " + string(k.Class)}, k.Aliases, k.Former)
	return slices.ContainsFunc(texts, func(text string) bool { return r.names.MatchString(Fold(strings.ReplaceAll(text, "_", " "))) })
}

// Related lists, rising, the kinds that an alert saves of its own turbine by default.
func (c *Catalog) Related() []sample.KindID {
	return slices.DeleteFunc(c.InUse(), func(id sample.KindID) bool {
		k := &c.Kinds[id]
		if k.Snapshot != nil {
			return !*k.Snapshot
		}
		return k.OfFarm || !slices.ContainsFunc(roles, func(r role) bool { return r.isPlayedBy(k) })
	})
}

// missingRoles names what a model has no sensor for.
func (c *Catalog) missingRoles(m *Model) (missing []string) {
	for _, r := range roles {
		if !slices.ContainsFunc(m.Kinds, func(id sample.KindID) bool { return r.isPlayedBy(&c.Kinds[id]) }) {
			missing = append(missing, r.what)
		}
	}
	return missing
}
