package opcua

import (
	"slices"
	"testing"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

// playLongBacklog has a part with 30 s of changes of some loads, and then of one door of two. It fails if the door's is given.
func playLongBacklog(t *testing.T, changingLoads int32) {
	const firstDoor, changes = 2, mostKept
	sub, began := new(subscription), sample.At(noon)
	sub.items = itemsOf(directtest.Device("name,count,unit,hz,on change,node\nload,2,,100,yes,i=1{n}\nvalve door,2,,1,yes,i=2{n}", "opc.tcp://plc", "").Sensors)
	for i := range sub.items {
		sub.items[i].granted.StatusCode = ua.StatusOK
	}
	var part direct.Message
	add := func(r direct.Reading) { part.Readings, sub.items[r.Sensor].last = append(part.Readings, r), r }
	for sensor := range changingLoads {
		for i := range sample.Time(changes) {
			add(direct.Reading{Sensor: sensor, Time: began + i*30*sample.Second/changes})
		}
	}
	add(direct.Reading{Sensor: firstDoor, Time: began + 20*sample.Second})
	all := len(part.Readings)
	sub.keepChanges(&part)
	if kept := len(sub.message.Readings); kept >= mostKept || kept+len(part.Readings) != all {
		t.Errorf("of %d changes, it gives %d and keeps %d", all, len(part.Readings), kept)
	}
	if slices.ContainsFunc(part.Readings, func(r direct.Reading) bool { return r.Sensor == firstDoor }) {
		t.Error("one door's change restates the other")
	}
}

func TestOfTooManyChangesThoseWaitWhoseKindIsNotThrough(t *testing.T) { playLongBacklog(t, 2) }
