package hq

import (
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The end of somebody's access can't wait until a farm may have the whole configuration. Such a farm gets the accounts alone.

type accountsAlone struct {
	ask  sync.Once
	said atomic.Pointer[records.Recital] // A messenger's.
	sent atomic.Int64                    // The version.
}

func (s *session) sendAccounts(version int, access []byte) {
	if s.accounts.sent.Swap(int64(version)) != int64(version) {
		s.send(&records.Down{Accounts: &records.Config{Version: version, Access: access}})
	}
}

// supplyAccounts is for an edge with no leader. If its farm may have changes that a restore has lost, it must first give its own.
func (s *session) supplyAccounts(v *view) {
	record := v.farms[s.farm]
	switch {
	case s.awaitHello() != nil || !s.hello.Messenger || s.accounts.sent.Load() == int64(v.config.Version):
	case record != nil && record.Config != 0 && record.Compared == v.lineage.Floor:
		s.sendAccounts(v.config.Version, v.config.Access)
	case v.lineage.At == 0:
	case s.accounts.said.Load() == nil:
		s.accounts.ask.Do(func() { s.send(&records.Down{Recite: true}) })
	default:
		access, err := restore.AccessFor(v.config, s.farm, s.accounts.said.Load())
		if err != nil {
			s.end(err)
			return
		}
		s.sendAccounts(v.config.Version, access)
	}
}
