package catalog

import (
	"slices"
	"strings"
)

// A set of sensors keeps its id for as long as what is stored under that, and what a gateway sends under it, keeps its meaning.

// mostFormer is how many of its earlier names, or components, a kind remembers.
const mostFormer = 16

// Places is how many sensors the kind has room for in storage: its own, and then the retired ones.
func (k *Kind) Places() int { return k.Count + len(k.Retired) }

// TagAt returns the tag of the sensor that has a place, or had it last. It is "" if there is none.
func (k *Kind) TagAt(place int) string {
	switch {
	case place < len(k.Tags):
		return k.Tags[place]
	case k.Count <= place && place < k.Places():
		return k.Retired[place-k.Count]
	}
	return ""
}

// placeOf returns the place that has a tag, or had it last, or -1.
func (k *Kind) placeOf(tag string) int {
	for place := range k.Places() {
		if strings.EqualFold(k.TagAt(place), tag) {
			return place
		}
	}
	return -1
}

// continues reports whether a kind may take over an earlier one's id.
func (k *Kind) continues(old *Kind) bool {
	sameSensors := Fold(k.Name) == Fold(old.Name) || k.renames(old)
	return sameSensors && k.Unit == old.Unit && k.OnChange == old.OnChange && k.keepsPlaces(old)
}

// keepsPlaces reports false if a sensor would move up as others leave, or come into the place of one that is retired.
func (k *Kind) keepsPlaces(old *Kind) bool {
	for place, tag := range k.Tags {
		had, from := old.TagAt(place), old.placeOf(tag)
		if from != place && (k.Count < old.Count && from >= 0 || place >= old.Count && had != "") {
			return false
		}
	}
	return true
}

// renames reports whether a kind shows, by a tag or another name, that it is an earlier one.
func (k *Kind) renames(old *Kind) bool {
	if both := min(len(k.Tags), len(old.Tags)); both > 0 {
		return slices.EqualFunc(k.Tags[:both], old.Tags[:both], strings.EqualFold) || k.wasCalled(old.Name)
	}
	return slices.ContainsFunc(old.wholeNames(), func(name string) bool { return containsFold(k.wholeNames(), name) })
}

func (k *Kind) wasCalled(name string) bool {
	return containsFold(k.Aliases, name) || containsFold(k.Former, name)
}

// wholeNames lists all that stands, or stood, for the whole of a kind.
func (k *Kind) wholeNames() []string {
	names := slices.Concat([]string{k.Name}, k.Aliases, k.Former)
	if k.Count == 1 {
		return append(names, k.Tags...)
	}
	return names
}

func containsFold(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}

// isUnused is for the catalogue that headquarters starts with. It has no farm, so nothing was ever sent or stored under it.
func (c *Catalog) isUnused() bool { return c.Version <= 1 && len(c.Farms) == 0 }

// NoteChanges has each kind remember what it must of an earlier version, which may be nil: WasOne, Retired and FormerComponents.
func (c *Catalog) NoteChanges(previous *Catalog) {
	if previous == nil {
		return
	}
	for i := range min(len(c.Kinds), len(previous.Kinds)) {
		k, old := &c.Kinds[i], &previous.Kinds[i]
		k.WasOne = k.WasOne || old.WasOne || old.Count == 1 && k.Count > 1
		if previous.isUnused() {
			continue
		}
		k.Retired, k.FormerComponents = nil, formerOf(old.FormerComponents, old.Component, k.Component)
		for place := k.Count; place < old.Places(); place++ {
			k.Retired = append(k.Retired, old.TagAt(place))
		}
	}
}

// formerOf lists the last few names that something has had, once it goes from one to another.
func formerOf(earlier []string, was, is string) (former []string) {
	for _, name := range append(slices.Clone(earlier), was) {
		if Fold(name) != Fold(is) {
			former = append(former, name)
		}
	}
	return former[max(0, len(former)-mostFormer):]
}

// NeedsRelease6 names a change from an earlier version that release 0.5.0 would drop or misread, or returns "".
func (c *Catalog) NeedsRelease6(previous *Catalog) string {
	for i := range c.Kinds {
		k, old := &c.Kinds[i], &Kind{}
		if i < len(previous.Kinds) {
			old = &previous.Kinds[i]
		}
		switch {
		case len(k.Retired) > len(old.Retired):
			return "a smaller count for " + k.Name
		case !slices.Equal(k.FormerComponents, old.FormerComponents):
			return "another component for " + k.Name
		case len(k.NoValue) > 0 && !slices.Equal(k.NoValue, old.NoValue):
			return "'no value' for " + k.Name
		}
	}
	return ""
}
