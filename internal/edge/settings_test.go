package edge

import (
	"log/slog"
	"testing"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestTheLaterOfAFileAndHeadquartersCounts(t *testing.T) {
	opts := Options{FS: memdisk.New(), Log: slog.New(slog.DiscardHandler), Settings: settings.Edge{Node: settings.Node{Data: "/data"}, HQ: []string{"old:1"}}}
	must.Do(durable.MakeDir(opts.FS, "/data"))
	give := func(text string) {
		s := loadFarmSettings(opts)
		taken, _, err := s.take(records.FarmSettings{At: 2, Text: text})
		must.Do(err)
		must.Do(s.file.Keep(taken))
	}
	want := func(hq, mqtt string) {
		t.Helper()
		if got := loadFarmSettings(opts).effective; got.HQ[0] != hq || got.MQTT != mqtt || SettingsInForce(opts.FS, opts.Settings).HQ[0] != hq {
			t.Errorf("it runs by %+v, and not %s and %q", got, hq, mqtt)
		}
	}
	want("old:1", "")
	give("hq = ['given:1']\nmqtt = ':1'")
	want("given:1", ":1")
	opts.Settings.HQ = []string{"edited:1"}
	want("edited:1", ":1")
	give("hq = ['again:1']\nlinks = [{name = 'a', hq = ['again:2']}]")
	want("again:1", "")
	opts.Settings.HQ = []string{"edited:1", "edited:2"} // The link no longer fits.
	want("edited:1", "")
	give("mqtt = ':1'")
	must.Do(must.Get(durable.Replace(opts.FS, "/data/settings.json", []byte("{damaged"))).Close())
	want("edited:1", "")
}
