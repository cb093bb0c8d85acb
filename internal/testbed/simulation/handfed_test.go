package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// handFed is a farm of one turbine, whose story writes each message itself. They come through a bridge with no record.
type handFed struct {
	*run
	bridge broker
	id     uint16
}

func playHandFed(t *testing.T, isInherited bool, rules []string, story func(*handFed)) {
	playHandFedAt(t, 1, isInherited, rules, story)
}

func playHandFedAt(t *testing.T, hz float64, isInherited bool, rules []string, story func(*handFed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := small()
		s.turbines, s.hz, s.taps = 1, hz, []tap{}
		r, finish := newRun(t, s)
		defer finish()
		r.build()
		hq := r.groups[0].api
		r.check(hq.WaitReady(r.ctx))
		_, err := hq.SetCatalog(r.ctx, r.whole)
		r.check(err)
		r.check(r.groups[1].api.WaitReady(r.ctx))
		for _, text := range rules {
			_, err := hq.AddRule(r.ctx, api.RuleRequest{Name: text[:min(len(text), 40)], Text: text, Confirm: true})
			r.check(err)
		}
		g := &gateway{run: r, farm: 1, turbine: 1, addr: gatewayAddr(1, 1, 1), edges: r.edgesOf(1)}
		g.declared.retained = api.Undeclared
		who := g.identity()
		if who.Gateway = who.Name; isInherited {
			who.Gateway = ""
		}
		g.creds, err = r.authority.Issue(who)
		r.check(err)
		sender := &fieldSender{gateway: g, habit: g.habit, own: r.net.Host(g.addr, who), config: g.creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: 1})}
		h := &handFed{run: r, bridge: broker{fieldSender: sender}}
		defer h.bridge.close()
		r.sleepUntil(0)
		h.moveTo(0)
		story(h)
	})
}

func (h *handFed) moveTo(edge int) {
	_, err := h.bridge.open(h.ctx, h.bridge.edges[edge])
	h.check(err)
}

func (h *handFed) publish(topic, payload string, retain bool) {
	h.id++
	_, err := h.bridge.ask(h.ctx, &packets.Publish{Topic: topic, Payload: []byte(payload), QoS: 1, PacketID: h.id, Retain: retain, Properties: &packets.Properties{}})
	h.check(err)
}

// liveUntil has the gateway send its wind speed each second.
func (h *handFed) liveUntil(at sample.Time) {
	for ; h.now() < at; time.Sleep(time.Second) {
		h.publish("windsnap/1/wind_speed", "7", false)
	}
}

// wantAlerts takes, for each that stands, its rule, its time in seconds, and why it is unsure.
func (h *handFed) wantAlerts(want ...string) (alerts []api.Alert) {
	h.Helper()
	var got []string
	alerts = slices.DeleteFunc(h.list(h.groups[0]), func(a api.Alert) bool { return !stands(a) })
	slices.SortFunc(alerts, func(a, b api.Alert) int { return int(a.Time - b.Time) })
	for _, a := range alerts {
		text := fmt.Sprintf("%d at %.0f", a.Rule, (sample.Time(a.Time) - h.origin).Seconds())
		for _, skip := range a.Without {
			if skip.Unsure != "" {
				text += " " + skip.Unsure
			}
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		h.Fatalf("the alerts are %q, want %q", got, want)
	}
	return alerts
}

func TestAHeldValueGoesByAnImportThatNamesOrDropsItsMark(t *testing.T) {
	rules := []string{"read tap position | alert if above 500 | snapshot only tap position", "read tap position | alert if above 600 for 20s"}
	playHandFed(t, false, rules, func(h *handFed) {
		// An import comes on the second, wherever the waits for acknowledgements have brought the gateway.
		importMarks := func(at sample.Time, marks ...float64) {
			h.liveUntil(at - second)
			h.sleepUntil(at)
			h.reimport(h.now(), func(cat *catalog.Catalog) { cat.Kinds[len(cat.Kinds)-1].NoValue = marks })
			h.perform()
		}
		h.liveUntil(5 * second)
		h.publish("windsnap/1/tap_position", "777", false)
		importMarks(10*second, 777)
		h.liveUntil(60 * second)
		first := h.wantAlerts("1 at 5")[0]
		rec, err := h.newAudit().fetchAll(first)
		h.check(err)
		var shown []string
		for stream, samples := range rec.samples {
			for _, s := range samples {
				if stream.Kind == len(h.whole.Kinds)-1 {
					shown = append(shown, fmt.Sprintf("%v at %.0f bad %t", s.Value, (sample.Time(s.Time)-h.origin).Seconds(), s.Quality&api.Bad != 0))
				}
			}
		}
		if want := []string{"777 at 5 bad false", "777 at 11 bad true"}; !slices.Equal(shown, want) {
			h.Errorf("its record has %q, want %q", shown, want)
		}

		h.publish("windsnap/1/tap_position", "0", false)
		h.liveUntil(70 * second)
		h.publish("windsnap/1/tap_position", "777", false)
		importMarks(80 * second)
		h.liveUntil(110 * second)
		h.wantAlerts("1 at 5", "1 at 81", "2 at 101")
	})
}
