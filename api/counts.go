package api

// AlertCounts says where the newest alerts of a search were, and what codes raised them. The most frequent come first.
type AlertCounts struct {
	Count     int            `json:"count"`
	Withdrawn int            `json:"withdrawn,omitempty"` // These are in no other count, unless the search is for them.
	More      bool           `json:"more,omitempty"`      // The search has older alerts, past the limit, which were not counted.
	Oldest    Time           `json:"oldest,omitempty"`    // Of those that were.
	Turbines  []TurbineCount `json:"turbines"`
	Codes     []CodeCount    `json:"codes"`
	Problem   string         `json:"problem,omitempty"` // Why this machine may be missing alerts.
}

// TurbineCount is how many alerts a turbine had. Those of a whole farm or a feeder have no Turbine.
type TurbineCount struct {
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine,omitempty"`
	Place   string `json:"place"` // In words.
	Count   int    `json:"count"`
	Latest  Time   `json:"latest"`
}

// CodeCount is how many alerts a state or an alarm code raised.
type CodeCount struct {
	Sensor string `json:"sensor,omitempty"`
	Code   int    `json:"code"`
	Word   string `json:"word,omitempty"`
	Count  int    `json:"count"`
}
