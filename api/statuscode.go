package api

import "fmt"

// StatusCode is a span in which the samples of some of a turbine's sensors had an OPC UA status other than plain Good.
type StatusCode struct {
	Farm    int       `json:"farm"`
	Turbine int       `json:"turbine"`
	Sensors []Sensors `json:"sensors"`
	Span
	Code uint32 `json:"code"`
	Name string `json:"name"` // Such as BadSensorFailure.
	// Some says that the codes changed too often to list, and that only some of those samples had this one.
	Some bool `json:"some,omitempty"`
}

// Words gives its name and number.
func (c *StatusCode) Words() string {
	words := fmt.Sprintf("%s (0x%08X)", c.Name, c.Code)
	if c.Some {
		words += " at times"
	}
	return words
}
