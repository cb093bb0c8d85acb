package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// While edges are away, a resend whose first copy is on those looks like one whose first copy never came. It is kept, and
// so is a record of that doubt. Any edge looks again once all the logs can be read, and drops it if it was a copy.

// suspectsKey stands in for a node.
var suspectsKey = ingest.NoteKey("resends")

// suspect is a record of log.ParkedResends. It is stored.
type suspect struct {
	_            struct{} `cbor:",toarray"`
	Group        sample.Group
	Client, Name uint32
	// Given is the time that its samples got. Its first copy's is later than After, and was logged before Arrived.
	Given, After, Arrived sample.Time
	// OnWaking says that it was read after a stall, in which its client may have sent it again elsewhere, and released it.
	OnWaking bool
}

// suspect takes a message of which no other copy has been found.
func (w *Write) suspect(m *Message, g sample.Group, given sample.Time) {
	s := suspect{Group: g, Client: m.From.client, Name: m.Name, Given: given, Arrived: w.Arrived, OnWaking: !m.Resent}
	at := look{group: g}
	switch {
	case m.Resent:
		s.After = w.releasedAt(m.From, m.ID)
	case w.Came < w.Arrived && w.Arrived-m.From.pause.To < longPause:
		at.from = m.From.pause.From + sample.Millisecond
		s.After = at.from
	default:
		return
	}
	if w.names(m.From, at).isWhole {
		return
	}
	w.Park(suspectsKey, log.ParkedResends, records.Marshal(s))
	w.WhenKept(func() { w.in.lots.hasSuspects.Store(true) })
}

// HasSuspects reports whether this edge knows of resends that DropCopies has yet to decide.
func (in *Inputs) HasSuspects() bool { return in.lots.hasSuspects.Load() }

// DropCopies decides those that any edge has taken. Call it when edges have come or gone, from one goroutine.
func (in *Inputs) DropCopies(ctx context.Context) {
	w, err := in.NewWrite("", trust.Identity{})
	if err != nil {
		return
	}
	in.lots.hasSuspects.Store(false)
	found, isWhole := w.Parked(ctx, suspectsKey, log.ParkedResends, sample.Span{To: sample.Forever})
	byGroup, decided := map[sample.Group][]suspect{}, map[suspect]bool{}
	for _, record := range found {
		var s suspect
		if must.Do(records.Unmarshal(record, &s)); in.lots.decided[s] {
			decided[s] = true
		} else {
			byGroup[s.Group] = append(byGroup[s.Group], s)
		}
	}
	for g, list := range byGroup {
		if !isWhole || !w.Next().dropCopies(ctx, g, list) {
			in.lots.hasSuspects.Store(true)
			continue
		}
		for _, s := range list {
			decided[s] = true
		}
	}
	if isWhole {
		in.lots.decided = decided
	}
}

// dropCopies reports false if it has to be tried again.
func (w *Write) dropCopies(ctx context.Context, g sample.Group, list []suspect) bool {
	gather := func(kinds sample.Kinds, span sample.Span) ([]log.Entry, bool) {
		ctx, cancel := context.WithTimeout(ctx, commitPatience)
		defer cancel()
		return w.in.Sink.GatherWhole(ctx, log.Query{Turbine: g.Turbine, Kinds: kinds, Span: span})
	}
	var given, copies sample.Span
	for _, s := range list {
		given = given.Hull(instant(s.Given)).Hull(instant(s.Arrived))
	}
	entries, isWhole := gather(sample.KindsOf(g.Kind), sample.Span{From: given.From - resentWithin, To: given.To})
	firsts, looks := map[sample.Time]sample.Time{}, map[suspect]series.Names{}
	for _, s := range list {
		look := suspect{Client: s.Client, Arrived: s.Arrived}
		if _, have := looks[look]; !have {
			looks[look] = series.NamesIn(slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Arrived >= s.Arrived }), g.Kind, s.Client)
		}
		first := looks[look].Times[s.Name]
		if first > max(s.After, s.Given-resentWithin) && first != s.Given && (s.OnWaking || first > looks[look].Released && first < s.Given) {
			firsts[s.Given], copies = first, copies.Hull(instant(s.Given))
		}
	}
	if len(firsts) == 0 || !isWhole {
		return isWhole
	}
	var kinds sample.Kinds
	for _, e := range w.index.eras {
		if t := e.cat.Farm(w.in.Farm).Turbine(g.Turbine); t != nil {
			kinds = kinds.Or(sample.KindsOf(e.cat.Models[t.Model].Kinds...))
		}
	}
	if entries, isWhole = gather(kinds, copies); !isWhole {
		return false
	}
	for kind := range kinds.All() {
		shape := series.Shape{Kind: kind, OnChange: w.index.cat.Kinds[kind].OnChange}
		for _, e := range series.DropCopies(entries, g.Turbine, shape, firsts, w.Arrived) {
			// One at a time, so that no void is kept without the value that it needs.
			one := w.Next()
			if one.parking.entries = []log.Entry{e}; one.Start(ctx)() != nil {
				return false
			}
		}
	}
	return true
}
