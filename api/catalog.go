package api

import "github.com/windsnap/windsnap/internal/catalog"

// The catalogue has one form, in the API and inside windsnap.
type (
	// Catalog is one version of the fleet's description.
	Catalog = catalog.Catalog
	// Kind is a numbered set of like sensors, such as the six gearbox bearing temps.
	Kind = catalog.Kind
)
