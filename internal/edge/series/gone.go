package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// goneReasons are why the farm itself may lack a change. A Lost notice names one by a Gateway that counts down from the highest.
var goneReasons = []records.Reason{records.EdgesAway, records.CopiesLost, records.DiskFailed}

// GoneNotice returns Gone's notice, for the first sensor.
func GoneNotice(at sample.Time, reason records.Reason) Reading {
	return Reading{Time: at, Mode: Lost, Gateway: math.MaxUint32 - uint32(slices.Index(goneReasons, reason))}
}

// Gone returns an entry which says that the farm may lack changes from before a time.
// Each value is then unknown until it is next reported. The reason is EdgesAway, CopiesLost or DiskFailed.
func Gone(shape Shape, at sample.Time, reason records.Reason) log.Entry {
	notice := logged{arrived: at, Reading: GoneNotice(at, reason)}
	var body []byte
	for sensor := range shape.Sensors {
		notice.Sensor = uint16(sensor)
		body = appendCarried(body, notice)
	}
	return log.Entry{
		Form: log.Field, Flags: log.Carry | log.Changes, Arrived: at, Span: sample.Span{From: at - 1, To: at},
		Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, body),
	}
}

// blameFarm gives the farm's own reason to the holes that come of Gone.
func (g *group) blameFarm(holes []Hole) []Hole {
	for i := range g.sensors {
		notices := g.sensors[i].notices
		for n := range notices {
			code := math.MaxUint32 - notices[n].Gateway
			if notices[n].Mode == Affirm || code >= uint32(len(goneReasons)) {
				continue
			}
			span := sample.Span{From: notices[n].Farm(), To: sample.Forever}
			if next := countThrough(g.sensors[i].kept, span.From); next < len(g.sensors[i].kept) {
				span.To = g.sensors[i].kept[next].Farm()
			}
			holes = mark(holes, sample.Spans{span}, func(h *Hole) {
				if h.Doubted {
					h.Reason, h.Open = goneReasons[code], goneReasons[code] == records.EdgesAway
				}
			})
		}
	}
	return holes
}
