package records

// SensorCount is how many of a turbine's sensors a rule reads, and how many of them have no value now.
type SensorCount struct {
	_            struct{} `cbor:",toarray"`
	All, Unknown int
}

// SensorCounts is by turbine.
type SensorCounts map[int]SensorCount

// Add counts more of a turbine's sensors.
func (counts SensorCounts) Add(turbine int, more SensorCount) {
	have := counts[turbine]
	counts[turbine] = SensorCount{All: have.All + more.All, Unknown: have.Unknown + more.Unknown}
}
