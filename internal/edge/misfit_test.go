package edge

import (
	"log/slog"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestAnEditThatClashesWithOneKeyKeepsTheOthers(t *testing.T) {
	opts := Options{FS: memdisk.New(), Log: slog.New(slog.DiscardHandler), Settings: settings.Edge{Node: settings.Node{Data: "/data"}, HQ: []string{"hq:1"}}}
	must.Do(durable.MakeDir(opts.FS, "/data"))
	s, version := loadFarmSettings(opts), records.FarmSettings{At: 2, Text: "mqtt = ':1'\nlink_mbps = 2"}
	taken, _, err := s.take(version)
	must.Do(err)
	must.Do(s.file.Keep(taken))

	opts.Settings.Links = []settings.Link{{Name: "satellite"}}
	if s = loadFarmSettings(opts); s.effective.MQTT != ":1" || len(s.effective.Links) != 1 || s.file.State().Kept.At != 2 {
		t.Errorf("it runs by %+v", s.effective)
	}
	for _, version.Proven = range []bool{false, true} { // A new edge can't have the version undone.
		if _, next, err := s.take(version); (err == nil) != version.Proven || next.MQTT != ":1" {
			t.Errorf("of %+v it takes %+v: %v", version, next, err)
		}
	}
}

func TestAHugeBudgetIsNoLimit(t *testing.T) {
	for _, mb := range []int64{9_999_999_999_999, math.MaxInt64} {
		if got := budget(&mb, defaultHoldMB); got < 1e18 || 2*got < 0 {
			t.Errorf("%d MB are %d bytes", mb, got)
		}
	}
}
