package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// A million seeds from this one on are like those of clocks. Their gateways also use every QoS, and may get new credentials.
const firstOfManners = 72_000_000

// A million from this one on have the same stories, but the new credentials are a certificate that names no gateway.
const firstOfStrangers = 70_000_000

func playStrangers(t *testing.T, seed uint64, allowed []kind) {
	s := draw(seed-firstOfStrangers+firstOfManners, allowed)
	for i := range s.gateways {
		s.gateways[i].renewsAsStranger = true
	}
	play(t, s, nil, nil)
}

func (d *drawer) manners() {
	for i := range d.gateways {
		h := &d.gateways[i]
		if h.protocol == mqttJSON {
			qos := d.IntN(3)
			h.atMostOnce, h.exactlyOnce = qos == 0, qos == 2
		}
		if h.protocol != batch && d.IntN(2) == 0 {
			h.renewsAt = max(milli, d.moment())
		}
	}
}

// renew connects again with a token of another name, which is for the same gateway. One that declares nothing then reports its switch again.
func (f *fieldSender) renew(w wire) {
	if f.hasNewToken = !f.renewsAsStranger; f.renewsAsStranger {
		who := f.identity()
		who.Name += "-stranger"
		creds, err := f.run.authority.Issue(who)
		f.run.check(err)
		f.config = creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: f.farm})
	}
	f.enqueue(w.hangUp())
	f.isRenewed.Store(f.declared.quality == "")
}
