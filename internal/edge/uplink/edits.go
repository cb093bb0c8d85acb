package uplink

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// An edit that begins largeEdit tasks keeps the edges busy for a while. The next waits for that, for up to editPatience.
	largeEdit    = 2000
	editPatience = 15 * sample.Second
)

// putsOff keeps an edit of the rules for later if the farm is busy with the last, and reports whether it has.
// Edits that come faster than the farm can take them up thus become one.
func (s *session) putsOff(config *records.Config) (isBusy bool) {
	if config == nil || config.Catalog == nil {
		return false
	}
	s.Farm.Read(func(farm *state.State) {
		isBusy = farm.Config != nil && farm.Catalog().Version == config.Catalog.Version && isTakingUpEdit(farm)
	})
	if isBusy {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.learnConfig(config)
		time.AfterFunc(leaderEvery, func() { chans.Signal(s.learn) })
	}
	return isBusy
}

// learnConfig needs s.mu held.
func (s *session) learnConfig(config *records.Config) {
	if config != nil && (s.learnt.Config == nil || config.Version > s.learnt.Config.Version) {
		s.learnt.Config = config
	}
	if config != nil && s.Heard != nil {
		s.Heard(config)
	}
}

func isTakingUpEdit(farm *state.State) bool {
	now, begun := sample.Now(), map[sample.Time]int{}
	for _, t := range farm.Tasks {
		if now-editPatience < t.Began && t.Began < now+editPatience {
			begun[t.Began]++
		}
	}
	for at, tasks := range begun {
		if tasks >= largeEdit && slices.ContainsFunc(farm.View.With(state.Live), func(edge string) bool { return !farm.HasJudged(edge, at+sample.Second) }) {
			return true
		}
	}
	return false
}
