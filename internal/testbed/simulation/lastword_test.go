package simulation

import (
	"time"

	"github.com/windsnap/windsnap/api"
)

func (f *feeds) noteLast(m *machine, a api.Alert) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last == nil {
		f.last = map[*machine]map[string]api.Alert{}
	}
	if f.last[m] == nil {
		f.last[m] = map[string]api.Alert{}
	}
	f.last[m][a.ID] = a
}

func (f *feeds) lastOn(m *machine, id string) (last api.Alert, told bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last, told = f.last[m][id]
	return last, told
}

// checkLastWords wants the last event of each alert, on the feed of each running machine of headquarters, to agree with the list.
// That may have a change whose event is still on its way, so the feeds get a moment to come to the same.
func (a *audit) checkLastWords() {
	due := time.Now().Add(250 * time.Millisecond)
	for _, m := range a.groups[0].machines {
		for _, listed := range a.listed {
			differs := func(last api.Alert) bool { return last.Cleared != listed.Cleared || last.Standing != listed.Standing }
			last, told := a.feeds.lastOn(m, listed.ID)
			if m.process == nil || !told {
				continue
			}
			for differs(last) && time.Now().Before(due) {
				time.Sleep(time.Millisecond)
				last, _ = a.feeds.lastOn(m, listed.ID)
			}
			if differs(last) {
				a.fail("promise 12, last word: %s is listed as cleared at %v, and the feed of %s has it %s and cleared at %v",
					a.describe(listed), listed.Cleared, m.name, last.Standing, last.Cleared)
			}
		}
	}
}
