package direct

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change may be published so late that samples have been made of the old value for times after it.
// Each reader that knows of such a sample has the farm void them all, before the change is written.

// lastMade is one sensor's last made samples: the reader's own, on any connection, and the farm's when it last compared.
type lastMade struct{ own, farms Reading }

// overtaking is a change, and the time of a made sample that lies after it.
type overtaking struct {
	Reading
	made sample.Time
}

// overtakes takes a reading of a message, and an earlier one of its sensor.
func (m *held) overtakes(r, made *Reading) bool {
	if r.Age != 0 || r.Lost || !made.Age.Covers(made.Time, r.Time) {
		return false
	}
	hasServerSteppedBack := m.Span.To-r.Time <= records.OnTime && made.Time-r.Time > records.OnTime && made.Time > m.Span.To
	return !r.agrees(*made) && !hasServerSteppedBack
}

// noteMade takes each message once, in order.
func (r *reader) noteMade(ctx context.Context, m *held) {
	if !r.mayBeSteady {
		return
	}
	var found []overtaking
	for i := range m.Readings {
		switch one, last := &m.Readings[i], &r.made[m.Readings[i].Sensor]; {
		case one.Age != 0:
			last.own = *one
		case m.overtakes(one, &last.own) || m.overtakes(one, &last.farms):
			found, *last = append(found, overtaking{*one, max(last.own.Time, last.farms.Time)}), lastMade{}
		}
	}
	r.void(ctx, m, found)
}

// compareMade takes the made samples that a comparison has found. Other edges, or an earlier process, may have made samples for other times than this reader.
func (r *reader) compareMade(ctx context.Context, made [][]Reading, messages []*held) {
	if !slices.ContainsFunc(made, func(list []Reading) bool { return len(list) > 0 }) {
		return
	}
	for _, m := range messages {
		r.void(ctx, m, m.overtakings(m.Readings, made))
	}
	for i, list := range made {
		if len(list) > 0 {
			r.made[i].farms = list[len(list)-1]
		}
	}
}

// madeIn returns the made samples that stand in some entries, by sensor.
func (d *Device) madeIn(entries []log.Entry) [][]Reading {
	made := make([][]Reading, len(d.Sensors))
	for i := range d.Sensors {
		if d.Sensors[i].Index == 0 {
			d.noteMadeIn(made, i, entries)
		}
	}
	return made
}

// noteMadeIn is madeIn for one kind, which it takes by its first sensor.
func (d *Device) noteMadeIn(made [][]Reading, first int, entries []log.Entry) {
	if !d.Sensors[first].MayBeSteady {
		return
	}
	for i, list := range series.Made(entries, d.Sensors[first].Shape) {
		for _, r := range list {
			made[first+i] = append(made[first+i], Reading{Time: r.Time, Value: r.Value, Quality: r.Quality, Age: r.Age()})
		}
	}
}

// overtakings takes some of a message's readings. It deletes the made samples that those overtake.
func (m *held) overtakings(readings []Reading, made [][]Reading) (found []overtaking) {
	for i := range readings {
		change, list := overtaking{Reading: readings[i]}, &made[readings[i].Sensor]
		*list = slices.DeleteFunc(*list, func(one Reading) bool {
			isOvertaken := m.overtakes(&readings[i], &one)
			if isOvertaken {
				change.made = one.Time
			}
			return isOvertaken
		})
		if change.made != 0 {
			found = append(found, change)
		}
	}
	return found
}

// checkFirstValues is for a takeover. A change may have been published while no edge was connected, long after the last samples
// that were made. Any of those lie just after it. Nothing waits for this look at the logs.
func (r *reader) checkFirstValues(ctx context.Context, m *held, compared []comparison) {
	byKind := map[sample.KindID][]Reading{}
	for _, one := range m.Readings {
		s, lag := &r.Sensors[one.Sensor], m.Span.To-one.Time
		if one.Initial && s.MayBeSteady && compared[one.Sensor].isUnheard && lag > series.Timely && lag < series.MostOvertaken {
			byKind[s.Kind] = append(byKind[s.Kind], one)
		}
	}
	if len(byKind) == 0 {
		return
	}
	asItIs, first := r.asItIs(), &held{received: &received{Message: Message{Span: m.Span}, read: m.read}}
	r.all.work.Go(func() {
		for _, kind := range slices.Sorted(maps.Keys(byKind)) {
			query := log.Query{Turbine: asItIs.Turbine, Kinds: sample.KindsOf(kind)}
			for _, one := range byKind[kind] {
				query.Span = query.Span.Hull(sample.Span{From: one.Time - 1, To: one.Time + 3*max(asItIs.Sensors[one.Sensor].Period, sample.Second)})
			}
			for !asItIs.voidLogged(ctx, first, byKind[kind], query) {
				if !chans.Sleep(ctx, time.Second) {
					return
				}
			}
		}
	})
}

// voidLogged voids what some first values overtake in the logs. It reports false if more may be on edges that are away.
func (r *reader) voidLogged(ctx context.Context, m *held, values []Reading, query log.Query) (isWhole bool) {
	patient, cancel := context.WithTimeout(ctx, recoveryPatience)
	defer cancel()
	entries, isWhole := r.all.Inputs.Sink.GatherWhole(patient, query)
	r.void(ctx, m, m.overtakings(values, r.madeIn(entries)))
	return isWhole
}

// void takes the message that has the changes.
func (r *reader) void(ctx context.Context, m *held, changes []overtaking) {
	if len(changes) == 0 {
		return
	}
	came := m.read
	r.writeUntilKept(ctx, func(b *batch) {
		b.came = came
		for _, c := range changes {
			if b.hasRoom() {
				b.write.VoidOvertaken(b.part, b.names[c.Sensor], field.Reading{Time: c.Time, Value: c.Value, Quality: c.Quality}, c.made)
			}
		}
	})
}
