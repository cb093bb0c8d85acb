package direct

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A reader goes on through an import, with its connection and all that it holds, under its sensors' new ids.
// If the connection no longer reads just what the sheets ask, the reader is outdated. Its edge then starts another, and it hands over
// as an edge does that is no longer placed. Until then the sensors that it doesn't read are Unread, and fall to the new ones.

// sheets is what a catalogue asks of a farm's edges.
type sheets struct {
	*catalog.Catalog
	farm    int
	devices []*Device
	names   func() *catalog.Names
}

// sheetsOf returns those of a routing's catalogue.
func (all *Readers) sheetsOf(table *route.Table) *sheets {
	all.importing.Lock()
	defer all.importing.Unlock()
	if all.sheets == nil || table.Catalog.Version != all.sheets.Version {
		all.sheets = &sheets{table.Catalog, table.Farm, Devices(table), sync.OnceValue(table.Catalog.Names)}
		all.hasDevices.Store(len(all.sheets.devices) > 0)
	}
	return all.sheets
}

// followImport comes before the reader's next message, since a name may now be another sensor's.
func (r *reader) followImport(ctx context.Context) {
	table := r.all.Table()
	if uint32(table.Catalog.Version) == r.version.Load() || r.isDropped {
		return
	}
	now := r.all.sheetsOf(table)
	i := slices.IndexFunc(now.devices, func(d *Device) bool { return d.ID == r.ID })
	if i < 0 || !reflect.DeepEqual(now.devices[i], r.Device) && !r.goOnAs(ctx, now.devices[i], now) {
		r.isDropped = true
		r.all.forget(r)
		r.hangUp()
		return
	}
	if slices.ContainsFunc(r.Sensors, func(s Sensor) bool { return s.OnChange && !haveSameMarks(r.kinds, now.Kinds, s.Kind) }) {
		r.mu.Lock()
		r.whole = false // A value that holds may now be a mark, or no longer one. A takeover writes it again if so.
		r.mu.Unlock()
	}
	r.version.Store(uint32(now.Version))
	r.kinds = now.Kinds
}

func haveSameMarks(before, after []catalog.Kind, kind sample.KindID) bool {
	if int(kind) >= len(before) {
		return false
	}
	was, is := &before[kind], &after[kind]
	return was.Min == is.Min && was.Max == is.Max && slices.Equal(was.NoValue, is.NoValue)
}

// goOnAs reports false if the connection reads nothing of what the device now is.
func (r *reader) goOnAs(ctx context.Context, next *Device, now *sheets) bool {
	isGone := func(certificate string) bool { return !slices.Contains(next.Certificates, certificate) }
	if next.Address != r.Address || slices.ContainsFunc(r.Certificates, isGone) {
		return false
	}
	change := r.changeTo(next, now)
	if slices.Max(change.places) < 0 {
		return false
	}
	if slices.Contains(change.places, -1) && len(r.held) > 0 { // It is about to forget the sensors that leave.
		r.copy(ctx, 0, len(r.held), new(r.rivals(sample.Now())))
	}
	r.refit(next, change)
	if r.outdatedAt != 0 && r.line.hasProblem() { // Else the next connection may yet take its session over.
		r.hangUp()
	}
	return true
}

// changeTo finds each sensor's place in a device: where one of its names still stands for what it reads, under whichever id. It is written under that name from now on.
func (r *reader) changeTo(next *Device, now *sheets) change {
	free, turbine := next.places(), now.Farm(now.farm).Turbine(r.Turbine)
	places, isAlike := slices.Repeat([]int32{-1}, len(r.Sensors)), make([]bool, len(next.Sensors))
	r.names = slices.Clone(r.names)
	for i := range r.Sensors {
		s := &r.Sensors[i]
		for _, name := range r.knownAs(s) {
			found, isKnown := now.names().Lookup(turbine, name)
			id := records.SensorOf(found.Kind, uint16(found.Index))
			if place, isFree := free[id]; isKnown && isFree && s.isReadAs(&next.Sensors[place]) {
				delete(free, id)
				places[i], r.names[i] = place, []byte(name)
				isAlike[place] = s.Interval() == next.Sensors[place].Interval() && s.MayBeSteady == next.Sensors[place].MayBeSteady
				break
			}
		}
	}
	return change{places, len(next.Sensors), SetOf(len(next.Sensors), func(i int) bool { return !isAlike[i] })}
}

