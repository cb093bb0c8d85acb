package main

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// detection is what windsnap takes to find that a machine has failed.
	detection = 600 * time.Millisecond
	oneWay    = 300 * time.Millisecond
	edges     = 10
)

// failure is a machine that is killed, frozen or cut off. A standby takes over, with warm connections of its own.
type failure struct {
	at             time.Duration
	isSender, isHQ bool
}

func failuresOf(s *story.Story) (all []failure) {
	for _, f := range s.Faults {
		if slices.Contains([]story.FaultType{story.Kill, story.Pause, story.CutOff}, f.Type) {
			all = append(all, failure{time.Duration(f.At), f.Machine == story.Leader || f.Machine == story.LinkHolder, f.Farm == 0})
		}
	}
	return all
}

// known returns when the farm acts on it.
func (f failure) known() time.Duration {
	if f.isHQ {
		return f.at + oneWay + detection
	}
	return f.at + detection
}

// delay has the files with a failed edge's turbines written again by its standby.
func (f failure) delay(files []*file) {
	isOwn := func(p piece) bool { return p.Turbine%edges == int(f.at/time.Millisecond)%edges }
	for _, file := range files {
		if !f.isHQ && file.ready > f.at && file.cut < f.known() && slices.ContainsFunc(file.pieces, isOwn) {
			file.ready = max(file.ready, f.known()+file.took)
		}
	}
}

// rewind takes back what a job can't be known to have delivered. A machine of headquarters
// takes its unfinished files with it, and a sender the frames that had no acknowledgement yet.
func (f failure) rewind(j *job) {
	if !f.isHQ {
		acknowledged, _ := slices.BinarySearch(j.sentAt, f.at-2*oneWay)
		if acknowledged == j.frames() && !j.isSavedBy(f.at-oneWay) {
			acknowledged = 0
		}
		j.sentAt = j.sentAt[:acknowledged]
	} else if !j.isSavedBy(f.at) {
		j.sentAt = nil
	}
}

func (f *file) isSavedBy(t time.Duration) bool {
	synced := time.Duration(f.synced.Load())
	return synced != 0 && synced <= t
}
