package edge

import (
	"sync"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// heardAccounts are those of a configuration that headquarters has sent.
type heardAccounts struct {
	Version int
	Access  []byte
}

// earlyAccounts puts them in force before the ledger has them, since the end of somebody's access can't wait for a quorum.
type earlyAccounts struct {
	mu    sync.Mutex
	heard heardAccounts
	// joined is base with the heard accounts. Its readers know a change by its address.
	base, joined *records.Config
}

func (a *earlyAccounts) hear(heard heardAccounts) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if heard.Version > a.heard.Version {
		a.heard, a.base, a.joined = heard, nil, nil
	}
}

func (a *earlyAccounts) latest() heardAccounts {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.heard
}

func (e *Edge) hearConfig(config *records.Config) {
	e.accounts.early.hear(heardAccounts{config.Version, config.Access})
}

// configInForce returns the ledger's configuration, with the latest accounts that are known. It may be nil.
func (e *Edge) configInForce() *records.Config {
	a, committed := &e.accounts.early, e.replica.config.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	if committed == nil || committed.Version >= a.heard.Version {
		return committed
	}
	if a.base != committed {
		a.base, a.joined = committed, new(*committed)
		a.joined.Access = a.heard.Access
	}
	return a.joined
}
