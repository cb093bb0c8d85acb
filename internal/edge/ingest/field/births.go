package field

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// deviceKey names one of the gateway's devices on every edge.
func (w *Write) deviceKey(device string) uint64 { return ingest.NoteKey(w.who.Name + "/" + device) }

// Declared returns what has been kept of a device's last birth on any connection, or nil.
func (w *Write) Declared(device string) []byte { return w.in.Sink.Noted(w.deviceKey(device)) }

// Declare has the farm keep that.
func (w *Write) Declare(device string, birth []byte) {
	w.in.Sink.Note(state.Note{Key: w.deviceKey(device), Value: birth})
}

// DeclaredDigest returns what release 0.4.0 kept in its place, or zero.
func (w *Write) DeclaredDigest(device string) uint64 { return w.in.Sink.Declared(w.deviceKey(device)) }

// Version is that of the catalogue by which the write reads names.
func (w *Write) Version() int { return w.index.cat.Version }

// KnownTurbine is Turbine, and refuses nothing.
func (w *Write) KnownTurbine(name []byte) *Part {
	defer func(was bool) { w.refusing = was }(w.refusing)
	w.refusing = true
	return w.Turbine(noPlace, name)
}

// Spellings returns each name and tag as the catalogue has it, and that of a heartbeat.
func (w *Write) Spellings() [][]byte {
	names := [][]byte{[]byte(Heartbeat)}
	for _, name := range slices.Sorted(maps.Keys(w.index.spelled)) {
		names = append(names, []byte(name))
	}
	return names
}

// SensorOf returns the sensor that a name or tag stands for, or nil. The part may be nil.
func (w *Write) SensorOf(p *Part, name []byte) *records.SensorID {
	if p == nil {
		return nil
	}
	if s, ok := p.index.find(p, name); ok {
		return new(idOf(s))
	}
	return nil
}

// NameOf is the reverse of SensorOf.
func (w *Write) NameOf(id *records.SensorID) []byte {
	if id == nil {
		return nil
	}
	kind, index := id.Split()
	if int(kind) >= len(w.index.cat.Kinds) {
		return nil
	}
	return []byte(w.index.cat.Kinds[kind].SensorName(index))
}
