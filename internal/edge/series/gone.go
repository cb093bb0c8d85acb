package series

import (
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// GoneNotice returns Gone's notice, for the first sensor.
func GoneNotice(at sample.Time, reason records.Reason) Reading {
	return Reading{Time: at, Mode: Lost, Gateway: lastvalue.Gone(reason)}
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
	return unlogged(shape, at, body)
}

// unlogged returns an entry for some carried notices, which only one read is to have.
func unlogged(shape Shape, at sample.Time, body []byte) log.Entry {
	return log.Entry{
		Form: log.Field, Flags: log.Carry | log.Changes, Arrived: at, Span: sample.Span{From: at - 1, To: at},
		Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, body),
	}
}

// blameFarm gives the farm's own reason to the holes that come of Gone.
func (g *group) blameFarm(holes []Hole) []Hole {
	for i := range g.sensors {
		for _, notice := range g.sensors[i].value.Notices() {
			reason, isGone := notice.WhyGone()
			if !isGone {
				continue
			}
			span := sample.Span{From: notice.Time, To: sample.Forever}
			if next := countThrough(g.sensors[i].kept, span.From); next < len(g.sensors[i].kept) {
				span.To = g.sensors[i].kept[next].Farm()
			}
			holes = mark(holes, sample.Spans{span}, func(h *Hole) {
				if h.Doubted {
					h.Reason, h.Open = reason, reason == records.EdgesAway
				}
			})
		}
	}
	return holes
}
