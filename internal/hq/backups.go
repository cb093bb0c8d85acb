package hq

import (
	"errors"

	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// newSchedule returns nil if the settings name no bucket.
func (h *HQ) newSchedule() *backup.Schedule {
	set := h.opts.Settings
	if set.Backup == "" {
		return nil
	}
	return &backup.Schedule{Machine: set.Name, Archive: h.archive, Trends: h.trends.Store, HasTrends: h.hasTrends, Now: h.witnessedNow, Log: h.log, Open: func() (*backup.Bucket, *trust.Authority, error) {
		bucket, err := backup.Open(set.Backup)
		authority, keyErr := trust.LoadAuthority(set.Data)
		return bucket, authority, errors.Join(err, keyErr)
	}}
}
