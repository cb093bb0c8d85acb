package field

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A message that only a later one can explain is parked in the logs, so that it may be acknowledged, and any edge can read it then.
// Where it lies follows from its node's name and the catalogue, so nothing else has to last. A section is the node's key (u64) and one record.

// AwaitsBirth is listed among the refusals, for messages that are parked and not refused.
const AwaitsBirth = "awaits_birth"

// Lots is what parking needs of the farm.
type Lots interface {
	// GatherWhole is Gather, and reports whether no edge's return can bring more.
	GatherWhole(ctx context.Context, q log.Query) (entries []log.Entry, isWhole bool)
	// Local reads this edge's log alone.
	Local(q log.Query) []log.Entry
	// Epoch changes when an edge comes or goes.
	Epoch() uint64
	// TellParked has the other edges' Inputs.Parked called, unless the message is lost. It never waits.
	TellParked(node uint64, since sample.Time)
}

// parking is what a write parks.
type parking struct {
	entries []log.Entry
	kept    []func()
}

// Who returns the write's gateway.
func (w *Write) Who() trust.Identity { return w.who }

// Next starts another write of the same gateway.
func (w *Write) Next() *Write {
	next := must.Get(w.in.NewWrite(w.protocol, w.who)) // A farm never loses its catalogue.
	next.leg = w.leg
	return next
}

// NodeKey names one of the gateway's nodes on every edge.
func (w *Write) NodeKey(name string) uint64 { return w.deviceKey(name) }

// Turbine returns the id of the part's. The part may be nil.
func (p *Part) Turbine() int {
	if p == nil {
		return 0
	}
	return p.entry.ID
}

// homeOf returns the turbine that a node's records go with. An import moves few nodes to another.
func (in *Inputs) homeOf(cat *catalog.Catalog, node uint64) (home int) {
	var best uint64
	if farm := cat.Farm(in.Farm); farm != nil {
		for i := range farm.Turbines {
			mixed := (node ^ uint64(farm.Turbines[i].ID)*0x9E3779B97F4A7C15) * 0xBF58476D1CE4E5B9
			if mixed = (mixed ^ mixed>>32) * 0x94D049BB133111EB; mixed >= best {
				home, best = farm.Turbines[i].ID, mixed
			}
		}
	}
	return home
}

// homesOf returns those that it has had under any catalogue whose times are still judged.
func (w *Write) homesOf(node uint64) (homes []int) {
	for _, e := range w.index.eras {
		if home := w.in.homeOf(e.cat, node); !slices.Contains(homes, home) {
			homes = append(homes, home)
		}
	}
	return homes
}

// Park adds a record of one of the kinds in log.ParkedKinds. Its time is the write's arrival.
func (w *Write) Park(node uint64, kind sample.KindID, record []byte) {
	home := w.in.homeOf(w.index.cat, node)
	at := slices.IndexFunc(w.parking.entries, func(e log.Entry) bool { return e.Turbine == home && e.IsParked() })
	if at < 0 {
		at = len(w.parking.entries)
		w.parking.entries = append(w.parking.entries, log.Entry{Turbine: home, Form: log.Field, Arrived: w.Arrived, Span: instant(w.Arrived)})
	}
	e := &w.parking.entries[at]
	if !e.Kinds.Has(kind) {
		e.Kinds = e.Kinds.Or(sample.KindsOf(kind))
	}
	e.Data = log.AppendSection(e.Data, kind, append(binary.LittleEndian.AppendUint64(nil, node), record...))
}

// WhenKept has a function called once all of the write is on two disks.
func (w *Write) WhenKept(kept func()) { w.parking.kept = append(w.parking.kept, kept) }

// eachRecord visits those of a kind, with their entries and nodes, and each entry's once.
func eachRecord(entries []log.Entry, kind sample.KindID, visit func(e *log.Entry, node uint64, record []byte)) {
	seen := map[log.ID]bool{}
	for i := range entries {
		e := &entries[i]
		if seen[e.ID] {
			continue
		}
		seen[e.ID] = true
		for of, section := range e.FieldSections {
			if body := log.SectionBody(section); of == kind {
				visit(e, binary.LittleEndian.Uint64(body), body[8:])
			}
		}
	}
}

