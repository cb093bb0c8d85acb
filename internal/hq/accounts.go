package hq

import (
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The end of somebody's access can't wait until a farm may have the whole configuration. Such a farm gets the accounts alone.

type accountsAlone struct {
	ask    sync.Once
	mended atomic.Int64 // The first version that has taken in a messenger's, or zero.
	sent   atomic.Int64 // The version.
}

func (s *session) sendAccounts(version int, access []byte) {
	if s.accounts.sent.Swap(int64(version)) != int64(version) {
		s.send(&records.Down{Accounts: &records.Config{Version: version, Access: access}})
	}
}

// supplyAccounts is for an edge with no leader. If its farm may have changes that a restore has lost, it must first give its own.
func (s *session) supplyAccounts(v *view) {
	record, mended := v.farms[s.farm], int(s.accounts.mended.Load())
	switch {
	case s.awaitHello() != nil || !s.hello.Messenger || s.accounts.sent.Load() == int64(v.config.Version):
	case record != nil && record.Config != 0 && record.Compared == v.lineage.Floor, mended != 0 && mended <= v.config.Version:
		s.sendAccounts(v.config.Version, v.config.Access)
	case v.lineage.At != 0:
		s.accounts.ask.Do(func() { s.send(&records.Down{Recite: true}) })
	}
}

func (s *session) takeMessengersAccounts(said *records.Recital) error {
	if said == nil {
		return nil
	}
	_, err := s.mendAccess(said)
	if config := s.hq.Config(); err == nil && config != nil {
		s.accounts.mended.Store(int64(config.Version))
	}
	return err
}
