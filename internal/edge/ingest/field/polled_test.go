package field_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestTwoEdgesPollsCountOnceAndAMissedOneIsAGap(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\npower,kW,10"), strings.NewReader("farm,turbine\n1,1")))
	farm, began, step := ingesttest.NewLog(t, cat), sample.Now()-sample.Second, 100*sample.Millisecond
	for edge := range 2 {
		w := must.Get(farm.OwnField().NewWrite("modbus", ingesttest.Gateway))
		for _, slot := range []sample.Time{1, 2, 3, 5} {
			w.Add(0, w.Turbine(0, []byte("1")), []byte("power"), field.Reading{Time: began + slot*step, Value: float64(edge)})
		}
		w.Turbine(0, []byte("1")).MarkPolled()
		must.Do(w.Start(t.Context())())
	}
	holes := farm.Read(1, 0, sample.Span{From: began + step, To: began + 5*step}).Holes
	if points := farm.Points(1, 0, 0); len(points) != 4 || len(holes) != 1 || !holes[0].Span.Has(began+4*step) {
		t.Errorf("got %+v, with the holes %+v", points, holes)
	}
}

func TestOfTwoPollsThatOfTheLaterViewStands(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\npower,kW,10"), strings.NewReader("farm,turbine\n1,1")))
	farm, slot := ingesttest.NewLog(t, cat), sample.Now()-sample.Second
	const cutOff, writer, standby = 3, 65, 66
	for i, session := range []uint16{cutOff, writer, standby} {
		w := must.Get(farm.OwnField().NewWrite("modbus", ingesttest.Gateway))
		w.HeldSince(slot + sample.Time(i)*sample.Millisecond)
		w.Add(0, w.Turbine(0, []byte("1")), []byte("power"), field.Reading{Time: slot, Value: float64(session), Session: session})
		w.Turbine(0, []byte("1")).MarkPolled()
		must.Do(w.Start(t.Context())())
	}
	if points := farm.Points(1, 0, 0); len(points) != 1 || points[0].Value != writer {
		t.Errorf("got %+v", points)
	}
}
