package edge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/sample"
)

// Settings that close a port pass only on evidence. The edge notes what the farm hears just before its restart, and all of
// that must be heard again afterwards.

// listensFor is the least time that a sensor has to be heard in. It is enough for a gateway that sends once a minute.
const listensFor = 80 * time.Second

type heardGroups map[sample.Group]source.Heard

func closesPort(was, is *settings.Edge) bool {
	return was.MQTT != "" && was.MQTT != is.MQTT || was.Influx != "" && was.Influx != is.Influx
}

// addHeard adds what the edges in reach have heard since some time. It reports whether all have said, which one of 0.6.0 doesn't.
func (e *Edge) addHeard(ctx context.Context, to heardGroups, since time.Time, takenAfter sample.Time) (isWhole bool) {
	isWhole = true
	for _, name := range slices.Sorted(maps.Keys(e.mesh.Statuses())) {
		answer, err := e.inspect.Call(ctx, name, inspectionAsk{Brief: true, HeardIn: new(time.Since(since)), TakenAfter: takenAfter})
		if err != nil || answer.HeardIn == nil {
			isWhole = false
			continue
		}
		for _, heard := range answer.HeardIn.Groups { // A lane may have moved since the last look.
			had := to[heard.Group]
			heard.Sensors, heard.Within = max(heard.Sensors, had.Sensors), max(heard.Within, had.Within, listensFor)
			to[heard.Group] = heard
		}
	}
	return isWhole
}

// noteWhatIsHeard listens until every sensor has come or had its time. It reports false if the version is no longer to be tried.
func (e *Edge) noteWhatIsHeard(ctx context.Context, next *takenSettings) bool {
	began, heard := time.Now(), heardGroups{}
	mayCome := func(h source.Heard) bool { return h.Sensors < h.Of && time.Since(began) < h.Within }
	for isDone := false; !isDone; {
		if !chans.Sleep(ctx, turnEvery) || e.wantedSettings().At != next.At || !e.addHeard(ctx, heard, began, 0) {
			return false
		}
		isDone = !slices.ContainsFunc(slices.Collect(maps.Values(heard)), mayCome)
	}
	next.MustHear = slices.DeleteFunc(slices.Collect(maps.Values(heard)), func(h source.Heard) bool { return h.Sensors == 0 })
	return true
}

// hearAgain returns nil once all has been heard anew, or ctx has ended.
func (e *Edge) hearAgain(ctx context.Context, awaited []source.Heard) error {
	if len(awaited) == 0 {
		return nil
	}
	// What came through the old port was stamped by this edge's clock, before its restart.
	for began, heard := time.Now(), (heardGroups{}); chans.Sleep(ctx, turnEvery); {
		e.addHeard(ctx, heard, began, sample.At(began))
		var lacks, overdue int
		for _, was := range awaited {
			missing := max(0, was.Sensors-heard[was.Group].Sensors)
			if lacks += missing; time.Since(began) > was.Within {
				overdue += missing
			}
		}
		if overdue > 0 {
			return fmt.Errorf("the farm no longer heard %s, whose gateways may need the old port", api.Count(overdue, "sensor"))
		} else if lacks == 0 {
			break
		}
	}
	return nil
}
