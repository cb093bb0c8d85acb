package opcua

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/sample"
)

// Quiet nodes are asked for together, so one that is slow keeps the others waiting. Those of a Read that is overdue become suspects.
// They are asked for apart from the sound ones, and also probed in ever smaller lots. Any that is answered in time is sound again.

const (
	// A Read is overdue if a notification comes that long after it, and before its answer. A server that takes one request at a time has none.
	// Up to that, the values stay fresh though all are asked for together.
	overdueAfter = 2 * time.Second
	// After two searches within searchesApart have found no slow node, the server is slow as a whole, and there is none for searchRest.
	searchesApart, searchRest = time.Minute, 5 * time.Minute
	// A lot is split into lotsEach. mostProbes may be open at once.
	lotsEach, mostProbes = 8, 24
)

// suspicion is how an item's Reads have gone.
type suspicion struct {
	// lot is how many are to be in its next probe, or zero while it is sound.
	lot int
	// isProbed says that an open probe may yet clear it. provedSlow, unless zero, is when it was last overdue by itself.
	isProbed   bool
	provedSlow time.Time
}

// hunt is a subscription's search for slow nodes.
type hunt struct {
	isOn, hasFound bool
	// The present search began at some time, and the last that found nothing ended at another.
	began, failedAt time.Time
	// No Read is overdue before searchAfter.
	searchAfter time.Time
}

// endHunt is for when there are no suspects.
func (sub *subscription) endHunt(ctx context.Context) {
	if sub.isOn && !sub.hasFound {
		if sub.began.Sub(sub.failedAt) < searchesApart {
			sub.searchAfter = time.Now().Add(searchRest)
		}
		sub.failedAt = time.Now()
	}
	sub.isOn, sub.hasFound = false, false
	sub.leaveSecond(ctx)
}

type readSort int

const (
	ofSound readSort = iota
	ofSuspects
	probe
)

// read is one that has been sent. Its results may be looked at once it is done.
type read struct {
	*aside
	sort  readSort
	began time.Time
	// wasPassed says that a notification has come while it was open.
	wasPassed, isOverdue bool
	asked                []asked
	results              []*dataValue
}

// asked is an item as it was then.
type asked struct {
	sensor             int32
	at, last, steadyAt sample.Time
}

// startReads takes the quiet items, and returns the Reads that it has begun.
func (sub *subscription) startReads(ctx context.Context, quiet []int32) (begun []*aside) {
	var open [probe + 1]int
	for _, r := range sub.reads {
		if r.sort != ofSound || !r.isOverdue {
			open[r.sort]++
		}
	}
	start := func(sort readSort, sensors []int32) {
		open[sort]++
		begun = append(begun, sub.startRead(ctx, sort, sensors))
	}
	var sound, unproved, slow []int32
	for _, i := range quiet {
		switch it := &sub.items[i]; {
		case it.lot == 0:
			sound = append(sound, i)
		case it.isProbed:
		case it.provedSlow.IsZero():
			unproved = append(unproved, i)
		default:
			slow = append(slow, i)
		}
	}
	if open[ofSound] == 0 && sound != nil && !time.Now().Before(sub.steadyAfter) {
		start(ofSound, sound)
	}
	hasRoom := func() bool { return sub.second == nil || open[probe]+open[ofSuspects] == 0 }
	slices.SortStableFunc(unproved, func(a, b int32) int { return sub.items[b].lot - sub.items[a].lot }) // The likelier to be sound go first.
	for len(unproved) > 0 && open[probe] < mostProbes && hasRoom() {
		lot, n := sub.items[unproved[0]].lot, 1
		for n < min(lot, len(unproved)) && sub.items[unproved[n]].lot == lot {
			n++
		}
		start(probe, unproved[:n])
		unproved = unproved[n:]
	}
	isProbesTurn := sub.second == nil || sub.lastSort != probe
	if open[probe] == 0 && slow != nil && hasRoom() && isProbesTurn { // It may have mended before the other suspects.
		slices.SortStableFunc(slow, func(a, b int32) int { return sub.items[a].provedSlow.Compare(sub.items[b].provedSlow) })
		start(probe, slow[:1])
		slow = slow[1:]
	}
	if rest := append(unproved, slow...); open[ofSuspects] == 0 && len(rest) > 0 && hasRoom() {
		start(ofSuspects, rest)
	}
	if sub.isOn && !slices.ContainsFunc(sub.items, func(it item) bool { return it.lot != 0 }) {
		sub.endHunt(ctx)
	}
	return begun
}

