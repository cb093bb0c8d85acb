package web

import (
	"fmt"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mostBusy is the part of their processors that a farm's edges can use and keep their pace, since lanes don't divide evenly.
const mostBusy = 0.8

// spareOf returns the part of an edge's processors that it has left, or nil if it has not said.
func spareOf(e *records.EdgeHealth) *float64 {
	if e.Busy == 0 || e.Cores == 0 {
		return nil
	}
	return new(max(0, 1-e.Busy/float64(e.Cores)))
}

// headroomOf returns nil unless the farm has its quorum, and every live edge has said how busy it is.
func headroomOf(health *records.Health) *api.Headroom {
	var live int
	var busy, cores, largest float64
	for i := range health.Edges {
		e := &health.Edges[i]
		if e.State != "live" {
			continue
		}
		if spareOf(e) == nil {
			return nil
		}
		live, busy, cores, largest = live+1, busy+e.Busy, cores+float64(e.Cores), max(largest, float64(e.Cores))
	}
	if 2*live <= len(health.Edges) {
		return nil
	}
	if health.Unread > 0 {
		return &api.Headroom{Words: "It has nothing spare until it has caught up with its gateways."}
	}
	room := &api.Headroom{Spare: max(0, 1-busy/cores)}
	verdict, then := "could lose an edge", busy/(cores-largest)
	switch {
	case 2*(live-1) <= len(health.Edges):
		verdict = "would lose its quorum with one edge fewer"
	case then > mostBusy:
		verdict = fmt.Sprintf("could fall behind with one edge fewer: the rest would need %.0f%% of theirs", 100*then)
	default:
		room.CanLoseEdge = true
	}
	room.Words = fmt.Sprintf("It has %.0f%% of its processors spare, and %s.", 100*room.Spare, verdict)
	return room
}

func behindOf(health *records.Health) *api.Behind {
	if health.Unread == 0 {
		return nil
	}
	behind := &api.Behind{Seconds: health.UnreadFor.Seconds(), IsLosing: health.CaughtUpAt == sample.Forever}
	if !behind.IsLosing {
		behind.CaughtUpAt = api.Time(health.CaughtUpAt)
	}
	return behind
}

// outlook says what will become of a farm that is behind.
func outlook(health *records.Health) string {
	switch health.CaughtUpAt {
	case 0:
		return "If that does not shrink, it needs more processors."
	case sample.Forever:
		return "It is not catching up, so it needs more processors."
	}
	left := max(time.Duration(health.CaughtUpAt-sample.Now()), time.Second)
	return fmt.Sprintf("At this pace it will have caught up in %v.", left.Round(time.Second))
}
