package api

// Offset corrects the times that some of a turbine's sensors send by MQTT or line protocol.
// Of a turbine's offsets, the last that has a sample's sensor and source time counts.
type Offset struct {
	// Offset is farm time minus source time. Zero ends an earlier offset.
	Offset int64 `json:"offset_ns,string"`
	// From is the first source time that it is for.
	From Time `json:"from,omitempty"`
	Set  Time `json:"set,omitempty"`
	// By is the admin who set it, for all sensors. Otherwise the farm did, for Sensors, whose samples were dated after their arrival.
	By      string   `json:"by,omitempty"`
	Sensors []string `json:"sensors,omitempty"`
}

// NoOffset is the SeenHeader of someone who saw no admin's offset.
const NoOffset = "none"

// OffsetRequest sets an admin's offset for all of a turbine's sensors. With SeenHeader, it is refused unless
// that is the Set of the last offset that an admin gave, or NoOffset and there is none.
type OffsetRequest struct {
	Offset *int64 `json:"offset_ns,string"` // As in Offset.
	// FromNow leaves the samples that are kept where they are. Otherwise those since the clock's last step get the offset too, if the source stays as late.
	FromNow bool `json:"from_now,omitempty"`
}