func (sub *subscription) startRead(ctx context.Context, sort readSort, sensors []int32) *aside {
	r := &read{sort: sort, began: time.Now()}
	var nodes []*ua.ReadValueID
	for _, i := range sensors {
		it := &sub.items[i]
		if it.asked, it.isProbed = sub.message.Span.To, sort == probe; sub.leastLag != nil {
			it.borrow(*sub.leastLag)
		}
		r.asked, nodes = append(r.asked, asked{i, it.asked, it.last.Time, it.steadyAt}), append(nodes, it.request.ItemToMonitor)
	}
	var second *secondSession
	if sort != ofSound {
		second, sub.lastSort = sub.second, sort
	}
	r.aside = sub.setAside(func(s *session) (err error) {
		if second != nil {
			if s, err = second.open(ctx, s); err != nil {
				return err
			}
		}
		r.results, err = inParts(nodes, func(nodes []*ua.ReadValueID) ([]*dataValue, error) {
			request := &ua.ReadRequest{MaxAge: millis(sample.Second / 2), TimestampsToReturn: ua.TimestampsToReturnBoth, NodesToRead: nodes}
			answer, err := ask[readResponse](ctx, s, request)
			return answer.Results, err
		})
		if second != nil && err != nil {
			second.mend(ctx)
		}
		return err
	})
	sub.reads = append(sub.reads, r)
	return r.aside
}

// takeReads gives samples for those that are done.
func (sub *subscription) takeReads(ctx context.Context) {
	sub.reads = slices.DeleteFunc(sub.reads, func(r *read) bool {
		isDue := !r.isOverdue && time.Since(r.began) >= overdueAfter && time.Now().After(sub.searchAfter)
		if isDue && r.sort == ofSound { // Its answer may have come just before the notification.
			awaitBriefly(ctx, r.aside)
		}
		if !r.isDone() {
			if isDue {
				sub.suspect(r)
			}
			r.wasPassed = r.wasPassed || time.Since(r.began) > 2*asideAfter
			return false
		}
		if errors.Is(r.err, errNoSecond) {
			sub.doWithoutSecond()
		}
		if r.sort == ofSound && !r.wasPassed && !r.isOverdue { // The server may do nothing else meanwhile, so a slow one is asked less often. A longer pause would let the values go stale.
			sub.steadyAfter = r.began.Add(r.took + min(10*r.took, time.Second))
		}
		for at, one := range r.asked {
			it := &sub.items[one.sensor]
			if r.sort == probe && (!r.isOverdue || len(r.asked) == 1) {
				it.isProbed = false
			}
			if r.err != nil {
				continue
			}
			if !r.isOverdue {
				sub.isNews, it.suspicion = sub.isNews || !it.provedSlow.IsZero(), suspicion{}
			}
			sub.takeSteady(one, r.results[at], sample.Time(r.took))
		}
		return true
	})
}

// suspect takes a Read that has become overdue. It is still awaited.
func (sub *subscription) suspect(r *read) {
	if !sub.isOn {
		sub.isOn, sub.began = true, time.Now()
	}
	if r.isOverdue = true; r.sort == ofSuspects {
		return
	}
	lot := (len(r.asked) + lotsEach - 1) / lotsEach
	for _, one := range r.asked {
		it := &sub.items[one.sensor]
		if it.lot = min(cmp.Or(it.lot, lot), lot); len(r.asked) > 1 {
			it.isProbed = false
		} else {
			sub.isNews, it.provedSlow, sub.hasFound = sub.isNews || it.provedSlow.IsZero(), time.Now(), true
		}
	}
}
