package api

// Headroom is how much more a farm could carry. It goes by the processor time that its live edges have used in the last minute.
type Headroom struct {
	// Spare is the part of their processors that they have left, from 0 to 1. It is 0 while the farm is behind its gateways.
	Spare float64 `json:"spare"`
	// CanLoseEdge says that it would keep its quorum and its pace without any one of them.
	CanLoseEdge bool `json:"can_lose_edge"`
	// Words says both in a sentence.
	Words string `json:"words"`
}

// Behind is how far a farm is behind what its gateways are sending.
type Behind struct {
	Seconds float64 `json:"seconds"`
	// CaughtUpAt goes by its gain in the last 10 s. It is left out while that is too soon to say, and if it IsLosing.
	CaughtUpAt Time `json:"caught_up_at,omitempty"`
	IsLosing   bool `json:"losing,omitempty"`
}
