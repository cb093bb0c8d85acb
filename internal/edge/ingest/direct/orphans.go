package direct

import (
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that the farm has dropped may vouch for values unheard, and then die. The farm doubts those from its end, whenever it finds that out.

// Orphaned is source.Options.Orphaned. It has the writer vouch again.
func (all *Readers) Orphaned(g sample.Group, of uint32, at, until sample.Time) (isRead, mayVouch bool) {
	id, isDevices := all.deviceOf(g)
	if !isDevices || !all.HasDevices() || of != field.GatewayOf(id.Protocol, gateway) {
		return false, false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	now := sample.Now()
	var statuses []Status
	if r := all.readers[id]; r != nil {
		statuses = append(statuses, r.status())
	}
	for _, p := range all.peers {
		if now-p.asked <= freshFor {
			statuses = append(statuses, p.statuses[id])
		}
	}
	var vouched sample.Time
	for _, s := range statuses {
		// Its spans go by another clock, so only their length counts.
		if s.Live && len(s.Unread) == 0 && len(s.Watched) > 0 {
			last := s.Watched[len(s.Watched)-1]
			isRead = isRead || last.To >= s.Through && s.Taken+1 >= until && last.Len() >= now-at+sample.Second
		}
		if s.Live {
			vouched = max(vouched, s.Vouched)
		}
	}
	if vouched <= at {
		all.unsettled[id] = now
	}
	return isRead, vouched <= at || now-vouched < vouchPatience
}
