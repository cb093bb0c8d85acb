package direct

import (
	"context"
	"reflect"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An import that changes a device needs new connections. The writer's old one goes on with the sensors that are as they were, until one of those writes.

// followImport returns the farm's devices by the routing in force, once it has retired the readers of any that an import has changed.
func (all *Readers) followImport() (*route.Table, []*Device) {
	all.importing.Lock()
	defer all.importing.Unlock()
	table := all.Table()
	if table != nil && (all.catalog == nil || table.Catalog.Version != all.catalog.Version) {
		all.catalog, all.devices = table.Catalog, Devices(table)
		all.hasDevices.Store(len(all.devices) > 0)
		all.dropOutdated(table)
	}
	return table, all.devices
}

func (all *Readers) dropOutdated(table *route.Table) {
	all.mu.Lock()
	defer all.mu.Unlock()
	names := sync.OnceValue(table.Catalog.Names)
	for id, r := range all.readers {
		var next *Device
		if i := slices.IndexFunc(all.devices, func(d *Device) bool { return d.ID == id }); i >= 0 {
			next = all.devices[i]
		}
		if reflect.DeepEqual(next, r.Device) {
			r.version.Store(uint32(table.Catalog.Version))
			r.kinds = table.Catalog.Kinds
		} else {
			r.retire(next, names(), table.Catalog.Farm(table.Farm).Turbine(id.Turbine))
			delete(all.readers, id)
		}
	}
}

// It waits reliefPatience at most. If this edge's new one fails, the device may have no room for both, and it waits only roomPatience.
const reliefPatience, roomPatience = 20 * sample.Second, sample.Second

// retirement is what an outdated reader goes by.
type retirement struct {
	since     sample.Time
	unchanged Set
	names     [][]byte // Of all its sensors.
}

// retire takes the device as it now is, or nil, and the names of its catalogue.
// A sensor is unchanged if one of its names still stands for what it reads, under whichever id.
func (r *reader) retire(next *Device, names *catalog.Names, turbine *catalog.Turbine) {
	byID := map[records.SensorID]*Sensor{}
	isTrusted := func(certificate string) bool { return slices.Contains(next.Certificates, certificate) }
	if next != nil && next.Address == r.Address && len(slices.DeleteFunc(slices.Clone(r.Certificates), isTrusted)) == 0 {
		for i := range next.Sensors {
			byID[next.Sensors[i].id()] = &next.Sensors[i]
		}
	}
	how, goesOn := &retirement{since: sample.Now(), names: slices.Clone(r.names)}, make([]bool, len(r.Sensors))
	for i := range r.Sensors {
		for _, name := range r.knownAs(&r.Sensors[i]) {
			if now, ok := names.Lookup(turbine, name); ok && r.Sensors[i].isReadAs(byID[records.SensorOf(now.Kind, uint16(now.Index))]) {
				how.names[i], goesOn[i] = []byte(name), true
				break
			}
		}
	}
	unchanged := SetOf(len(r.Sensors), func(i int) bool { return goesOn[i] })
	if how.unchanged = unchanged; unchanged != "" {
		r.retired.Store(how)
	}
	if unchanged == "" || !r.status().Live { // Else the next connection may yet take its session over.
		r.hangUp()
	}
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

// isReadAs reports whether its readings would do for another sensor, which may be nil.
func (s *Sensor) isReadAs(other *Sensor) bool {
	return other != nil && s.OnChange == other.OnChange && s.Node == other.Node && reflect.DeepEqual(s.Register, other.Register) && reflect.DeepEqual(s.Coding, other.Coding)
}

// nameOf returns the name under which a sensor is written.
func (r *reader) nameOf(sensor int32) []byte {
	if how := r.retired.Load(); how != nil {
		return how.names[sensor]
	}
	return r.names[sensor]
}

// takeRetired is take for an outdated reader. That never vouches again, since the values would then end with it.
func (r *reader) takeRetired(ctx context.Context, m *held, how *retirement) {
	m.Readings = slices.DeleteFunc(m.Readings, func(reading Reading) bool { return !how.unchanged.Has(int(reading.Sensor)) })
	r.held = append(r.held, m)
	r.mu.Lock()
	r.whole = r.whole && m.Lacks == "" && m.Unread == r.unread
	whole := r.whole
	r.writing = false
	r.mu.Unlock()
	if !whole {
		r.hangUp()
		return
	}
	r.writeNext(ctx, m, new(rivals))
}

// leaveIfRelieved is for an outdated reader.
func (r *reader) leaveIfRelieved(how *retirement, now sample.Time) {
	r.all.mu.Lock()
	next := r.all.readers[r.ID]
	r.all.mu.Unlock()
	if next == nil || next == r {
		next = r
	} else if v := next.rivals(now); r.relieved == 0 && (next.status().Writing || v.haveWriter()) {
		r.relieved = now
	}
	if waited := now - how.since; r.relieved != 0 && now-r.relieved >= outlivedBy || waited > reliefPatience || waited > roomPatience && next.line.hasProblem() {
		r.hangUp()
	}
}
