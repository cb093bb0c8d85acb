package ingesttest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// Drop removes the entries that pass a test, as their age would.
func (l *Log) Drop(isOld func(*log.Entry) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for turbine, list := range l.entries {
		l.entries[turbine] = slices.DeleteFunc(list, func(e log.Entry) bool { return isOld(&e) })
	}
}