// places returns its sensors', by their ids.
func (d *Device) places() map[records.SensorID]int32 {
	byID := map[records.SensorID]int32{}
	for i := range d.Sensors {
		byID[d.Sensors[i].id()] = int32(i)
	}
	return byID
}

// knownAs lists the names that stand for no other sensor in the reader's own catalogue.
func (r *reader) knownAs(s *Sensor) []string {
	kind, names := &r.kinds[s.Kind], []string{s.Name}
	if len(kind.Tags) > 0 {
		names = append(names, kind.Tags[s.Index])
	}
	if s.Index == 0 {
		names = append(names, kind.Name)
	}
	return names
}

// isReadAs reports whether its readings would do for another sensor.
func (s *Sensor) isReadAs(other *Sensor) bool {
	return s.OnChange == other.OnChange && s.Node == other.Node && reflect.DeepEqual(s.Register, other.Register) && reflect.DeepEqual(s.Coding, other.Coding)
}

// refit moves all that the reader knows of its sensors to their new places. If it has a share, its next message vouches for that under the new ids.
func (r *reader) refit(next *Device, c change) {
	r.latest, r.lastChange = moved(r.latest, c), moved(r.lastChange, c)
	r.disputes, r.elsewhere, r.made = moved(r.disputes, c), moved(r.elsewhere, c), moved(r.made, c)
	r.regrets = regrets{}
	owed := maps.Clone(r.owed)
	clear(r.owed)
	for was, place := range c.places {
		if owed[int32(was)] && place >= 0 {
			r.owed[place] = true
		}
	}
	for i := range r.latest {
		r.latest[i].Sensor, r.elsewhere[i].isNew = int32(i), r.elsewhere[i].isNew || c.unread.Has(i)
	}

	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.outdates() && r.outdatedAt == 0 {
		r.outdatedAt = sample.Now()
		delete(r.all.readers, r.ID)
		r.all.outdated[r.ID] = slices.Insert(r.all.outdated[r.ID], 0, r)
	}
	r.earlier = r.earlier.after(r.digest, c)
	fitted := newFitting(next, c)
	r.line.fitting.Load().next.Store(fitted)
	r.line.fitting.Store(fitted)
	r.setDevice(next)
	for _, m := range r.held {
		m.refit(fitted)
		m.moveMarks(c)
	}
	r.unread, r.whole = c.unreadOf(r.unread), false
	if r.share = c.setOf(r.share); r.writing {
		r.share = r.every
	}
}

// moveMarks does for what a reader has noted of a message what refit does for the message.
func (m *held) moveMarks(c change) {
	excuses := m.excuses
	m.keptShare, m.excuses, m.changed = c.setOf(m.keptShare), map[miss]*excuse{}, nil
	for what, e := range excuses {
		if what.sensor = c.places[what.sensor]; what.sensor >= 0 {
			m.excuses[what] = e
		}
	}
}

// roomPatience is how long an outdated writer goes on while no new connection can be made, as the device may have no room for one.
const roomPatience = sample.Second

// isInTheWay reports whether an outdated reader should make room for its edge's new one. The writer keeps its own if another edge's can relieve it.
func (r *reader) isInTheWay(v *rivals, now sample.Time) bool {
	r.all.mu.Lock()
	next := r.all.readers[r.ID]
	r.all.mu.Unlock()
	return next != nil && next.line.hasProblem() && (!r.isInUse() || !v.haveLivePlaced && now-r.outdatedAt > roomPatience)
}
