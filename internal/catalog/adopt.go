package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// Adopt returns the kinds that a catalogue needs so that none of a farm's ids gets a second meaning.
// The farm may have had versions that headquarters has lost. Those that only the farm has are appended,
// as dropped ones. An id that has had two meanings is put out of use for good or, while a model
// has it, is listed as a clash. shared is the kinds that both had before they parted, if those are known.
func (c *Catalog) Adopt(farms, shared []Kind) (kinds []Kind, clashes []sample.KindID, err error) {
	if len(farms) > MaxKinds {
		return nil, nil, fmt.Errorf("a catalogue has %d kinds of sensor at most", MaxKinds)
	}
	kinds, inUse := slices.Clone(c.Kinds), c.InUse()
	for i, theirs := range farms {
		if faults := theirs.faults(); int(theirs.ID) != i || i >= len(kinds) && len(faults) > 0 {
			return nil, nil, fmt.Errorf("kind %d is not valid: %s", i, strings.Join(faults, "; "))
		}
		grewApart := i < min(len(kinds), len(shared)) && kinds[i].differsBeyond(&theirs, shared[i].Count)
		switch {
		case i >= len(kinds):
			kinds = append(kinds, theirs)
		case !grewApart && (kinds[i].continues(&theirs) || theirs.continues(&kinds[i])):
		case slices.Contains(inUse, theirs.ID):
			clashes = append(clashes, theirs.ID)
		default:
			kinds[i] = kinds[i].spoilt(theirs.Count)
		}
	}
	return kinds, clashes, nil
}

// Regrow gives each set the further members that a farm has had, since samples are read by the count in force, which
// so may never fall under one id. It changes c.Kinds, and adds to Adopt's clashes each set for which that would not be valid.
func (c *Catalog) Regrow(farms []Kind, clashes []sample.KindID) []sample.KindID {
	for i, theirs := range farms {
		was, kind := c.Kinds[i], &c.Kinds[i]
		if theirs.Count <= was.Count || slices.Contains(clashes, was.ID) {
			continue
		}
		kind.Count, kind.WasOne, kind.Coding = theirs.Count, theirs.WasOne, cmp.Or(was.Coding, theirs.Coding)
		kind.Tags, kind.Nodes, kind.Registers = extended(was.Tags, theirs.Tags), extended(was.Nodes, theirs.Nodes), extended(was.Registers, theirs.Registers)
		if c.Validate() != nil {
			*kind, clashes = was, append(clashes, was.ID)
		}
	}
	return clashes
}

// Reshrink follows Regrow, and takes the kinds from before that. Where a farm had since given a grown set fewer members, and so
// another id, it returns a catalogue whose models have that id. It returns nil if there is no such set.
func (c *Catalog) Reshrink(before []Kind, farmUses []sample.KindID) *Catalog {
	out, isChanged := *c, false
	out.Models = slices.Clone(c.Models)
	for i := range before {
		was := &before[i]
		if c.Kinds[i].Count == was.Count || slices.Contains(farmUses, was.ID) {
			continue
		}
		heir := slices.IndexFunc(c.Kinds, func(k Kind) bool { return slices.Contains(farmUses, k.ID) && k.continues(was) })
		for m := range out.Models {
			kinds := slices.Clone(out.Models[m].Kinds)
			if at := slices.Index(kinds, was.ID); at >= 0 && heir >= 0 {
				kinds[at] = c.Kinds[heir].ID
				slices.Sort(kinds)
				out.Models[m].Kinds, isChanged = kinds, true
			}
		}
	}
	if !isChanged || out.Validate() != nil {
		return nil
	}
	return &out
}

// extended returns a list with the later members of a longer one. If that is empty, so is the result.
func extended[T any](list, longer []T) []T {
	n := min(len(list), len(longer))
	return slices.Concat(list[:n], longer[n:])
}

// differsBeyond reports whether two sets have different tags in a place after their first few.
func (k *Kind) differsBeyond(other *Kind, first int) bool {
	both := min(len(k.Tags), len(other.Tags))
	return first < both && !slices.EqualFunc(k.Tags[first:both], other.Tags[first:both], strings.EqualFold)
}

// spoilt returns a kind that no row of a sheet continues. It has room for the samples of both meanings.
func (k *Kind) spoilt(otherCount int) Kind {
	out := *k
	out.Name, out.Aliases, out.Tags, out.Former = fmt.Sprintf("id %d, which had two meanings", k.ID), nil, nil, nil
	out.Count = min(max(k.Count, otherCount), MaxCount)
	return out
}
