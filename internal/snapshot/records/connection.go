package records

// Connection is one edge's to a turbine that it reads itself.
type Connection struct {
	Turbine       int
	Address, Edge string
	// Writing says that the farm's samples now come by this connection.
	Connected, Writing bool `cbor:",omitempty"`
	// Problem is why it is not connected, and Warnings what is wrong with some of its sensors, in plain words.
	Problem  string   `cbor:",omitempty"`
	Warnings []string `cbor:",omitempty"`
}

// Troubles sums up the connections that have a problem or a warning.
type Troubles struct {
	Turbines []int
	Examples []Connection
}
