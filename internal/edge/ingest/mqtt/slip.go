package mqtt

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A message that can't be read yet is parked in the logs, in the write that its acknowledgement waits for. So is all that may
// help to read one: each birth and death, and the number of each message that is out of turn. These records are stored.

// mostOvertaken is how far apart in time a message and a birth may be, for their timestamps to say which was sent first.
const mostOvertaken = sample.Minute

// slip describes a message.
type slip struct {
	Type   string `cbor:"1,keyasint"`
	Device string `cbor:"2,keyasint,omitempty"`
	Seq    uint8  `cbor:"3,keyasint,omitempty"`
	Hash   uint32 `cbor:"4,keyasint"` // Of its payload.
	// Stamp is its timestamp if it IsStamped, and else that of one of its live metrics, or zero.
	Stamp     sample.Time `cbor:"5,keyasint,omitempty"`
	IsStamped bool        `cbor:"6,keyasint,omitempty"`
	// Came differs for each of a node's messages at an edge. Connected is when its connection was made, and Logged the time of its entry.
	Came      sample.Time `cbor:"7,keyasint"`
	Connected sample.Time `cbor:"8,keyasint"`
	Logged    sample.Time `cbor:"9,keyasint"`
	BdSeq     uint64      `cbor:"10,keyasint,omitempty"` // Of an NBIRTH or NDEATH.
	// Run is how many messages had come in turn, with this one.
	Run uint8 `cbor:"11,keyasint,omitempty"`
	// Waits says that it has metrics of a Turbine that have not been read.
	Waits   bool `cbor:"12,keyasint,omitempty"`
	Turbine int  `cbor:"13,keyasint,omitempty"`
}

// mark is a record of log.ParkedMarks.
type mark struct {
	Slip *slip `cbor:"1,keyasint,omitempty"`
	// Read has the ids of slips whose samples are on two disks, and Refused of those that have been given up.
	Read    []uint64 `cbor:"2,keyasint,omitempty"`
	Refused []uint64 `cbor:"3,keyasint,omitempty"`
	// Through says that nothing waits which was logged up to then.
	Through sample.Time `cbor:"4,keyasint,omitempty"`
	Reach   *reach      `cbor:"5,keyasint,omitempty"`
}

// parkedPayload is a record of log.ParkedPayloads.
type parkedPayload struct {
	_       struct{} `cbor:",toarray"`
	ID      uint64
	Payload []byte
}

// parkedBirth is a record of log.ParkedBirths.
type parkedBirth struct {
	Slip    slip   `cbor:"1,keyasint"`
	Payload []byte `cbor:"2,keyasint"`
	BdSeq   uint64 `cbor:"3,keyasint"` // Its node's.
	// Before and Digest are what the ledger had of the device's last birth, which the logs may no longer have.
	Before []byte `cbor:"4,keyasint,omitempty"`
	Digest uint64 `cbor:"5,keyasint,omitempty"`
	// IsRelayed says that data may have overtaken it, so that the logs have to be searched for that (orphaned.go).
	IsRelayed bool `cbor:"6,keyasint,omitempty"`
	// Implied has the types that it leaves to its node's templates, by name.
	Implied map[string]uint64 `cbor:"7,keyasint,omitempty"`
}

// unmarshal reads what an edge wrote and the log has checked.
func unmarshal[T any](record []byte) (v T) {
	if err := records.Unmarshal(record, &v); err != nil {
		panic(err)
	}
	return v
}

func (s *slip) id() uint64 { return uint64(s.Came) ^ uint64(s.Hash)<<32 }

func (s *slip) isBirth() bool { return s.Type == nodeBirth || s.Type == deviceBirth }

func (s *slip) isData() bool { return s.Type == nodeData || s.Type == deviceData }

// hasPayload reports whether that is parked too.
func (s *slip) hasPayload() bool { return s.Waits || s.Type == deviceBirth }

