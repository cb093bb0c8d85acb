package direct

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Every edge hears of a gap at once, from the statuses. Any of them then puts it in the ledger, so that it outlasts them all.

// Ledger is the farm's.
type Ledger interface {
	Read(func(*state.State))
	Commit(context.Context, state.Command) error
}

// causes has the vaguest first.
var causes = []Cause{ServerPaused, NotConnected, PollMissed, QueueOverflowed, MessageMissed, ServerRestarted, NoReader}

// reason is whose fault it is.
func (c Cause) reason() records.Reason {
	if c == NoReader {
		return records.FarmDown
	}
	return records.SourceSilent
}

// noteNoReader takes a reader's first message. If every edge that was reading the device has gone, the time since is the farm's fault.
// An edge that is out of touch with its farm can't tell, and a failed try to connect is the device's doing.
func (r *reader) noteNoReader(m *held) {
	var lastHeard sample.Time
	r.all.mu.Lock()
	for _, p := range r.all.peers {
		if s := p.statuses[r.ID]; s.Live || s.Stalled {
			lastHeard = max(lastHeard, p.asked)
		}
	}
	isSuccessor := len(r.all.outdated[r.ID]) > 0
	r.all.mu.Unlock()
	if lastHeard == 0 || m.read-lastHeard <= freshFor || isSuccessor || !r.all.Inputs.Sink.Healthy() {
		return
	}
	r.line.mu.Lock()
	defer r.line.mu.Unlock()
	if len(r.line.gaps) == 0 {
		r.line.gaps.add(sample.Span{From: lastHeard, To: m.read}, NoReader)
	}
}

func (id ID) outage(cause string) state.Outage {
	return state.Outage{Turbine: id.Turbine, Protocol: id.Protocol, Cause: cause}
}

// deviceOf reports false for a kind that no edge reads itself.
func (all *Readers) deviceOf(g sample.Group) (_ ID, isRead bool) {
	kinds := all.Table().Catalog.Kinds
	switch {
	case int(g.Kind) >= len(kinds):
	case len(kinds[g.Kind].Nodes) > 0:
		return ID{Turbine: g.Turbine, Protocol: catalog.OPCUA}, true
	case len(kinds[g.Kind].Registers) > 0:
		return ID{Turbine: g.Turbine, Protocol: catalog.Modbus}, true
	}
	return ID{}, false
}

// Gaps returns those that the connections have had in a group's samples, each with its Cause as its Detail. The vaguest come first.
func (all *Readers) Gaps(g sample.Group) (list []records.Gap) {
	id, isRead := all.deviceOf(g)
	if !isRead {
		return nil
	}
	listed := all.listedOutages()
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, cause := range causes {
		spans := slices.Clone(listed[id.outage(string(cause))])
		for _, gap := range all.gaps[id] {
			if gap.Detail == string(cause) {
				spans = spans.Add(gap.Span)
			}
		}
		for _, span := range spans {
			list = append(list, records.Gap{Span: span, Reason: cause.reason(), Detail: string(cause)})
		}
	}
	return list
}

func (all *Readers) listedOutages() (listed state.Outages) {
	all.Ledger.Read(func(s *state.State) { listed = s.Outages })
	return listed
}

func (all *Readers) learnGaps(statuses map[ID]Status) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for id, s := range statuses {
		for _, g := range s.Gaps {
			list := all.gaps[id]
			list.learn(g)
			all.gaps[id] = list
		}
	}
}

// keepGaps runs until ctx ends.
func (all *Readers) keepGaps(ctx context.Context) {
	for chans.Sleep(ctx, time.Second) {
		if news := all.unlistedGaps(sample.Now()); len(news) > 0 {
			_ = all.Ledger.Commit(ctx, state.Command{Outages: news}) // What fails is still unlisted next time.
		}
	}
}

// unlistedGaps has one that goes on only now and then, since a turbine may be off for weeks.
func (all *Readers) unlistedGaps(now sample.Time) state.Outages {
	const every = 10 * sample.Second
	listed, news := all.listedOutages(), state.Outages{}
	all.mu.Lock()
	defer all.mu.Unlock()
	for id, list := range all.gaps {
		for _, g := range list {
			key, due := id.outage(g.Detail), g.Span
			if now-due.To < sample.Second {
				due.To = max(due.From+1, due.To-every)
			}
			had := listed[key]
			isForgotten := now-g.Span.To > state.LateLimit || len(had) == state.MostOutages && g.Span.To < had[0].From
			if !isForgotten && !g.Span.Empty() && !had.Covers(due) {
				news[key] = news[key].Add(g.Span)
			}
		}
	}
	return news
}
