package index

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// Each round passes over this many entries of each list, more as the search goes on.
	firstRound, longestRound = 128, 4096
	// About so many entries can be passed over in the time that it takes to read one row, or to open one list.
	rowCost, listCost = 64, 24
	// The lists race in one of so many rounds.
	raceEvery = 16
	// A condition's lists share its round. Few of them use their whole share, so each may have more.
	sharesOverlap, leastShare = 4, 16
)

// Search is Known.Search for a query that has no Subject or Verdict.
func Search(ctx context.Context, from Reader, q listing.Query) ([]listing.Alert, error) {
	return new(Known).Search(ctx, from, q)
}

// Search returns what q.Select would, given every alert that q.Subject has.
//
// Each of the query's conditions names lists that hold all the answers. Now and then
// they race, and the one that gets furthest back in time supplies the candidates. So a search
// costs a small multiple of the sparsest condition's length, and needs no statistics to find it.
func (k *Known) Search(ctx context.Context, from Reader, q listing.Query) (out []listing.Alert, err error) {
	s := search{from: from, query: &q, cursor: listing.Position{Time: math.MaxInt64}}
	met, unmet, err := k.conditionsFor(from, &q)
	if err != nil {
		return nil, err
	}
	s.met, s.sieves = met, sievesOf(met, unmet)
	if q.Until != 0 {
		s.cursor.Time = min(max(q.Until, 0), sample.Forever) + 1
	}
	if q.Before.Time > 0 && q.Before.Compare(s.cursor) < 0 {
		s.cursor = q.Before
	}
	oldest := listing.Position{Time: max(q.Since, 0)}
	for size := firstRound; s.cursor.Compare(oldest) > 0; size = min(2*size, longestRound) {
		candidates, err := s.round(oldest, size)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, at := range candidates {
			row, err := GetRow(from, at.ID)
			if err != nil {
				return nil, err
			}
			if row.Value == nil { // Retention has just deleted it.
				continue
			}
			if a := k.Reviewed(row.Value.View()); q.Match(&a) && q.Has(&a, k.RuleOf) {
				if out = append(out, a); len(out) == q.Limit {
					return out, nil
				}
			}
		}
	}
	return out, nil
}

type search struct {
	from   Reader
	query  *listing.Query
	met    []condition
	sieves []sieve
	cursor listing.Position // All that is left to search sorts below it.
	rounds int
	winner int // Of the last race, in met.
}

// sieve is a condition that can rule out candidates, with what that has cost and gained in this search.
type sieve struct {
	*condition
	isMet         bool
	cost, dropped int
}

func sievesOf(met, unmet []condition) (sieves []sieve) {
	for i := range slices.Backward(met) { // The later ones have the shorter lists, as a rule.
		if c := &met[i]; c.sources != nil || !c.terms[0].inFacts() {
			sieves = append(sieves, sieve{condition: c, isMet: true})
		}
	}
	for i := range unmet {
		sieves = append(sieves, sieve{condition: &unmet[i]})
	}
	return sieves
}

// price is what it has taken to drop one candidate, in entries.
func (v *sieve) price() float64 { return float64(v.cost) / float64(v.dropped+1) }

type entry struct {
	listing.Position
	facts facts
}

// stretch is some lists' entries that pass the query's facts, from the cursor back to reached.
type stretch struct {
	entries []entry
	reached listing.Position
	cost    int // In entries.
}

func (s *stretch) has(at listing.Position) bool {
	_, found := slices.BinarySearchFunc(s.entries, at, func(e entry, at listing.Position) int { return at.Compare(e.Position) })
	return found
}

