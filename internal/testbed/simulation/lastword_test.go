package simulation

import "github.com/windsnap/windsnap/api"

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

// checkLastWords wants the last event of each alert, on the feed of each running machine of headquarters, to agree with the list.
func (a *audit) checkLastWords() {
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	for _, m := range a.groups[0].machines {
		for _, listed := range a.listed {
			last, told := a.feeds.last[m][listed.ID]
			if m.process != nil && told && (last.Cleared != listed.Cleared || last.Standing != listed.Standing) {
				a.fail("promise 12, last word: %s is listed as cleared at %v, and the feed of %s has it %s and cleared at %v",
					a.describe(listed), listed.Cleared, m.name, last.Standing, last.Cleared)
			}
		}
	}
}
