package api

// What a turbine did in a grid event.
const (
	Tripped      = "tripped"
	RodeThrough  = "kept producing"
	Resumed      = "lost power, then resumed"
	NotProducing = "was not producing"
	NotKnown     = "not known"
)

// GridReport is what the snapshots of one moment show of the grid, on every farm.
type GridReport struct {
	At    Time       `json:"at"`
	Made  Time       `json:"made"`
	Farms []GridFarm `json:"farms"`
}

// GridFarm is one farm of a GridReport. It has no turbines if nothing of it was saved then.
type GridFarm struct {
	Farm     int           `json:"farm"`
	Name     string        `json:"name,omitempty"`
	Turbines []GridTurbine `json:"turbines,omitempty"`
	// Snapshots are those that its turbines were read from.
	Snapshots []string `json:"snapshots,omitempty"`
}

// GridTurbine is one turbine of a GridReport.
type GridTurbine struct {
	Turbine int    `json:"turbine"`
	Name    string `json:"name,omitempty"`
	// Station says that it is no turbine, so its outcome is never known.
	Station bool `json:"station,omitempty"`
	// HasVoltage says that a dip was seen, or that every phase is known to have had none.
	HasVoltage bool `json:"has_voltage"`
	Dips       int  `json:"dips"`
	// AtLeast says that there may have been more dips, where samples are bad or missing.
	AtLeast bool `json:"at_least,omitempty"`
	// Deepest is the deepest dip within 5 s of the event, or else the nearest.
	Deepest   *GridDip `json:"deepest,omitempty"`
	Outcome   string   `json:"outcome"`
	TrippedAt Time     `json:"tripped_at,omitempty"`
	// Stop is its longest time with no power, of those that ended too soon to be a trip.
	Stop *GridStop `json:"stop,omitempty"`
	// Notes say what is missing, and which times or values can't be taken as they stand.
	Notes []string `json:"notes,omitempty"`
}

// GridStop is a time in which a turbine's power was at or under 5% of its earlier level.
type GridStop struct {
	From    Time    `json:"from"`
	Seconds float64 `json:"seconds"`
	// AtLeast says that it may have been longer, since samples are slow, bad or missing.
	AtLeast bool `json:"at_least,omitempty"`
}

// GridDip lasts from when any phase is under 90% of its earlier level until all are back at 92%.
type GridDip struct {
	From    Time    `json:"from"`
	Seconds float64 `json:"seconds"`
	// BeganUnseen says that it may have begun before From.
	BeganUnseen bool `json:"began_unseen,omitempty"`
	// Unfinished says that part of it was not seen on some phase, so it may have been longer and deeper.
	Unfinished bool    `json:"unfinished,omitempty"`
	Lowest     float64 `json:"lowest"`
	Unit       string  `json:"unit"`
	Percent    float64 `json:"percent"` // Of that phase's earlier level.
}
