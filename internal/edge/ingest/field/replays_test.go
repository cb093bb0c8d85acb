package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A message goes sensor by sensor, and each one's samples cross the end of a second.
func TestABacklogsMessageLeavesAFewNoticesHoweverManySensorsItHas(t *testing.T) {
	for _, sensors := range []sample.Time{20, 200} {
		withSite(t, func(s *site) {
			time.Sleep(time.Minute)
			end := s.start + 10*second
			var history []reading
			for sensor := range sensors {
				for t := end - 250*ms + sensor*ms; t < end+250*ms; t += 250 * ms {
					history = append(history, reading{oil, field.Reading{Time: t, Mode: field.Replayed}})
				}
			}
			s.keep(history...)
			var noticed []sample.Time
			for _, e := range s.farm.Entries(1) {
				for kind, section := range e.Sections() {
					for r := range series.Readings(log.SectionBody(section)) {
						if kind == inlet && r.Mode == series.Replay {
							noticed = append(noticed, r.Time-end)
						}
					}
				}
			}
			slices.Sort(noticed)
			if want := []sample.Time{-250 * ms, (sensors - 251) * ms, 0, (sensors - 1) * ms}; !slices.Equal(noticed, want) {
				t.Errorf("%d sensors leave %d notices, want those at %v", sensors, len(noticed), want)
			}
		})
	}
}
