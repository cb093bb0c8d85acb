package serve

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
	// and Decoded for each that long downloads and exports have set aside.
	unsent, Decoded *semaphore.Weighted

	Hashing, Editing, Asking, Importing, Uploading, Listing, Downloading, Exporting, Listening gate
}

const (
	// smallAnswer is about what a connection's own buffers hold.
	smallAnswer = 64 << 10
	maxUnsent   = 256 << 20
	// MaxDecoded is how many bytes all long downloads and exports may set aside.
	MaxDecoded = 1 << 30
)

func newQueues() queues {
	return queues{
		cores:       fair.NewQueue(fair.Limits{Size: int64(max(1, runtime.GOMAXPROCS(0)/2)), Spare: 1, Waiting: 4096}),
		prompt:      fair.NewQueue(fair.Limits{Size: int64(max(1, runtime.GOMAXPROCS(0)/4)), Spare: 2, Waiting: 4096}),
		Decoded:     semaphore.NewWeighted(MaxDecoded),
		unsent:      semaphore.NewWeighted(maxUnsent),
		Hashing:     newGate("sign-ins", fair.Limits{Size: 1, Waiting: 64}),
		Editing:     newGate("changes", fair.Limits{Size: 1, Waiting: 1024}),
		Asking:      newGate("requests for snapshots", fair.Limits{Size: 1, Waiting: 256}),
		Importing:   newGate("changes of the catalogue", fair.Limits{Size: 1, Waiting: 4}),
		Uploading:   newGate("imports of trends", fair.Limits{Size: 1, Waiting: 4}),
		Listing:     newGate("searches", fair.Limits{Size: 768, Spare: 256, Waiting: 1024}),
		Downloading: newGate("downloads", fair.Limits{Size: 24, Spare: 8, Waiting: 1024}),
		Exporting:   newGate("exports", fair.Limits{Size: 3, Spare: 2, Waiting: 256}),
		Listening:   newGate("live feeds", fair.Limits{Size: 1024, Spare: 512}),
	}
}

// gate bounds how many requests of a sort are under way, and how many wait.
type gate struct {
	what  string
	queue *fair.Queue
}

func newGate(what string, limits fair.Limits) gate { return gate{what, fair.NewQueue(limits)} }

func (g *gate) Enter(c *Call) (leave func(), err error) {
	leave, err = g.queue.Enter(c.Context(), fair.Claim{Group: c.caller()})
	if errors.Is(err, fair.ErrFull) {
		return nil, TooMany(g.what)
	}
	return leave, err
}

func TooMany(what string) *api.Error {
	return Throttled("this machine has too many %s under way; try again shortly", what)
}

// caller names who waits: the account or, before signing in, the address.
func (c *Call) caller() string {
	if c.Who.Name == "" {
		return c.Address()
	}
	return c.Who.Name
}

// Share is a request's way to the processors. Routes take turns, and so do the callers of each.
func (s *Core) Share(c *Call) fair.Share {
	return fair.Share{Queue: s.cores, Claim: fair.Claim{Group: c.Pattern, Member: c.caller()}}
}

// PromptShare is share for short turns that show alerts, or answer them.
func (s *Core) PromptShare(c *Call) fair.Share {
	share := s.Share(c)
	share.Queue = s.prompt
	return share
}

// Compute runs f in one turn on a processor.
func (s *Core) Compute(c *Call, f func() error) error { return s.Share(c).Do(c.Context(), f) }

// Costly has a handler work out its answer, and encode it, in one turn on a processor.
func (s *Core) Costly(h Handler) Handler {
	return func(c *Call) (any, error) {
		var answer encoded
		err := s.Compute(c, func() error {
			value, err := h(c)
			if err == nil {
				answer, err = encode(value)
			}
			return err
		})
		return answer, err
	}
}

// Send writes a whole answer. It refuses a large one while callers have too much left to read.
func (s *Core) Send(c *Call, contentType string, answer []byte) error {
	if size := int64(min(len(answer), maxUnsent)); size > smallAnswer && c.Method == http.MethodGet {
		if !s.unsent.TryAcquire(size) {
			return TooMany("large answers")
		}
		defer s.unsent.Release(size)
	}
	c.W.Header().Set("Content-Type", contentType)
	_, err := c.Write(answer)
	return err
}
