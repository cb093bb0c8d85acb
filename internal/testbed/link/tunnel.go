package link

// The addresses at the two ends of a tunnel.
const (
	FarmIP = "192.0.2.1"
	HQIP   = "192.0.2.2"
)

// Namespace runs a function inside a network namespace. Sockets that it opens stay
// there, but goroutines that it starts do not.
type Namespace func(func() error) error