// Parked returns a node's records of a kind and a span, in any order. isWhole is false if others may be on edges that are away.
func (w *Write) Parked(ctx context.Context, node uint64, kind sample.KindID, span sample.Span) (found [][]byte, isWhole bool) {
	isWhole = w.EachParked(ctx, node, kind, span, func(_ *log.Entry, record []byte) { found = append(found, record) })
	return found, isWhole
}

// EachParked visits those, with their entries.
func (w *Write) EachParked(ctx context.Context, node uint64, kind sample.KindID, span sample.Span, visit func(*log.Entry, []byte)) (isWhole bool) {
	isWhole = true
	for _, home := range w.homesOf(node) {
		ctx, cancel := context.WithTimeout(ctx, commitPatience)
		entries, ok := w.in.Sink.GatherWhole(ctx, log.Query{Turbine: home, Kinds: sample.KindsOf(kind), Span: span})
		cancel()
		isWhole = isWhole && ok
		eachRecord(entries, kind, func(e *log.Entry, of uint64, record []byte) {
			if of == node {
				visit(e, record)
			}
		})
	}
	return isWhole
}

// ParkedHere returns, for each node, one of the records of a kind that this edge's own log has.
func (in *Inputs) ParkedHere(kind sample.KindID) map[uint64][]byte {
	found, turbines := map[uint64][]byte{}, map[int]bool{}
	for _, e := range in.currentIndex().eras {
		if farm := e.cat.Farm(in.Farm); farm != nil {
			for i := range farm.Turbines {
				turbines[farm.Turbines[i].ID] = true
			}
		}
	}
	for turbine := range turbines {
		entries := in.Sink.Local(log.Query{Turbine: turbine, Kinds: sample.KindsOf(kind), Span: sample.Span{To: sample.Forever}})
		eachRecord(entries, kind, func(_ *log.Entry, node uint64, record []byte) { found[node] = record })
	}
	return found
}

// Waiting is what a node has parked and unread.
type Waiting struct {
	Since    sample.Time       // Of the oldest, or sample.Forever.
	Messages []records.Refusal // For each turbine, once that is worth telling.
	homes    []int
}

// lots is what an edge knows of that.
type lots struct {
	onParked    atomic.Pointer[func(node uint64, since sample.Time)]
	hasSuspects atomic.Bool
	decided     map[suspect]bool // Only DropCopies uses it.

	mu      sync.Mutex
	waiting map[uint64]Waiting
}

// OnParked sets the function that Parked calls. It must be quick.
func (in *Inputs) OnParked(f func(node uint64, since sample.Time)) { in.lots.onParked.Store(&f) }

// Parked takes another edge's word that it has parked something.
func (in *Inputs) Parked(node uint64, since sample.Time) {
	if f := in.lots.onParked.Load(); f != nil {
		(*f)(node, since)
	}
}

// SetWaiting replaces a node's.
func (w *Write) SetWaiting(node uint64, waiting Waiting) {
	for _, r := range waiting.Messages {
		w.in.noteWaited(r.Turbine, sample.Span{From: waiting.Since - 1, To: r.Last})
	}
	l := &w.in.lots
	l.mu.Lock()
	defer l.mu.Unlock()
	if waiting.Since == sample.Forever {
		delete(l.waiting, node)
		return
	}
	if l.waiting == nil {
		l.waiting = map[uint64]Waiting{}
	}
	waiting.homes = w.homesOf(node)
	l.waiting[node] = waiting
}

// AwaitingBirths lists the messages that this edge knows to be parked. The inputs may be nil.
func (in *Inputs) AwaitingBirths() (list []records.Refusal) {
	if in == nil {
		return nil
	}
	in.lots.mu.Lock()
	defer in.lots.mu.Unlock()
	for _, w := range in.lots.waiting {
		list = append(list, w.Messages...)
	}
	return list
}

// ParkedPins returns what the log should keep beyond its hour, so that those can still be read. The inputs may be nil.
func (in *Inputs) ParkedPins() map[sample.Group]sample.Spans {
	pins := map[sample.Group]sample.Spans{}
	if in == nil {
		return pins
	}
	in.lots.mu.Lock()
	defer in.lots.mu.Unlock()
	for _, w := range in.lots.waiting {
		for _, home := range w.homes {
			for kind := range log.ParkedKinds.All() {
				g := sample.Group{Turbine: home, Kind: kind}
				pins[g] = pins[g].Add(sample.Span{From: w.Since - sample.Minute, To: sample.Forever})
			}
		}
	}
	return pins
}
