package level3

import "slices"

// mostBirths is how many devices' births the ledger remembers.
const mostBirths = 4096

// Birth is a digest of the names, aliases and types that a Sparkplug device last declared.
// It lets an edge tell whether data from before a new birth can be read by that one.
type Birth struct {
	_              struct{} `cbor:",toarray"`
	Device, Digest uint64
}

// Births are those of different devices, oldest first.
type Births []Birth

// With returns the list with a device's latest birth.
func (list Births) With(birth Birth) Births {
	list = slices.DeleteFunc(slices.Clone(list), func(b Birth) bool { return b.Device == birth.Device })
	return append(list[max(0, len(list)+1-mostBirths):], birth)
}
