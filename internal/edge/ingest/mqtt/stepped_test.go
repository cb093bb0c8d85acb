package mqtt

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The node's clock is 45 s fast at its first birth, and is then put right.
func TestAClockThatIsPutRightAfterTheFirstBirthCostsNoDataAndFewBirths(t *testing.T) {
	for event, most := range map[string]int{"a move": 1, "a gap": 1, "a new session": 0, "a restart with one bdSeq": 1} {
		t.Run(event, func(t *testing.T) {
			onBench(t, func(b *bench) {
				u := newUnasked(b)
				var want []float64
				ahead, bdSeq, births := int64(45000), int64(1), 0
				publish := func(typ, device string, metric []byte) {
					payload := appendNumber(appendNumber(metric, payloadTimestamp, nowMillis()+ahead), payloadSeq, u.seq%256)
					u.filters, u.seq = []string{"spBv1.0/+/NCMD/+"}, u.seq+1
					u.publish(packet{topic: "spBv1.0/farm/" + typ + "/scada" + device, payload: payload, qos: 1})
				}
				sample := func(name string) []byte {
					want = append(want, float64(len(want)))
					return appendMetric(nil, name, 1, nowMillis()+ahead, float32(len(want)-1))
				}
				beBorn := func() {
					u.seq = 0
					publish("NBIRTH", "", wholeMetric("bdSeq", 0, bdSeq))
					publish("DBIRTH", "/T1", sample("power"))
				}
				run := func(seconds int) {
					for range seconds {
						publish("DDATA", "/T1", sample(""))
						said := string(u.out)
						if time.Sleep(time.Second); strings.Contains(said+string(u.handleQuiet()), "Rebirth") {
							births++
							beBorn()
						}
					}
				}
				u.connect()
				beBorn()
				run(5)
				switch ahead = 0; event {
				case "a move":
					run(5)
					u.sparkplug.all.stop()
					u.connect()
				case "a gap":
					run(5)
					u.seq++
				case "a new session":
					bdSeq++
					beBorn()
				default:
					publish("NDEATH", "", wholeMetric("bdSeq", 0, bdSeq))
					beBorn()
				}
				run(70)
				var got []float64
				for _, p := range b.farm.Points(1, power, 0) {
					got = append(got, p.Value)
				}
				if slices.Sort(got); !slices.Equal(slices.Compact(got), want) || births > most || b.refusals() > 0 {
					t.Errorf("%d of %d samples are kept, %d refused, and %d births asked for", len(got), len(want), b.refusals(), births)
				}
			})
		})
	}
}
