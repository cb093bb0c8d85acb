package direct

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAServersUnsetClockIsFoundByWhenItPublishes(t *testing.T) {
	for _, behind := range []sample.Time{sample.Hour, 5 * neverSet, 30 * neverSet} {
		synctest.Test(t, func(t *testing.T) {
			cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,on change,node\nseconds,,10,yes,i=1"), strings.NewReader("farm,turbine,address\n1,1,opc.tcp://plc")))
			log, began := ingesttest.NewLog(t, cat), sample.Now()
			table := &route.Table{Farm: 1, Self: "a", Catalog: cat, Lanes: map[int][]route.Lane{1: {{Kinds: sample.KindsOf(0), Primary: "a"}}}}
			count := func(ctx context.Context, _ *Device, line Line) error {
				for n := 0; chans.Sleep(ctx, time.Duration(step)); n++ {
					now := sample.Now()
					if n < 200 { // It is then set.
						now -= behind
					}
					m := Message{Span: sample.Span{From: now - step, To: now}, Pace: step, Confirms: true}
					if n%10 == 0 {
						m.Readings = []Reading{{Time: now, Value: float64(n / 10), Initial: n == 0}}
					}
					line.Deliver(m)
				}
				return ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			New(Options{Inputs: log.OwnField(), Ledger: new(ledger), Table: func() *route.Table { return table }, Protocols: map[string]Protocol{catalog.OPCUA: count}}).Run(ctx)
			if got := log.Value(0, began+8*sample.Second) + ", " + log.Value(0, began+26*sample.Second); got != "7, 25" {
				t.Errorf("with a clock %v s behind, the values are %s", behind.Seconds(), got)
			}
		})
	}
}
