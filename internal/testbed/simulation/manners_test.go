package simulation

// A million seeds from this one on are like those of clocks. Their gateways also use every QoS, and may get new credentials.
const firstOfManners = 72_000_000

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
	f.hasNewToken = true
	f.enqueue(w.hangUp())
	f.isRenewed.Store(f.declared.quality == "")
}
