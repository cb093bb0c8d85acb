package web

import (
	"errors"
	"net/http"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
)

// queues bound what requests can take of a machine, and share it out among their callers.
// docs/api.md states the limits, and journal/crowds.md gives the reasons.
type queues struct {
	// cores has a unit for each processor that requests may use. The others are for alerts and
	// acknowledgements. A turn never waits for a caller to read.
	cores *fair.Queue
	// prompt is the same for the short turns by which people see and answer alerts. They wait for no other request.
	prompt *fair.Queue
	// unsent has a unit for each byte of the large answers that callers have yet to read,
	// and decoded for each that long downloads and exports have set aside.
	unsent, decoded *semaphore.Weighted

	hashing, editing, importing, listing, downloading, exporting, listening gate
}

const (
	// smallAnswer is about what a connection's own buffers hold.
	smallAnswer = 64 << 10
	maxUnsent   = 256 << 20
)

func newQueues() queues {
	return queues{
		cores:       fair.NewQueue(fair.Limits{Size: int64(max(1, runtime.GOMAXPROCS(0)/2)), Spare: 1, Waiting: 4096}),
		prompt:      fair.NewQueue(fair.Limits{Size: int64(max(1, runtime.GOMAXPROCS(0)/4)), Spare: 2, Waiting: 4096}),
		decoded:     semaphore.NewWeighted(maxDecoded),
		unsent:      semaphore.NewWeighted(maxUnsent),
		hashing:     newGate("sign-ins", fair.Limits{Size: 1, Waiting: 64}),
		editing:     newGate("changes", fair.Limits{Size: 1, Waiting: 1024}),
		importing:   newGate("changes of the catalogue", fair.Limits{Size: 1, Waiting: 4}),
		listing:     newGate("searches", fair.Limits{Size: 768, Spare: 256, Waiting: 1024}),
		downloading: newGate("downloads", fair.Limits{Size: 24, Spare: 8, Waiting: 1024}),
		exporting:   newGate("exports", fair.Limits{Size: 3, Spare: 2, Waiting: 256}),
		listening:   newGate("live feeds", fair.Limits{Size: 1024, Spare: 512}),
	}
}

// gate bounds how many requests of a sort are under way, and how many wait.
type gate struct {
	what  string
	queue *fair.Queue
}

func newGate(what string, limits fair.Limits) gate { return gate{what, fair.NewQueue(limits)} }

func (g *gate) enter(c *call) (leave func(), err error) {
	leave, err = g.queue.Enter(c.Context(), fair.Claim{Group: c.caller()})
	if errors.Is(err, fair.ErrFull) {
		return nil, tooMany(g.what)
	}
	return leave, err
}

func tooMany(what string) *api.Error {
	return throttled("this machine has too many %s under way; try again shortly", what)
}

// caller names who waits: the account or, before signing in, the address.
func (c *call) caller() string {
	if c.who.Name == "" {
		return c.address()
	}
	return c.who.Name
}

// share is a request's way to the processors. Routes take turns, and so do the callers of each.
func (s *Server) share(c *call) fair.Share {
	return fair.Share{Queue: s.cores, Claim: fair.Claim{Group: c.Pattern, Member: c.caller()}}
}

// promptShare is share for short turns that show alerts, or answer them.
func (s *Server) promptShare(c *call) fair.Share {
	share := s.share(c)
	share.Queue = s.prompt
	return share
}

// compute runs f in one turn on a processor.
func (s *Server) compute(c *call, f func() error) error { return s.share(c).Do(c.Context(), f) }

// costly has a handler work out its answer, and encode it, in one turn on a processor.
func (s *Server) costly(h handler) handler {
	return func(c *call) (any, error) {
		var answer encoded
		err := s.compute(c, func() error {
			value, err := h(c)
			if err == nil {
				answer, err = encode(value)
			}
			return err
		})
		return answer, err
	}
}

// send writes a whole answer. It refuses a large one while callers have too much left to read.
func (s *Server) send(c *call, contentType string, answer []byte) error {
	if size := int64(min(len(answer), maxUnsent)); size > smallAnswer && c.Method == http.MethodGet {
		if !s.unsent.TryAcquire(size) {
			return tooMany("large answers")
		}
		defer s.unsent.Release(size)
	}
	c.w.Header().Set("Content-Type", contentType)
	_, err := c.Write(answer)
	return err
}
