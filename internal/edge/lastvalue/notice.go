package lastvalue

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Kind says what a Notice is.
type Kind uint8

// The kinds up to Report are about one sensor, and the rest about all of an origin's.
const (
	// Affirm says that a connection has reported the value, perhaps with its old time, and vouches for it from now on.
	Affirm Kind = iota
	// Resume is an Affirm with no report: its connection has outlasted its edge's absence.
	// It ends only the Doubts about its gateway's connections. One with no gateway ends those of imports.
	Resume
	// Doubt says that the connection which began at From has ended. A value that arrived before it is no longer known.
	// An Affirm since From voids it.
	Doubt
	// Unbind says that the connection which began at From has ended properly, so that its values hold whatever becomes of its edge.
	Unbind
	// Lost says that a change was lost or refused. It is about the value in force at its time, whenever that arrived.
	Lost
	// Found takes back a Lost whose message has come after all.
	Found
	// Suspect says that the source may have been dead from its Time until From, when the farm heard of that.
	// With the trait Subscribed, it is a server that may have hung.
	Suspect
	// Report is the newest sample that a message had of the sensor.
	Report
	// Follow says that the origin sends signs of life. It is repeated every FollowEvery.
	Follow
	// Unfollow ends the Follow notices up to From.
	Unfollow
	// Replay says that the source has sent what it stored at about this time, while it was cut off.
	// It voids a Doubt within AliveGap of it, from before its own arrival.
	Replay
	// Lived sums up signs of life that had no pause since From.
	Lived
	// HungUp says that a connection of the gateway, which was last heard at From, has ended with no goodbye.
	HungUp
	// Unread says that a message of the gateway may have had any change.
	Unread
	// Joined says that a connection began at From. It goes with that one's first change, and its HungUp. Left says that one has ended with a goodbye.
	// As for a HungUp, their Source is the MQTT client.
	Joined
	Left
)

// Notice is something that bears on values, and is none itself.
type Notice struct {
	Origin
	Kind       Kind
	Traits     Traits
	From, Time sample.Time
	Value      float64 // Of a Report. For a stored Follow, see renamed.go.
	// Lag is how far the farm times of an Affirm's connection are behind the edges' clocks. It is zero, or from 2 ms to MostLag either way.
	Lag sample.Time
	// Leg, unless zero, is the one of a twin's two whose connection it is about. See legs.go.
	Leg uint32
	// These place it in the order of arrival.
	Arrived sample.Time
	Entry   log.ID
	Place   int32
}

func byMessage(a, b Notice) int {
	return cmp.Or(cmp.Compare(a.Arrived, b.Arrived), cmp.Compare(a.Entry.Taker, b.Entry.Taker), cmp.Compare(a.Entry.Number, b.Entry.Number))
}

func byTime(a, b Notice) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), byMessage(a, b), cmp.Compare(a.Place, b.Place))
}

// notices are sorted by time.
type notices []Notice

func (list *notices) add(n Notice) {
	if at, have := slices.BinarySearchFunc(*list, n, byTime); !have {
		*list = slices.Insert(*list, at, n)
	}
}

// through returns those up to a time.
func (list notices) through(t sample.Time) notices {
	return list[:sort.Search(len(list), func(i int) bool { return list[i].Time > t })]
}

// after returns the others.
func (list notices) after(t sample.Time) notices { return list[len(list.through(t)):] }

// instants are in rising order.
type instants []sample.Time

func (list *instants) add(t sample.Time) {
	if at, have := slices.BinarySearch(*list, t); !have {
		*list = slices.Insert(*list, at, t)
	}
}

// first returns the first instant from a time on, or sample.Forever.
func (list instants) first(t sample.Time) sample.Time {
	i, _ := slices.BinarySearch(list, t)
	if i == len(list) {
		return sample.Forever
	}
	return list[i]
}

// last returns the last instant up to a time, or zero.
func (list instants) last(t sample.Time) sample.Time {
	if from := list.fromLast(t); len(from) > 0 && from[0] <= t {
		return from[0]
	}
	return 0
}

// fromLast returns the last instant up to a time, if there is one, and all later ones.
func (list instants) fromLast(t sample.Time) instants {
	after, _ := slices.BinarySearch(list, t+1)
	return list[max(0, after-1):]
}
