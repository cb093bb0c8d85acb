package simulation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// mayBeHeld returns when a rule may say that it has put off the silence of a key, or with the zero key of any: while a farm in trouble
// held back a gateway of that key's sensors. In an overload, any gateway's wait will do.
func (a *audit) mayBeHeld(farm, id int, key api.Key) (spans sample.Spans) {
	rule := a.ruleOn(farm, a.textOf(id))
	if !rule.Silent() {
		return nil
	}
	isOwn, read := map[*gateway]bool{}, rule.Keys(0, api.Key{})
	if key != (api.Key{}) {
		read = rule.Members(0, key)
	}
	for _, k := range read {
		if s := a.sent.sensors[api.Stream{Farm: farm, Key: k}]; s != nil {
			isOwn[s.gateway] = true
		}
	}
	overloaded := a.lasting(farm, overload)
	for _, g := range a.sent.gateways {
		if g.farm != farm || !isOwn[g] && len(overloaded) == 0 {
			continue
		}
		_, held := a.heldBack(g)
		for _, span := range held {
			if isOwn[g] || overloaded.Meets(span) {
				spans = spans.Add(span)
			}
		}
	}
	return spans
}

// heldBack returns a gateway's waits for a farm in trouble, and those with as long again, up to the 10 s that it gets to try again.
func (a *audit) heldBack(g *gateway) (waits, held sample.Spans) {
	if a.waits[g] == nil {
		if a.waits == nil {
			a.waits = map[*gateway]sample.Spans{}
		}
		a.waits[g] = append(sample.Spans{}, a.heldWaits(g)...)
	}
	for _, wait := range a.waits[g] {
		held.Put(sample.Span{From: wait.From, To: wait.To + min(wait.Len(), 10*second)})
	}
	calm := a.troubled(g.farm).Union(a.severalAway(g.farm)).Holes(sample.Span{To: sample.Forever})
	return a.waits[g].Minus(calm), held.Minus(calm)
}

// heldWaits returns when a gateway waited for a second or more: for one answer, or for one after another while it fell further behind.
func (a *audit) heldWaits(g *gateway) (waits sample.Spans) {
	type message struct{ answered, taken sample.Time }
	messages := map[sample.Time]message{}
	for _, sensors := range g.kinds {
		for _, s := range sensors {
			for _, x := range s.readings {
				if m := messages[x.sent]; x.sent != 0 {
					messages[x.sent] = message{max(m.answered, cmp.Or(x.acked, x.abandoned, a.horizon)), max(m.taken, x.taken)}
				}
			}
		}
	}
	var began, lagThen, lastWait, answered sample.Time
	for _, sent := range slices.Sorted(maps.Keys(messages)) {
		m := messages[sent]
		if lag := sent - m.taken; sent-answered > lastWait || lag <= lagThen || lag < second-beat {
			began, lagThen = sent, lag
		}
		if lastWait, answered = m.answered-sent, m.answered; answered-began >= second-beat {
			waits.Put(sample.Span{From: began - 1, To: answered + beat})
		}
	}
	return waits
}
