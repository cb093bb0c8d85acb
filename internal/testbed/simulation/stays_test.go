package simulation

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

// stays records which edge had a gateway's connection when.
type stays struct {
	mu    sync.Mutex
	moves []move // In the order of time.
}

type move struct {
	at sample.Time
	to string // Empty if it hung up.
}

func (s *stays) begin(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moves = append(s.moves, move{sample.Now(), addr})
}

func (s *stays) end() { s.begin("") }

// at returns the address of the edge that had the connection up to a time, or nothing.
func (s *stays) at(t sample.Time) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range slices.Backward(s.moves) {
		if m.at < t {
			return m.to
		}
	}
	return ""
}

// endedIn reports whether the gateway has given up a connection in a span.
func (s *stays) endedIn(span sample.Span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.moves, func(m move) bool { return m.to == "" && span.Has(m.at) })
}
