package hq

import (
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The end of somebody's access can't wait until a farm may have the whole configuration. Such a farm gets the accounts alone.

type accountsAlone struct {
	ask    sync.Once
	mended atomic.Int64 // The first version that may replace the farm's, or zero.
	sent   atomic.Int64 // The version.
}

func (s *session) sendAccounts(config *records.Config) {
	version, mended := int64(config.Version), s.accounts.mended.Load()
	if mended != 0 && mended <= version && s.accounts.sent.Swap(version) != version {
		s.send(&records.Down{Accounts: &records.Config{Version: config.Version, Access: config.Access}})
	}
}

// supplyAccounts is for an edge with no leader. That first gives its own, since it may have changes that headquarters has lost.
func (s *session) supplyAccounts(v *view) {
	if s.awaitHello() == nil && s.hello.Messenger {
		s.accounts.ask.Do(func() { s.send(&records.Down{Recite: true}) })
		s.sendAccounts(v.config)
	}
}

// takeAccounts takes in those that are in force at the farm, after which it may be sent others.
func (s *session) takeAccounts(said *records.Recital) error {
	if err := s.mendAccess(s.hello.Messenger, said); err != nil {
		return err
	}
	config := s.hq.Config()
	if config == nil {
		return errCatchingUp
	}
	isKin, err := restore.SharesPast(s.hq.archive, config, said)
	if isKin {
		s.accounts.mended.Store(int64(config.Version))
	}
	return err
}

func (s *session) takeMessengersAccounts(said *records.Recital) error {
	if said == nil {
		return nil
	}
	err := s.takeAccounts(said)
	if config := s.hq.Config(); config != nil {
		s.sendAccounts(config)
	}
	return err
}

// takeEdgesAccounts takes in some that one edge has had, and its ledger has not.
func (s *session) takeEdgesAccounts(had *records.Config) error {
	if had == nil {
		return nil
	}
	said := &records.Recital{Config: records.Print{Version: had.Version}, AccessVersion: had.Version, Access: had.Access}
	return s.mendAccess(true, said)
}
