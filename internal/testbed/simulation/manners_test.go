package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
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
		f.isStranger = true
		who := f.identity()
		who.Name += "-stranger"
		creds, err := f.run.authority.Issue(who)
		f.run.check(err)
		f.config = creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: f.farm})
	}
	f.enqueue(w.hangUp())
	f.isRenewed.Store(f.declared.quality == "")
}

// pausesOf returns the times in which only the gateway's other name has shown signs of life, for over 3 s on end. A change of this name is unknown then.
func (g *gateway) pausesOf(isStranger bool, timeOf func(*reading) sample.Time) (pauses sample.Spans) {
	const aliveGap = 3 * second
	var own, others []sample.Time
	for _, s := range slices.Concat(g.kinds...) {
		for _, x := range s.readings {
			switch {
			case !g.renewsAsStranger || s.kind.OnChange || !x.kept():
			case x.byStranger == isStranger:
				own = append(own, timeOf(x))
			default:
				others = append(others, timeOf(x))
			}
		}
	}
	slices.Sort(own)
	last := sample.Time(0)
	for _, next := range append(own, sample.Forever) {
		if pause := (sample.Span{From: last, To: next - 1}); last != 0 && pause.Len() >= aliveGap && slices.ContainsFunc(others, pause.Has) {
			pauses = pauses.Add(pause)
		}
		last = next
	}
	return pauses
}

// disowned returns the times at which a switch's last change is of a name that is not heard, though the gateway goes on.
func (s *sensor) disowned(timeOf func(*reading) sample.Time) (spans sample.Spans) {
	changes := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return !x.kept() })
	slices.SortStableFunc(changes, func(a, b *reading) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	for i, x := range changes {
		held := sample.Span{From: timeOf(x), To: sample.Forever}
		if i+1 < len(changes) {
			held.To = timeOf(changes[i+1]) - 1
		}
		spans = spans.Union(s.gateway.pausesOf(x.byStranger, timeOf).Clip(held))
	}
	return spans
}
