package influx

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// writeUnder uses credentials with some serial, and minds no refusal.
func (g *telegraf) writeUnder(serial int64, body string) {
	who := ingesttest.Gateway
	who.Serial = serial
	w := must.Get(g.edges[0].NewWrite(protocol, who))
	newLines([]byte(body), 1, new(point)).decode(w)
	must.Do(w.Start(g.Context())())
}

// readsZeroAs sends a sample with quality 0 after a second, and other sensors' with some more qualities.
func (g *telegraf) readsZeroAs(serial int64, more ...int) sample.Quality {
	time.Sleep(time.Second)
	body := fmt.Sprintf("m,turbine=1 k%dx=5,quality=0i %d\n", polled, sample.Now())
	for _, quality := range more {
		body += fmt.Sprintf("m,turbine=1 k%dx=5,quality=%di %d\n", alsoPolled, quality, sample.Now())
	}
	g.writeUnder(serial, body)
	points := g.farm.Points(1, polled, 0)
	return points[len(points)-1].Quality
}

func TestQualityZeroIsBadIfTheRestOfItsWriteIsOPCClassics(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		if g.readsZeroAs(1, 192) != sample.Bad {
			g.Error("it is good")
		}
	})
}

func TestNewCredentialsLoseTheirNamesDialectUnlessTheyShowIt(t *testing.T) {
	for other, want := range map[int]sample.Quality{0: 0, 192: sample.Bad} {
		withTelegraf(t, func(g *telegraf) {
			g.readsZeroAs(1, 192)
			if g.readsZeroAs(2) != sample.Bad {
				g.Error("their first 0 is good")
			}
			g.readsZeroAs(2, other)
			time.Sleep(10 * time.Second)
			if got := g.readsZeroAs(2); got != want {
				g.Errorf("after a %d, a 0 reads as %d", other, got)
			}
		})
	}
}

func TestALineThatIsCutShortLeavesItsGatewaysValuesUnsure(t *testing.T) {
	for line, want := range map[string]string{
		"m,turbine=1 k4":         "1 message_unread",
		"m,turbine=1 k1x=5,k4":   "1 message_unread",
		"m,turbine=1 k1x=":       "1",
		"m,turbine=1 k1x=five 1": "1",
	} {
		withTelegraf(t, func(g *telegraf) {
			g.write(fmt.Sprintf("m,turbine=1 k%dx=1 %d", still, g.start))
			time.Sleep(time.Second)
			g.writeUnder(0, line)
			if got := g.farm.Value(still, g.start+sample.Minute); got != want {
				g.Errorf("after %q, the value is %q", line, got)
			}
		})
	}
}

func TestAnOPCClassicGatewaysVeryFirstZeroIsBad(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.readsZeroAs(1)
		g.readsZeroAs(1, 192)
		if g.farm.Points(1, polled, 0)[0].Quality != sample.Bad {
			g.Error("the failed probe's sample is good")
		}
	})
}

func TestQualityZeroIsUnsureUntilItsGatewayShowsItsDialect(t *testing.T) {
	for shows, want := range map[string]string{
		"0i":          "1 quality_unknown, 2 quality_unknown",
		"192i":        "1 not good, 2 not good",
		"2156658688i": "1 quality_unknown, 2",
	} {
		withTelegraf(t, func(g *telegraf) {
			for _, line := range []string{"k%[1]dx=1,k%[2]dx=1,quality=0i", "k%[3]dx=5,quality=" + shows, "k%[1]dx=2,k%[2]dx=2,quality=0i"} {
				time.Sleep(time.Minute)
				g.write(fmt.Sprintf("m,turbine=1 "+line+" %[4]d", polled, still, alsoPolled, sample.Now()))
			}
			for _, kind := range []sample.KindID{polled, still} {
				if got := g.farm.Marked(kind); got != want {
					g.Errorf("around a %s, kind %d has %q", shows, kind, got)
				}
			}
		})
	}
}

func TestZerosOfHoursAgoBecomeBadToo(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.write(fmt.Sprintf("m,turbine=1 k%dx=1,k%dx=1,quality=0i %d", polled, still, sample.Now()))
		then := sample.Span{From: sample.Now() - sample.Second, To: sample.Now() + sample.Minute}
		time.Sleep(2 * time.Hour)
		g.write(fmt.Sprintf("m,turbine=1 k%dx=5,quality=192i %d", alsoPolled, sample.Now()))
		for _, kind := range []sample.KindID{polled, still} {
			entries := g.farm.Gather(g.Context(), log.Query{Turbine: 1, Kinds: sample.KindsOf(kind), Span: then})
			got, isBad := series.Read(entries, series.Shape{Kind: kind, Sensors: 1, Period: sample.Second, OnChange: kind == still}, then, false), false
			for run := range sample.Runs(got.Runs) {
				isBad = isBad || run.QualityAt(0, 0) == sample.Bad
			}
			if !isBad {
				g.Errorf("kind %d has no bad sample", kind)
			}
			// Either would take the samples out of a record whose logs have since dropped them.
			if series.Emptied(entries, kind) != nil || kind == polled && slices.ContainsFunc(got.Holes, func(h series.Hole) bool { return h.Some }) {
				g.Errorf("kind %d counts as emptied", kind)
			}
		}
	})
}

func TestOnlyATurbinesOwnSamplesMakeItsEarlierZerosBad(t *testing.T) {
	for _, other := range []string{fmt.Sprintf("m,turbine=2 k%dx=5,quality=192i", polled), "modem,turbine=1 rssi=-70,quality=80i"} {
		withTelegraf(t, func(g *telegraf) {
			g.readsZeroAs(1)
			g.writeUnder(1, other)
			if got := g.farm.Marked(polled); got != "5 quality_unknown" {
				g.Errorf("after %q, the sample is %q", other, got)
			}
		})
	}
}
