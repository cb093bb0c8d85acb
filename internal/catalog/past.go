package catalog

import "slices"

// Foreseeing returns the catalogue with the kinds that a later version has added, in no model.
// What is read by it has the turbines, sensors and names of its own time, and follows each sensor into its later ids.
func (c *Catalog) Foreseeing(later *Catalog) *Catalog {
	out := *c
	out.Kinds = slices.Concat(c.Kinds, later.Kinds[min(len(c.Kinds), len(later.Kinds)):])
	return &out
}
