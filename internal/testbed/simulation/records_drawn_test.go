package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/api"
)

// A million seeds from this one on have gateways with records. Those use tokens, write their qualities as numbers, and may get a new
// token, after which they don't report their switch again. Some are behind a bridge, which opens each connection with an old message.
const firstOfRecords = 79_000_000

// gatewayRecord is what a site declares of a gateway. The zero one is none.
type gatewayRecord struct{ quality, retained, order, twin, aliases string }

func (d *drawer) records() {
	for i := range d.gateways {
		h := &d.gateways[i]
		if h.protocol == batch {
			continue
		}
		h.declared.quality = pick(d, api.QualityOPCUA, api.QualityOPCClassic)
		if h.protocol == mqttJSON && d.IntN(2) == 0 {
			h.declared.retained = api.RetainedOld
		}
		if d.IntN(3) > 0 {
			h.renewsAt = max(milli, d.moment())
		}
	}
}

// declareGateways makes the tokens that gateways begin with or get later, and their records. One that declares nothing begins with its certificate.
func (r *run) declareGateways(ctx context.Context) {
	hq, declared := r.groups[0].api, map[string]gatewayRecord{}
	r.tokens = map[string][2]string{}
	for farm := 1; farm <= r.farms; farm++ {
		add := func(name, gateway string) string {
			token, err := hq.AddToken(ctx, api.Token{Name: name, Role: api.Gateway, Farm: farm, Gateway: gateway})
			r.check(err)
			return token.Secret
		}
		for i, h := range r.habits() {
			var shared [2]string
			if name := fmt.Sprintf("scada-%d-%d", farm, i+1); h.declared.quality != "" {
				shared, declared[name] = [2]string{add(name, ""), add(name+"-renewed", name)}, h.declared
				_, err := hq.ChangeGateway(ctx, api.GatewayRecord{Farm: farm, Name: name, Quality: h.declared.quality, Retained: h.declared.retained, Order: h.declared.order, Twin: h.declared.twin, Aliases: h.declared.aliases})
				r.check(err)
			}
			for turbine := 1; turbine <= r.turbines; turbine++ {
				addr, tokens := gatewayAddr(farm, turbine, i+1), shared
				if name := certifiedName(addr); h.declared.quality == "" && h.renewsAt != 0 {
					tokens[1], declared[name] = add(name+"-renewed", name), gatewayRecord{}
				}
				r.tokens[addr] = tokens
			}
		}
	}
	for _, g := range r.groups[1:] {
		for _, m := range g.machines {
			for len(declared) > 0 && !r.hasRecords(ctx, m, declared) {
				time.Sleep(100 * time.Millisecond)
			}
		}
	}
}

func (r *run) hasRecords(ctx context.Context, m *machine, declared map[string]gatewayRecord) bool {
	all, err := m.api.Gateways(ctx)
	r.check(err)
	lacks := func(g api.GatewayRecord) bool { return g.Quality != cmp.Or(declared[g.Name].quality, api.Undeclared) }
	return len(all) == len(declared) && !slices.ContainsFunc(all, lacks)
}

// token is empty for a gateway that shows only its certificate.
func (f *fieldSender) token() string {
	if f.hasNewToken {
		return f.tokens[1]
	}
	return f.tokens[0]
}

// qualityText is as line protocol and JSON both have it.
func (g *gateway) qualityText(quality uint8) string {
	return map[string][3]string{
		"":                    {`"good"`, `"bad"`, `"uncertain"`},
		api.QualityOPCUA:      {"0", "2156658688", "1083179008"},
		api.QualityOPCClassic: {"192", "0", "64"},
	}[g.declared.quality][quality]
}

// introduce adds the gateway's token to a CONNECT, and a bridge's will.
func (f *fieldSender) introduce(hello *packets.Connect) {
	hello.Password = []byte(f.token())
	hello.PasswordFlag = f.token() != ""
	if f.declared.retained != "" {
		hello.WillFlag, hello.WillTopic, hello.WillMessage, hello.WillProperties = true, "$SYS/broker/connection/site/state", []byte("0"), &packets.Properties{}
	}
}

// replay sends what a bridge has retained since long before the story. No record may have those values, since nobody has noted them.
func (w *jsonWire) replay(ctx context.Context) error {
	for _, s := range slices.Concat(w.kinds...) {
		if s.Sensor > 1 {
			continue
		}
		topic := fmt.Sprintf("windsnap/%d/%s", w.turbine, s.kind.SensorName(0))
		old := &packets.Publish{Topic: topic, Retain: true, Payload: []byte("999"), Properties: &packets.Properties{}}
		if _, err := old.WriteTo(w.conn); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func TestGatewaysGoByTheirRecords(t *testing.T) {
	allowed, err := parseKinds("line,mqtt,switches,quality,faults")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(firstOfRecords+seed), func(t *testing.T) { play(t, draw(firstOfRecords+seed, allowed), nil, nil) })
	}
}
