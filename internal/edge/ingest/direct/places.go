package direct

import (
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct/spool"
)

// Readings and Sets go by sensors' places in a device. This file carries them across the imports that change those.

// change is what some imports have made of a device's sensors.
type change struct {
	// places has each earlier sensor's among those that there are now, or -1.
	places  []int32
	sensors int
	// unread has those that an earlier connection does not read as they should be. Any readings that it has of them are good.
	unread Set
}

// outdates reports whether it takes a new connection.
func (c change) outdates() bool { return c.unread != "" || len(c.places) != c.sensors }

// moved takes something for each earlier sensor.
func moved[T any](bySensor []T, c change) []T {
	now := make([]T, c.sensors)
	for was, place := range c.places {
		if place >= 0 {
			now[place] = bySensor[was]
		}
	}
	return now
}

func (c change) setOf(earlier Set) Set {
	if earlier == "" {
		return ""
	}
	had := make([]bool, len(c.places))
	for was := range had {
		had[was] = earlier.Has(was)
	}
	has := moved(had, c)
	return SetOf(c.sensors, func(i int) bool { return has[i] })
}

// unreadOf takes what an earlier connection does not read of its own sensors.
func (c change) unreadOf(earlier Set) Set {
	if earlier == "" {
		return c.unread
	}
	own := c.setOf(earlier)
	return SetOf(c.sensors, func(i int) bool { return own.Has(i) || c.unread.Has(i) })
}

// unreadBefore is the reverse of unreadOf.
func (c change) unreadBefore(unread Set) Set {
	return SetOf(len(c.places), func(was int) bool { return c.places[was] < 0 || unread.Has(int(c.places[was])) })
}

// then returns the whole of two changes.
func (c change) then(next change) change {
	places := slices.Clone(c.places)
	for was, place := range places {
		if place >= 0 {
			places[was] = next.places[place]
		}
	}
	return change{places, next.sensors, next.unreadOf(c.unread)}
}

// fitting is a device as a reader has had it from one import to the next.
type fitting struct {
	device  *Device
	change  // From the one before.
	spooled *spool.Stream
	next    atomic.Pointer[fitting]
}

func newFitting(d *Device, c change) *fitting {
	return &fitting{device: d, change: c, spooled: spool.NewStream(d.spooled())}
}

// refit brings a message up to a later fitting of its connection.
func (m *received) refit(to *fitting) {
	for m.fitting != to {
		next := m.fitting.next.Load()
		for i := range m.Readings {
			m.Readings[i].Sensor = next.places[m.Readings[i].Sensor]
		}
		m.Readings = slices.DeleteFunc(m.Readings, func(reading Reading) bool { return reading.Sensor < 0 })
		m.Unread, m.fitting = next.unreadOf(m.Unread), next
	}
}

// mostEditions is how many imports another edge may be behind, and still go by this one's Status.
const mostEditions = 4

// editions has a device's last changes, by the digest from which each began. It is never changed.
type editions []edition

type edition struct {
	digest uint32
	change
}

// after returns them once the device of some digest has changed.
func (list editions) after(digest uint32, c change) editions {
	next := editions{{digest, c}}
	for _, e := range list[:min(len(list), mostEditions-1)] {
		next = append(next, edition{e.digest, e.then(c)})
	}
	return next
}

// inTermsOf returns another reader's status by this one's places, if either has known the other's.
// It reports whether that reader will be outdated once its edge has heard of the import.
func (r *reader) inTermsOf(s Status) (_ Status, isOutdated bool) {
	if s.Digest == r.digest {
		return s, false
	}
	if i := slices.IndexFunc(r.earlier, func(e edition) bool { return e.digest == s.Digest }); i >= 0 {
		s.Digest, s.Unread = r.digest, []byte(r.earlier[i].unreadOf(Set(s.Unread)))
		return s, r.earlier[i].outdates()
	}
	if unread, ok := s.UnreadBefore[r.digest]; ok {
		s.Digest, s.Unread = r.digest, unread
	}
	return s, false
}

// unreadBefore is for a Status.
func (list editions) unreadBefore(unread Set) (byDigest map[uint32][]byte) {
	for _, e := range slices.Backward(list) {
		if byDigest == nil {
			byDigest = map[uint32][]byte{}
		}
		byDigest[e.digest] = []byte(e.unreadBefore(unread))
	}
	return byDigest
}
