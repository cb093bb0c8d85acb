package api

// Reception is what a farm has lately had from one turbine's gateways.
type Reception struct {
	Farm    int  `json:"farm"`
	Turbine int  `json:"turbine"`
	Now     Time `json:"now"`
	// Sensors has every sensor that the catalogue gives the turbine.
	Sensors []SensorState `json:"sensors"`
	// Refusals has up to 200 of the last 10 minutes: this turbine's, and those of no known turbine.
	Refusals []Refusal `json:"refusals"`
	// Connections has those by which edge machines read the turbine themselves.
	Connections []Connection `json:"connections,omitempty"`
	// Problem says why some samples or refusals may be left out.
	Problem string `json:"problem,omitempty"`
}

// SensorState is how one sensor's samples have been coming.
type SensorState struct {
	Stream     Stream  `json:"stream"`
	Name       string  `json:"name"`
	Tag        string  `json:"tag,omitempty"`
	Unit       string  `json:"unit,omitempty"`
	OnChange   bool    `json:"on_change,omitempty"`
	DeclaredHz float64 `json:"declared_hz"`
	// Time, Value and Quality are those of its last sample. A sensor that has not lately been heard has none.
	Time    Time   `json:"time,omitempty"`
	Value   *Float `json:"value,omitempty"`
	Quality uint8  `json:"quality,omitempty"`
	// LastTime is given in their place if it stopped a short while ago, and LastValue too if that sample was good.
	LastTime  Time   `json:"last_time,omitempty"`
	LastValue *Float `json:"last_value,omitempty"`
	// Hz is its real rate, and Delay how long its last sample took to arrive. Neither is given with OnChange.
	Hz    float64  `json:"hz,omitempty"`
	Delay *float64 `json:"delay_s,omitempty"`
	// Problems says in a few words each what looks wrong.
	Problems []string `json:"problems,omitempty"`
}

// Refusal counts the times that a farm has refused one thing from one gateway.
type Refusal struct {
	Protocol string `json:"protocol"`
	Gateway  string `json:"gateway,omitempty"`
	Reason   string `json:"reason"`
	Turbine  int    `json:"turbine,omitempty"`
	Tag      string `json:"tag,omitempty"` // A name that the catalogue doesn't have.
	Count    int    `json:"count"`
	Last     Time   `json:"last"`
	Message  string `json:"message"` // Of one of them, in plain words.
}