// isAfter reports whether a message was sent after a birth. It goes by their arrivals, unless their timestamps or numbers show that one overtook the other.
func (s *slip) isAfter(birth *slip) bool {
	cameAfter := s.Came > birth.Came
	areStamped := s.IsStamped && birth.IsStamped
	switch {
	case max(s.Came-birth.Came, birth.Came-s.Came) > mostOvertaken:
		return cameAfter
	case areStamped && max(s.Stamp-birth.Stamp, birth.Stamp-s.Stamp) > mostOvertaken: // The clock has stepped.
		return cameAfter
	case areStamped && s.Stamp != birth.Stamp:
		return s.Stamp > birth.Stamp
	case cameAfter:
		return true
	}
	ahead := s.Seq - birth.Seq
	return ahead-1 < mostTied && s.Run <= ahead && (s.Stamp == 0 && s.isBirth() || s.Stamp != 0 && s.Stamp >= birth.Stamp) && birth.Came-s.Came <= reorderPatience
}

// isOvertakenBy reports whether a message was sent before an NBIRTH that has come sooner.
func (s *slip) isOvertakenBy(birth *slip) bool {
	isNextSession := s.Type == nodeBirth && int8(s.BdSeq-birth.BdSeq) > 0
	return s.Came > birth.Came && !isNextSession && !s.isAfter(birth)
}

// park logs a message's slip, once.
func (n *edgeNode) park(h hand, m *incoming) {
	if m.isParked {
		return
	}
	w, b := h.w, &n.book
	m.isParked, m.Logged = true, w.Arrived
	w.Park(n.key, log.ParkedMarks, records.Marshal(mark{Slip: &m.slip}))
	if m.hasPayload() {
		w.Park(n.key, log.ParkedPayloads, records.Marshal(parkedPayload{ID: m.id(), Payload: m.payload}))
	}
	isRelayed := m.isBirth() && m.IsStamped && !n.isOwn(h)
	if m.isBirth() {
		n.parkBirth(w, m, isRelayed)
	}
	b.enter(m.slip, true)
	if b.lastWrite != w {
		b.lastWrite, b.lastBatch = w, new(batch)
		batch, logged := b.lastBatch, w.Arrived
		w.WhenKept(func() { n.all.with(n.key, n.nodeID, func(n *edgeNode) { n.noteKept(batch, logged) }) })
	}
	b.lastBatch.isUrgent = b.lastBatch.isUrgent || !m.isData()
	if isRelayed {
		if n.duties.due = append(n.duties.due, duty{slip: m.slip}); !b.lastBatch.isRelayed {
			b.lastBatch.isRelayed = true
			w.Park(n.key, log.ParkedRelayed, records.Marshal(nodeID{w.Who(), n.Group, n.Node, n.Client}))
		}
	}
	if m.Waits && !b.lastBatch.isListed && w.Arrived-b.listed > listEvery {
		b.lastBatch.isListed = true
		w.Park(n.key, log.ParkedNodes, records.Marshal(nodeID{w.Who(), n.Group, n.Node, n.Client}))
	}
}

// listEvery is how often an edge logs that a node has data waiting.
const listEvery = sample.Minute

// batch is what one write parks of a node.
type batch struct {
	isUrgent, isListed, isRelayed bool
}

func (n *edgeNode) noteKept(parked *batch, logged sample.Time) {
	if n.book.lastBatch == parked {
		n.book.lastWrite = nil
	}
	if parked.isListed {
		n.book.listed = logged
	}
	n.all.inputs.Sink.TellParked(n.key, logged)
	if parked.isUrgent {
		n.book.isDue = true // The clerk may have looked before the logs had it.
		n.wake(logged)
	} else {
		n.wake(sample.Forever)
	}
}

// noteRead takes a message that has been read in full. If it is parked, the logs are told once its samples are safe.
func (n *edgeNode) noteRead(h hand, m *incoming) {
	if !m.isParked {
		return
	}
	id := m.id()
	switch e := n.book.entries[id]; {
	case e == nil && m.Waits: // The book had no room for it.
	case e == nil || e.isRead || e.isOwn && !e.Waits:
		return
	default:
		e.tried = h.w.Arrived
	}
	h.w.WhenKept(func() {
		n.all.with(n.key, n.nodeID, func(n *edgeNode) {
			n.book.finish(id, false)
			n.wake(sample.Forever)
		})
	})
}
