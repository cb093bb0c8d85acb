package api

// TryRequest asks what a rule would have raised on one farm's past.
type TryRequest struct {
	Text    string  `json:"text"`
	Farm    int     `json:"farm,omitempty"`    // It may be left out if there is only one.
	Seconds float64 `json:"seconds,omitempty"` // How far back: an hour by default, and a day at most.
	// Through ends the span. The default is a few seconds ago.
	Through Time `json:"through,omitempty"`
	// FromTurbine leaves out the turbines below it.
	FromTurbine int `json:"from_turbine,omitempty"`
	// Trends tries it on ten-minute values, as a rule with long times always is. Seconds is then 30 days by default,
	// and a year at most. With no Farm, it is tried on each from FromFarm on.
	Trends   bool `json:"trends,omitempty"`
	FromFarm int  `json:"from_farm,omitempty"`
}

// Tried is what a rule would have raised, on as many turbines as one answer allows.
type Tried struct {
	Farm   int          `json:"farm"`
	Places []TriedPlace `json:"places"`
	// Records says that the rule records. What is counted as its alerts is then its recordings, whose severity is "recorded".
	Records bool `json:"records,omitempty"`
	// Trends says that it was tried on those, and Caveats what they can't show of it.
	Trends  bool     `json:"trends,omitempty"`
	Caveats []string `json:"caveats,omitempty"`
	Sensor  string   `json:"sensor,omitempty"` // On trends, the first that it reads.
	// Next is the request for the turbines or farms that are left.
	Next *TryRequest `json:"next,omitempty"`
}

// TriedPlace is one turbine or, for a rule across turbines, the farm.
type TriedPlace struct {
	Farm    int `json:"farm,omitempty"` // Only on trends.
	Turbine int `json:"turbine,omitempty"`
	// Span is shorter than the one asked for if the farm is younger, or if that would be too much work.
	Span
	// InputShare is how much of the rule's input the farm had in the span, from 0 to 1. On trends, it is how much of the time had a result.
	InputShare float64 `json:"input_share"`
	// Tested is false if the rule had too little to judge, as when its "only while" was never true, or its hold is longer than the data.
	Tested bool         `json:"tested"`
	Alerts int          `json:"alerts"`
	First  []TriedAlert `json:"first,omitempty"` // The first ten.
	// AlreadyActive counts the alerts that would have been active when the span began. Alerts lacks them.
	AlreadyActive int `json:"already_active,omitempty"`
	// Possible counts the ten-minute periods whose extremes could have raised an alert, where Caveats says so.
	Possible int `json:"possible,omitempty"`
}

// TriedAlert is an alert that a rule would have raised.
type TriedAlert struct {
	Key
	SensorName string `json:"sensor_name,omitempty"`
	Severity   string `json:"severity"`
	Time       Time   `json:"time"`
	Value      Float  `json:"value"`
	Unit       string `json:"unit,omitempty"`
}
