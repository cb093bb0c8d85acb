package mqtt

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge that reads a device by a relayed birth's aliases logs a claim, and its end. Each entry names the process that made it,
// so any edge can tell which birth a sample was read by, though the reader has stopped.

// claimEvery is how often a claim is logged again, with its data, since the logs drop old entries.
const claimEvery = 5 * sample.Minute

// readingNews is a record of log.ParkedReadings.
type readingNews struct {
	Claim  *claim  `cbor:"1,keyasint,omitempty"`
	Search *search `cbor:"2,keyasint,omitempty"`
}

// claim says that its process reads a device by the birth that Came then, or by none if that is zero. It is stored.
type claim struct {
	_      struct{} `cbor:",toarray"`
	Device string
	Came   sample.Time
}

// claim takes a device that is being read.
func (n *edgeNode) claim(h hand, name string, d *device) {
	if now := h.w.Arrived; now-d.claimed >= claimEvery {
		h.w.Park(n.key, log.ParkedReadings, records.Marshal(readingNews{Claim: &claim{Device: name, Came: d.came}}))
		h.w.WhenKept(func() { n.all.with(n.key, n.nodeID, func(*edgeNode) { d.claimed = now }) })
	}
}

// endClaim takes one that has ended.
func (n *edgeNode) endClaim(h hand, name string, d *device) {
	if d.came != 0 {
		h.w.Park(n.key, log.ParkedReadings, records.Marshal(readingNews{Claim: &claim{Device: name}}))
	}
}

// tenure is a claim as it was logged.
type tenure struct {
	claim
	id      log.ID
	arrived sample.Time
	until   uint64 // The number of the entry that has the next.
}

type tenures []tenure

// cover reports whether an entry's samples were read under any of them. A write's samples have lower numbers than its records.
func (list tenures) cover(e *log.Entry) bool {
	return slices.ContainsFunc(list, func(t tenure) bool {
		return e.ID.Taker == t.id.Taker && e.Arrived >= t.arrived && e.ID.Number < t.until
	})
}

// readings is what the logs have of a node's.
type readings struct {
	claims   map[string]tenures // By device.
	searches map[uint64]search  // By birth.
	isWhole  bool
}

func (d *desk) pastReadings() *readings {
	past := &readings{claims: map[string]tenures{}, searches: map[uint64]search{}}
	past.isWhole = d.w.EachParked(d.ctx, d.n.key, log.ParkedReadings, sample.Span{To: sample.Forever}, func(e *log.Entry, record []byte) {
		news := unmarshal[readingNews](record)
		if c := news.Claim; c != nil {
			past.claims[c.Device] = append(past.claims[c.Device], tenure{*c, e.ID, e.Arrived, math.MaxUint64})
		}
		if s := news.Search; s != nil && s.Bad.Len() >= past.searches[s.Birth].Bad.Len() {
			past.searches[s.Birth] = *s
		}
	})
	for _, list := range past.claims {
		slices.SortStableFunc(list, func(a, b tenure) int {
			return cmp.Or(cmp.Compare(a.id.Taker, b.id.Taker), cmp.Compare(a.id.Number, b.id.Number))
		})
		for i := 1; i < len(list); i++ {
			if list[i].id.Taker == list[i-1].id.Taker {
				list[i-1].until = list[i].id.Number
			}
		}
	}
	return past
}

// claimsOf returns those of a device's births that came in a span.
func (past *readings) claimsOf(device string, came sample.Span) tenures {
	return slices.DeleteFunc(slices.Clone(past.claims[device]), func(t tenure) bool { return !came.Has(t.Came) })
}
