package catalog

import "github.com/windsnap/windsnap/internal/sample"

// Former is a version that an import has replaced, and the last time at which it was in force on one farm.
type Former struct {
	*Catalog
	Through sample.Time
}
