package simulation

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Faults of machines that go on answering, but slowly. slowDisk is the third way.
const (
	slowProcessor faultKind = "slow processor" // Its connections take turns, each of its value in seconds.
	slowNetwork   faultKind = "slow network"   // They share its value in bits a second.
	overload      faultKind = "overload"       // Every machine of the group has such a processor.
)

// In the million seeds from firstOfSlowness on, machines are slow.
const firstOfSlowness = 58_000_000

func (w *world) slowDown(f *fault) (undo []func()) {
	slowness := memnet.Slowness{Turn: time.Duration(f.longest())}
	if f.kind == slowNetwork {
		slowness = memnet.Slowness{Bits: f.value}
	}
	for i, m := range w.groups[f.farm].machines {
		if f.kind != overload && f.machine != i+1 {
			continue
		}
		addrs := []string{m.addr()}
		for link := range max(len(w.links), 1) {
			addrs = append(addrs, w.linkAddrs(m, link)...)
		}
		w.net.Slow(addrs, slowness)
		undo = append(undo, func() { w.net.Slow(addrs, memnet.Slowness{}) })
		if f.kind == overload {
			undo = append(undo, m.processor.crowd(w.Context(), slowness.Turn))
		}
	}
	return undo
}

// slowStory is any story, in which machines are slow one after another. Two in three have no other fault of a machine.
func (d *drawer) slowStory(allowed []kind) {
	if d.IntN(3) > 0 {
		allowed = slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool { return k == faults || k == starved || k == power })
	}
	d.story(allowed)
	for at := max(milli, d.moment()-d.between(0, 2*second)); at < 90*second; at += d.between(second, minute) {
		f := fault{kind: pick(d, slowProcessor, slowProcessor, slowNetwork, slowDisk, overload), at: at, length: d.length(), farm: d.farm()}
		if f.kind != overload {
			f.machine = pick(d, leader, 1+d.IntN(d.edges))
		}
		if f.kind != overload && d.hq > 1 && d.IntN(2) == 0 {
			f.farm, f.machine = 0, 1+d.IntN(d.hq)
		}
		f.value = map[faultKind]float64{
			slowProcessor: pick(d, 0.005, 0.015, 0.03, 0.06), slowNetwork: pick(d, 5e4, 1.5e5, 5e5), slowDisk: pick(d, 0.3, 0.6, 1.5), overload: pick(d, 0.005, 0.015, 0.03),
		}[f.kind]
		d.add(f)
		at += f.length
	}
}