// scan passes over about size entries of a condition's lists, from the cursor back to oldest.
func (s *search) scan(c *condition, lists []Term, oldest listing.Position, size int) (stretch, error) {
	out := stretch{reached: oldest, cost: listCost * len(lists)}
	for _, list := range lists {
		left := min(size, max(leastShare, sharesOverlap*size/len(lists)))
		err := s.from.ScanBack(archive.Range{From: list.key(out.reached), To: list.key(s.cursor)}, func(key, value []byte) bool {
			if f, notes := decodeFacts(value); s.passes(f) && c.holds(list, f, notes) {
				out.entries = append(out.entries, entry{positionOf(key), f})
			}
			out.cost++
			if left--; left == 0 {
				out.reached = positionOf(key)
			}
			return left > 0
		})
		if err != nil {
			return out, err
		}
	}
	if len(lists) > 1 {
		out.entries = slices.DeleteFunc(out.entries, func(e entry) bool { return e.Compare(out.reached) < 0 })
		slices.SortFunc(out.entries, func(a, b entry) int { return b.Compare(a.Position) })
		out.entries = slices.CompactFunc(out.entries, func(a, b entry) bool { return a.Position == b.Position })
	}
	return out, nil
}

// round moves the cursor back, and returns the alerts on the way whose rows are worth reading.
func (s *search) round(oldest listing.Position, size int) (candidates []entry, err error) {
	best, isRace := stretch{reached: s.cursor}, s.rounds%raceEvery == 0
	for i := 0; i < len(s.met) && best.reached != oldest; i++ {
		if !isRace && i != s.winner {
			continue
		}
		next, err := s.scan(&s.met[i], s.met[i].lists(s.query), oldest, size)
		if err != nil {
			return nil, err
		}
		if next.reached.Compare(best.reached) < 0 {
			best, s.winner = next, i
		}
	}
	candidates = best.entries
	slices.SortStableFunc(s.sieves, func(a, b sieve) int { return cmp.Compare(a.price(), b.price()) })
	for i := 0; i < len(s.sieves) && err == nil; i++ {
		if v := &s.sieves[i]; v.condition != &s.met[s.winner] {
			candidates, err = s.sift(candidates, v, isRace)
		}
	}
	s.rounds, s.cursor = s.rounds+1, best.reached
	return candidates, err
}

// sift drops the candidates that a sieve's lists rule out, as far as that is cheaper than to read their rows.
// One that has not been is left out until it is tried anew.
func (s *search) sift(candidates []entry, v *sieve, anew bool) ([]entry, error) {
	doubtful, oldest := 0, s.cursor
	for _, e := range candidates {
		if !v.hasSource(e.facts) {
			doubtful, oldest = doubtful+1, e.Position
		}
	}
	if doubtful == 0 || rowCost*doubtful < listCost*len(v.terms) || !anew && v.price() > rowCost {
		return candidates, nil
	}
	listed, err := s.scan(v.condition, v.terms, oldest, rowCost*doubtful)
	kept := slices.DeleteFunc(candidates, func(e entry) bool {
		if v.hasSource(e.facts) || listed.has(e.Position) {
			return !v.isMet
		}
		return v.isMet && e.Compare(listed.reached) >= 0
	})
	v.cost, v.dropped = v.cost/2+listed.cost, v.dropped/2+len(candidates)-len(kept)
	return kept, err
}

func (s *search) passes(f facts) bool {
	q := s.query
	return (q.Farm == 0 || q.Farm == f[farmFact]) && (q.Turbine == 0 || q.Turbine == f[turbineFact]) &&
		(listedRule(q) == 0 || q.Rule == f[ruleFact]) && f[severityFact] >= int(q.Severity)
}

// Each visits the rows of a list up to a time, oldest first, a page at a time. No
// view of the archive is held while visit runs, so it may write.
func Each(from Reader, list Term, until sample.Time, visit func([]Record[Row]) error) error {
	return EachBetween(from, list, 0, until, visit)
}

// EachBetween is Each from a time on.
func EachBetween(from Reader, list Term, since, until sample.Time, visit func([]Record[Row]) error) error {
	const pageSize = 512
	keys := archive.Range{From: list.key(listing.Position{Time: since}), To: list.key(listing.Position{Time: until + 1})}
	for {
		var page []records.AlertID
		var last listing.Position
		err := from.Scan(keys, func(key, _ []byte) bool {
			last = positionOf(key)
			page = append(page, last.ID)
			return len(page) < pageSize
		})
		if err != nil || len(page) == 0 {
			return err
		}
		rows, err := GetRows(from, page)
		if err != nil {
			return err
		}
		if err := visit(rows); err != nil || len(page) < pageSize {
			return err
		}
		keys.From = append(list.key(last), 0)
	}
}
