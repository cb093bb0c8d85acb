package influx

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// writeUnder uses credentials with some serial, at the next edge. It returns the first refusal.
func (g *telegraf) writeUnder(serial int64, body string) (refusal string) {
	who := ingesttest.Gateway
	who.Serial = serial
	g.edges[0], g.edges[1] = g.edges[1], g.edges[0]
	w := must.Get(g.edges[0].NewWrite(protocol, who))
	newLines([]byte(body), 1, new(point)).decode(w)
	must.Do(w.Start(g.Context())())
	if problems, _ := w.Problems(); len(problems) > 0 {
		return problems[0].Message
	}
	return ""
}

// expectZero sends a sample and a change with the quality 0. It takes how they are to be served, and whether the setting is to be refused and asked for.
func (g *telegraf) expectZero(serial int64, want string, isRefused, isAsked bool) {
	g.Helper()
	time.Sleep(time.Second)
	refusal := g.writeUnder(serial, fmt.Sprintf("m,turbine=1 k%dx=5,k%dx=5,quality=0i %d", polled, still, sample.Now()))
	for _, kind := range []sample.KindID{polled, still} {
		if all := strings.Split(g.farm.Marked(kind), ", "); all[len(all)-1] != want {
			g.Errorf("kind %d has %q, want %q last", kind, all, want)
		}
	}
	const setting = "windsnap gateways set gateway --farm 1\" with --quality"
	if health := fmt.Sprint(g.edges[0].Questions()); strings.Contains(refusal, setting) != isRefused || strings.Contains(health, setting) != isAsked {
		g.Errorf("the answer is %q, and health says %s", refusal, health)
	}
}

func (g *telegraf) sendsQuality(serial int64, quality int) {
	g.writeUnder(serial, fmt.Sprintf("m,turbine=1 k%dx=5,quality=%di %d", alsoPolled, quality, sample.Now()))
}

// A sound OPC UA gateway and a Classic one whose probes have all failed send the same.
func TestQualityZeroIsAsItsGatewaysRecordSays(t *testing.T) {
	for quality, want := range map[string]string{api.QualityOPCUA: "5", api.QualityOPCClassic: "5 not good"} {
		withTelegraf(t, func(g *telegraf) {
			g.expectZero(1, "5 not good", true, true)
			g.expectZero(1, "5 not good", true, true)
			g.farm.Record.Store(&field.Gateway{Quality: quality})
			g.expectZero(1, want, false, false)
			g.sendsQuality(1, 192)
			g.sendsQuality(1, 2156658688)
			g.expectZero(2, want, false, false)
		})
	}
}

func TestUndeclaredCredentialsThatHaveSpokenOPCClassicHaveABadZero(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.sendsQuality(1, 192)
		g.expectZero(1, "5 not good", false, false)
		g.expectZero(2, "5 not good", true, true)
		g.farm.Record.Store(&field.Gateway{Quality: api.QualityOPCUA})
		g.expectZero(1, "5", false, false)
	})
}

func TestInheritedCredentialsGoOnAsTheLedgerHasLearnt(t *testing.T) {
	for _, c := range []struct {
		key     string
		note    map[string]any
		want    string
		isAsked bool
	}{
		{"zeros influx 7 -1 gateway", map[string]any{"IsUA": true, "Since": 0, "From": 0}, "5", true},
		{"zeros influx 7 -1 gateway", map[string]any{"IsUA": false, "Since": 1, "From": 1}, "5 quality_unknown", true},
		{"dialect influx gateway", map[string]any{"Serial": 7, "Since": 0}, "5 not good", false},
		{"dialect influx gateway", map[string]any{"Serial": 7, "Since": 1}, "5 quality_unknown", true},
	} {
		withTelegraf(t, func(g *telegraf) {
			g.farm.Note(state.Note{Key: ingest.NoteKey(c.key), Value: records.Marshal(c.note)})
			g.farm.Record.Store(&field.Gateway{IsInherited: true})
			g.expectZero(7, c.want, false, c.isAsked)
			g.farm.Record.Store(&field.Gateway{IsInherited: true, Quality: api.QualityOPCUA})
			g.expectZero(7, "5", false, false)
		})
	}
}

func TestAStoredRefutationStillMakesItsZerosBad(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		const gateway = 9
		span := sample.Span{From: g.start - 1, To: g.start}
		for flags, r := range map[log.Flags]series.Reading{
			0:        {Time: g.start, Value: 5, Gateway: gateway, Guess: series.ZeroIsGood},
			log.Void: {Offset: g.start - sample.Second, Gateway: gateway, Mode: series.Refuted},
		} {
			data := log.AppendSection(nil, polled, series.AppendReadings(nil, []series.Reading{r}))
			must.Do(g.farm.Add(g.Context(), "", log.Entry{Turbine: 1, Form: log.Field, Flags: flags, Arrived: g.start, Span: span, Kinds: sample.KindsOf(polled), Data: data}, func() {}))
		}
		if got := g.farm.Marked(polled); got != "5 not good" {
			g.Error(got)
		}
	})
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

func TestHealthStopsAskingOfAGatewayWhoseLastTokenIsRevoked(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.expectZero(1, "5 not good", true, true)
		time.Sleep(time.Hour)
		if g.edges[0].Questions() == nil {
			g.Error("it has stopped too soon")
		}
		g.farm.Record.Store(&field.Gateway{IsUnlisted: true})
		if asked := g.edges[0].Questions(); asked != nil {
			g.Error(asked)
		}
	})
}

func TestQualityZeroIsAsDeclaredHoweverItIsSpelled(t *testing.T) {
	for quality, zero := range map[string]sample.Quality{api.QualityOPCUA: 0, api.QualityOPCClassic: sample.Bad} {
		withTelegraf(t, func(g *telegraf) {
			g.farm.Record.Store(&field.Gateway{Quality: quality})
			for i, c := range []struct {
				code  string
				means sample.Quality
			}{{"0i", zero}, {`"0"`, zero}, {"3145728i", 0}, {"2156658688i", sample.Bad}, {"0", zero}, {"192i", 0}, {`"0x0"`, 0}, {"0i", zero}} {
				g.write(fmt.Sprintf("m,turbine=1 k%dx=5,quality=%s %d", polled, c.code, g.start+sample.Time(i)*sample.Millisecond))
				if got := g.farm.Points(1, polled, 0)[i].Quality; got != c.means {
					g.Errorf("for %s, quality %d, %s, reads as %d", quality, i, c.code, got)
				}
			}
		})
	}
}
