package edge

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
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
	// unshown is the last that this edge had from headquarters itself, while that may have lost them.
	unshown atomic.Pointer[heardAccounts]
	loaded  int // The version that was on disk at the start.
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

func (a *earlyAccounts) hearFirstHand(heard heardAccounts) {
	a.unshown.Store(&heard)
	a.hear(heard)
}

func (e *Edge) hearConfig(config *records.Config) {
	e.accounts.early.hearFirstHand(heardAccounts{config.Version, config.Access})
}

func (e *Edge) accountsPath() string {
	return e.opts.FS.PathJoin(e.opts.Settings.Data, datadir.Accounts)
}

// earlyKey is that of the ledger's record of them.
const earlyKey = "early-accounts"

// shareEarlyAccounts gives the other edges those whose configuration has not followed, and takes theirs.
func (e *Edge) shareEarlyAccounts(ctx context.Context) {
	var shared heardAccounts
	var record []byte
	for heard := (heardAccounts{}); chans.Sleep(ctx, presence.CurrentFor/4); heard = e.accounts.early.latest() {
		if found, _ := (backend{e}).Scan(earlyKey, earlyKey+"~", 1); len(found) > 0 && !bytes.Equal(found[0].Value, record) {
			if record = found[0].Value; records.Unmarshal(record, &shared) == nil {
				e.accounts.early.hear(heardAccounts{shared.Version, bytes.Clone(shared.Access)})
			}
		}
		if committed := e.replica.config.Load(); committed == nil || heard.Version <= committed.Version {
			continue
		}
		if heard.Version > shared.Version && e.Led() {
			_ = backend{e}.Write(ctx, model.Record{Key: earlyKey, Value: records.Marshal(heard)}) // The next round tries again.
		}
	}
}

// showEarlyAccounts shows headquarters those that the ledger has not taken, since nothing else could tell it that it has lost them.
func (e *Edge) showEarlyAccounts(ctx context.Context) {
	for unshown := &e.accounts.early.unshown; chans.Sleep(ctx, presence.CurrentFor/4); {
		heard, committed := unshown.Load(), e.replica.config.Load()
		if heard == nil || committed == nil || !e.Led() {
			continue
		}
		var err error
		isPassed := heard.Version <= committed.Version
		if !isPassed || !bytes.Equal(heard.Access, committed.Access) {
			call, cancel := context.WithTimeout(ctx, commitPatience)
			_, err = e.accounts.show.Call(call, e.ledger.Leader(), *heard)
			cancel()
		}
		if isPassed && err == nil {
			unshown.CompareAndSwap(heard, nil)
		}
	}
}

// saveEarlyAccounts keeps those that the ledger lacks, so that a restart brings nobody's access back. Its last look is after ctx has ended.
func (e *Edge) saveEarlyAccounts(ctx context.Context) {
	for saved, runs := e.accounts.early.loaded, true; runs; {
		runs = chans.Sleep(ctx, mesh.Beat)
		heard, committed := e.accounts.early.latest(), e.replica.config.Load()
		if committed != nil && saved != 0 && saved <= committed.Version && e.accounts.early.unshown.Load() == nil {
			_ = e.opts.FS.Remove(e.accountsPath()) // Otherwise they are shown once more.
			saved = 0
		}
		if committed == nil || heard.Version <= max(saved, committed.Version) {
			continue
		}
		file, err := durable.Replace(e.opts.FS, e.accountsPath(), marshalSummed(nil, heard))
		if err == nil && file.Close() == nil { // Health tells of a disk that fails.
			saved = heard.Version
		}
	}
}

func (e *Edge) loadEarlyAccounts() {
	var heard heardAccounts
	data, err := durable.Read(e.opts.FS, e.accountsPath())
	if err == nil {
		err = unmarshalSummed(data, &heard)
	}
	if err == nil {
		e.accounts.early.loaded = heard.Version
		e.accounts.early.hearFirstHand(heard)
	} else if !errors.Is(err, fs.ErrNotExist) {
		e.opts.Log.Error("could not read the accounts that had come with no quorum", "error", err)
	}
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

// latestAccounts asks the other edges first, since a new leader may have been away when those came.
func (e *Edge) latestAccounts(ctx context.Context) (version int, access []byte) {
	e.compareAccounts(ctx)
	if config := e.configInForce(); config != nil {
		return max(config.Version, e.accounts.early.latest().Version), config.Access
	}
	return 0, nil
}
