package api

// Departures is a snapshot's raw streams in the order in which they left their earlier ranges.
type Departures struct {
	// Farm and Turbine are set if only that turbine's streams were looked at.
	Farm    int `json:"farm,omitempty"`
	Turbine int `json:"turbine,omitempty"`
	// Judged counts the streams that had an earlier range, and Unjudged those with too few good samples for one.
	Judged   int `json:"judged"`
	Unjudged int `json:"unjudged"`
	// ClockError is how far apart two kinds' clocks were taken to be, in seconds.
	ClockError float64     `json:"clock_error"`
	Left       []Departure `json:"left"`
}

// Departure is one stream's leaving its earlier range. Its times are seconds from the alert.
type Departure struct {
	Stream Stream `json:"stream"`
	// Rank is one more than the number of streams that surely left before it. Tied says that some can't be put before or after it.
	Rank int  `json:"rank"`
	Tied bool `json:"tied,omitempty"`
	// Its good samples from Since through Inside lay from Low to High. The one at At is the first that is well beyond them, or a new code.
	Since  float64 `json:"since"`
	Inside float64 `json:"inside"`
	At     float64 `json:"at"`
	Low    float64 `json:"low"`
	High   float64 `json:"high"`
	// Furthest is its value furthest from that range, or the new code.
	Furthest float64 `json:"furthest"`
	// Doubt is how far its own times can be wrong, besides the clocks' error.
	Doubt float64 `json:"doubt,omitempty"`
}
