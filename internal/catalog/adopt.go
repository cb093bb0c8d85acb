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
		grewApart := i < min(len(kinds), len(shared)) && kinds[i].differsBeyond(&theirs, shared[i].Places())
		switch {
		case i >= len(kinds):
			kinds = append(kinds, theirs)
		case !grewApart && (kinds[i].continues(&theirs) || theirs.continues(&kinds[i])):
		case slices.Contains(inUse, theirs.ID):
			clashes = append(clashes, theirs.ID)
		default:
			kinds[i] = kinds[i].spoilt(theirs.Places())
		}
	}
	return kinds, clashes, nil
}

// Refit gives a set some count, and a place for each sensor that it has had here or at a farm, whose kind it takes.
// It changes c.Kinds, unless the result would not be valid, and reports whether it is.
func (c *Catalog) Refit(theirs *Kind, count int) bool {
	kind := &c.Kinds[theirs.ID]
	was := *kind
	if count == was.Count && theirs.Places() <= was.Places() {
		return true
	}
	kind.Count, kind.Retired = count, nil
	if count > was.Count {
		kind.WasOne, kind.Coding = theirs.WasOne, cmp.Or(was.Coding, theirs.Coding)
		kind.Tags, kind.Nodes, kind.Registers = extended(was.Tags, theirs.Tags), extended(was.Nodes, theirs.Nodes), extended(was.Registers, theirs.Registers)
	}
	kind.Tags, kind.Nodes, kind.Registers = upTo(kind.Tags, count), upTo(kind.Nodes, count), upTo(kind.Registers, count)
	for place := count; place < max(was.Places(), theirs.Places()); place++ {
		kind.Retired = append(kind.Retired, cmp.Or(was.TagAt(place), theirs.TagAt(place)))
	}
	if c.Validate() != nil {
		*kind = was
		return false
	}
	return true
}

// AdoptComponents lets the gateways that a farm has had for a set go on sending it. It changes c.Kinds.
func (c *Catalog) AdoptComponents(theirs *Kind) {
	kind := &c.Kinds[theirs.ID]
	for _, name := range append(slices.Clip(theirs.FormerComponents), theirs.Component) {
		if !slices.Contains(kind.FormerComponents, name) && textFault("", name) == "" {
			kind.FormerComponents = formerOf(kind.FormerComponents, name, kind.Component)
		}
	}
}

// extended returns a list with the later members of a longer one. If that is empty, so is the result.
func extended[T any](list, longer []T) []T {
	n := min(len(list), len(longer))
	return slices.Concat(list[:n], longer[n:])
}

func upTo[T any](list []T, count int) []T { return list[:min(len(list), count)] }

// differsBeyond reports whether two sets have different tags in a place after their first few.
func (k *Kind) differsBeyond(other *Kind, first int) bool {
	for place := first; place < k.Places(); place++ {
		if own, others := k.TagAt(place), other.TagAt(place); own != "" && others != "" && !strings.EqualFold(own, others) {
			return true
		}
	}
	return false
}

// spoilt returns a kind that no row of a sheet continues. It has room for the samples of both meanings.
func (k *Kind) spoilt(otherCount int) Kind {
	out := *k
	out.Name, out.Aliases, out.Tags, out.Former = fmt.Sprintf("id %d, which had two meanings", k.ID), nil, nil, nil
	out.Count, out.Retired = min(max(k.Places(), otherCount), MaxCount), nil
	return out
}
