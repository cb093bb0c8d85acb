package link

// The addresses at the two ends of a tunnel.
const (
	FarmIP = "10.77.0.1"
	HQIP   = "10.77.0.2"
)

// Namespace runs a function inside a network namespace. Sockets that it opens stay
// there, but goroutines that it starts do not.
type Namespace func(func() error) error
