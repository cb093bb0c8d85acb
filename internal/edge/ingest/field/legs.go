package field

import (
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A twin's samples say which of its legs brought them, and package series says why. A leg goes by its MQTT client id, or by the
// database or bucket that it writes to. Neither a socket nor an edge would do: Telegraf picks one of an output's addresses for each write.

// OnLeg names the stream that the write is of. It matters only for a twin.
func (w *Write) OnLeg(name string) {
	if w.declared.IsTwin {
		w.leg = w.LegOf(name)
	}
}

// LegOf returns the gateway's leg of some name.
func (w *Write) LegOf(name string) series.Leg {
	return series.LegOf(crc32.ChecksumIEEE([]byte(name)) ^ w.gateway())
}

// markLeg takes a part whose samples have their offsets. Periodic ones are left unmarked where that can't matter, so that two legs' entries can be equal.
func (w *Write) markLeg(p *Part) {
	if w.leg == 0 {
		return
	}
	newThrough := w.sender.newThrough(w, p)
	for kind, readings := range p.readings {
		if !p.rows[kind].OnChange && !slices.ContainsFunc(readings, func(r series.Reading) bool { return r.MayBeRounded() }) {
			continue
		}
		for i := range readings {
			if r := &readings[i]; r.Farm() <= newThrough {
				r.SetLeg(w.leg.AsNew())
			} else {
				r.SetLeg(w.leg)
			}
		}
	}
}

// debut is what a connection knows of a client id that the farm had not seen. Some clients make one up at each start.
type debut struct {
	isNew, isNoted bool
	began          map[int]sample.Time // By turbine: the farm time by which its periodic sensors had their first samples.
}

// newThrough returns the farm time up to which a connection may be carrying on with samples that it began under another id. There may be no sender.
func (s *Sender) newThrough(w *Write, p *Part) sample.Time {
	if s == nil {
		return 0
	}
	d := &s.debut
	if !d.isNoted {
		key := w.deviceKey("leg " + strconv.Itoa(int(s.client)))
		if *d = (debut{w.in.Sink.Noted(key) == nil, true, map[int]sample.Time{}}); d.isNew {
			w.WhenKept(func() { w.in.Sink.Note(state.Note{Key: key, Value: []byte{1}}) })
		}
	}
	if !d.isNew {
		return 0
	}
	isPeriodic := func(r series.Reading) bool { return r.Mode == series.Timed && r.Gateway == 0 }
	through := s.connected + records.OnTime
	if d.began[p.entry.ID] == 0 {
		for _, readings := range p.sensors() {
			if i := slices.IndexFunc(readings, isPeriodic); i >= 0 {
				d.began[p.entry.ID] = max(d.began[p.entry.ID], readings[i].Farm())
			}
		}
	}
	if began := d.began[p.entry.ID]; began != 0 {
		return min(began, through)
	}
	return through
}
