package direct

import (
	"context"
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An import that changes a device needs new connections. The writer's old one goes on with the sensors that are as they were, until one of those writes.

// It waits reliefPatience at most. If this edge's new one fails, the device may have no room for both, and it waits only roomPatience.
const reliefPatience, roomPatience = 20 * sample.Second, sample.Second

// retirement is what an outdated reader goes by.
type retirement struct {
	since     sample.Time
	unchanged Set
}

// retire takes the device as it now is, or nil.
func (r *reader) retire(next *Device) {
	byID := map[records.SensorID]*Sensor{}
	isTrusted := func(certificate string) bool { return slices.Contains(next.Certificates, certificate) }
	if next != nil && next.Address == r.Address && len(slices.DeleteFunc(slices.Clone(r.Certificates), isTrusted)) == 0 {
		for i := range next.Sensors {
			byID[next.Sensors[i].id()] = &next.Sensors[i]
		}
	}
	unchanged := SetOf(len(r.Sensors), func(i int) bool { return reflect.DeepEqual(&r.Sensors[i], byID[r.Sensors[i].id()]) })
	if unchanged != "" {
		r.retired.Store(&retirement{since: sample.Now(), unchanged: unchanged})
	}
	if unchanged == "" || !r.status().Live { // Else the next connection may yet take its session over.
		r.hangUp()
	}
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
