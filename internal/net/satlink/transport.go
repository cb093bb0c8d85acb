package satlink

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// Class says how much a message is in a hurry. A lower class goes first.
type Class uint8

// The classes.
const (
	// Urgent is for alerts. It goes at once, with enough redundancy to survive loss.
	Urgent Class = iota
	// Tail is for data that someone is waiting for. It seldom needs sending twice.
	Tail
	// Bulk takes the rest of the link. It gets redundancy only when the link has room.
	Bulk

	classes = 3

	// Cause is added to a class, with |, for the samples that made a rule fire. It changes nothing
	// in the order, but lets a metered path carry the message.
	Cause Class = 1 << 7
)

const (
	// MaxPaths is the most links that one connection uses.
	MaxPaths = 4
	// MaxMessage is the size of the largest message.
	MaxMessage = 64 << 20
	// MaxQueued bounds the bytes that one connection holds until the peer has them.
	MaxQueued = 128 << 20
)

// The errors that callers may want to tell apart.
var (
	ErrTooLarge = errors.New("the message is larger than 64 MiB")
	ErrFull     = errors.New("128 MiB are already waiting for the link")
	ErrSilent   = errors.New("the other end of the link does not answer")
	ErrRefused  = errors.New("headquarters refused this machine")
	ErrClosed   = net.ErrClosed
)

// Conn is one end of a connection. It is safe for concurrent use.
type Conn interface {
	// Send queues msg and never blocks. Messages go by class, then lowest rank, then
	// age, and a new one overtakes one that is half sent. The caller must not change
	// msg afterwards. ErrTooLarge and ErrFull leave the connection usable.
	Send(msg []byte, class Class, rank int64) error
	// Promote moves up the message that was sent from the very slice msg, if some of it still waits or is lost later.
	// Neither its class nor its rank gets worse, and one that has begun keeps its class.
	Promote(msg []byte, class Class, rank int64)
	// Waits reports whether some of the message that was sent from the very slice msg has yet to leave.
	Waits(msg []byte) bool
	// HoldBulk keeps bulk back for some time, so that what is more urgent finds the modem's queue empty.
	// Other connections may use the link meanwhile, so that time doesn't lower the estimate of its rate.
	HoldBulk(time.Duration)
	// Receive returns the next message, which the caller then owns. Of those that
	// have arrived, the lowest class comes first. Once the connection has ended
	// (after 3 s without an answer, say) and they are all taken, it returns the cause.
	Receive(ctx context.Context) ([]byte, error)
	// Queued returns the unsent bytes that would go before such a message.
	Queued(class Class, rank int64) int
	// Rate returns the estimate of the link's rate from this end, in bits a second.
	Rate() float64
	// Paths returns the state of each path, in no promised order.
	Paths() []PathState
	// Expect sets that estimate, for a connection that has been idle while another measured the link.
	Expect(bits float64)
	// Silence returns how long the other end has gone unheard. It sends at least every 250 ms.
	Silence() time.Duration
	// Vouched returns when the last packet was sent that the other end has acknowledged. It still had the connection after that,
	// which its own packets can't show, since they may have lain in a queue.
	Vouched() time.Time
	// Peer returns who is at the other end.
	Peer() trust.Identity
	// Close ends the connection at once, and drops what has not been sent.
	Close() error
}

// Listener accepts connections from edges.
type Listener interface {
	// Accept returns the next connection, or ErrClosed after Close.
	Accept(ctx context.Context) (Conn, error)
	Addr() net.Addr
	// Close ends the listener and every connection that it accepted.
	Close() error
}

// Options are the settings of the farm's end.
type Options struct {
	// MaxBits caps the bits sent a second, IP and UDP headers included. Zero is no cap.
	MaxBits float64
	// Turns is shared by all the dials over one link. Without it, a dial has turns of its own.
	Turns *Turns
	// Padding is shared by all of a machine's dials. Without it, a connection has a budget of its own.
	Padding *Padding
	// Scout is for a dial that only tries the way, or is for a spare. It sends one hello, and doesn't measure the link's rate.
	Scout bool
	// Paths, if there are any, replace the address, MaxBits and Turns.
	Paths []Path
}

// Path is the way to a headquarters machine over one of a farm's links.
type Path struct {
	Name string
	From netip.Addr // This machine's address on that link. Without it, the kernel chooses.
	To   string     // A UDP host:port.
	// MaxBits and Turns are as in Options.
	MaxBits float64
	Turns   *Turns
	// Metered has it carry only Urgent messages and causes, while another path is up that is not metered.
	Metered bool
}

// PathState is what one end knows of a path.
type PathState struct {
	Name      string // Empty at headquarters.
	Up        bool   // It works both ways.
	Bits      float64
	RoundTrip time.Duration
	Metered   bool
}
