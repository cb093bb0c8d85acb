package edge

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnEdgeThatNeverHeldTheLinkStillTellsOfItsBacklog(t *testing.T) {
	answers := map[string]inspection{"e2": {Link: &uplink.Link{BacklogBytes: 225_000}}}
	if got := bestLink(answers); got.BacklogBytes != 225_000 {
		t.Errorf("alone, got %+v", got)
	}
	answers["e3"] = inspection{Link: &uplink.Link{LastContact: 9, BacklogBytes: 7}}
	if got := bestLink(answers); got.BacklogBytes != 7 {
		t.Errorf("beside one that has had contact, got %+v", got)
	}
	answers["e1"] = inspection{Link: &uplink.Link{BacklogBytes: 1}, Health: records.EdgeHealth{Leader: true}}
	if got := bestLink(answers); got.BacklogBytes != 1 {
		t.Errorf("beside the leader, got %+v", got)
	}
}
