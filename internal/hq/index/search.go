package index

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// Each round passes over this many entries of each list, more as the search goes on.
	firstRound, longestRound = 128, 4096
	// rowCost is about how many entries can be passed over in the time that one row takes to read.
	rowCost = 64
	// The lists race in one of so many rounds.
	raceEvery = 16
)

// Search returns what q.Select would, given every alert.
//
// Each of the query's conditions names a list that holds all the answers. Now and then
// they race, and the one that gets furthest back in time supplies the candidates. So a search
// costs a small multiple of the sparsest list's length, and needs no statistics to find it.
func Search(ctx context.Context, from Reader, q listing.Query) ([]listing.Alert, error) {
	s := search{from: from, query: &q, lists: listsFor(&q), cursor: listing.Position{Time: math.MaxInt64}}
	if q.Standing == records.Unjudged {
		if isListed, err := hasListedUnjudged(from); err != nil {
			return nil, err
		} else if isListed {
			s.lists = append(s.lists, unjudged)
		}
	}
	if q.Until != 0 {
		s.cursor.Time = min(max(q.Until, 0), sample.Forever) + 1
	}
	if q.Before.Time > 0 && q.Before.Compare(s.cursor) < 0 {
		s.cursor = q.Before
	}
	var out []listing.Alert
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
			if a := row.Value.View(); q.Match(&a) {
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
	lists  []Term
	cursor listing.Position // All that is left to search sorts below it.
	rounds int
	winner Term // Of the last race.
}

// stretch is a list's entries that pass the query's facts, from the cursor back to reached.
type stretch struct {
	list    Term
	entries []listing.Position
	reached listing.Position
}

// scan passes over up to size entries, from the cursor back to oldest.
func (s *search) scan(list Term, oldest listing.Position, size int) (stretch, error) {
	out := stretch{list: list, reached: oldest}
	err := s.from.ScanBack(archive.Range{From: list.key(oldest), To: list.key(s.cursor)}, func(key, value []byte) bool {
		if decodeFacts(value).match(s.query) {
			out.entries = append(out.entries, positionOf(key))
		}
		if size--; size == 0 {
			out.reached = positionOf(key)
		}
		return size > 0
	})
	return out, err
}

// round moves the cursor back, and returns the alerts on the way whose rows are worth reading.
func (s *search) round(oldest listing.Position, size int) ([]listing.Position, error) {
	best := stretch{reached: s.cursor}
	for i := 0; i < len(s.lists) && best.reached != oldest; i++ {
		if s.rounds%raceEvery != 0 && s.lists[i] != s.winner {
			continue
		}
		next, err := s.scan(s.lists[i], oldest, size)
		if err != nil {
			return nil, err
		}
		if next.reached.Compare(best.reached) < 0 {
			best = next
		}
	}
	s.rounds, s.winner = s.rounds+1, best.list
	candidates := best.entries
	for _, list := range s.lists {
		if list == best.list || list.inFacts() || len(candidates) == 0 {
			continue
		}
		other, err := s.scan(list, candidates[len(candidates)-1], rowCost*len(candidates))
		if err != nil {
			return nil, err
		}
		candidates = slices.DeleteFunc(candidates, func(at listing.Position) bool {
			_, listed := slices.BinarySearchFunc(other.entries, at, func(a, b listing.Position) int { return b.Compare(a) })
			return !listed && at.Compare(other.reached) >= 0
		})
	}
	s.cursor = best.reached
	return candidates, nil
}

func (f facts) match(q *listing.Query) bool {
	return (q.Farm == 0 || q.Farm == f[0]) && (q.Turbine == 0 || q.Turbine == f[1]) &&
		(q.Rule == 0 || q.Rule == f[2]) && f[3] >= int(q.Severity)
}

func listsFor(q *listing.Query) []Term {
	var out []Term
	add := func(wanted bool, t Term) {
		if wanted {
			out = append(out, t)
		}
	}
	is := func(have *bool, want bool) bool { return have != nil && *have == want }
	add(q.Snapshot != "" || q.State == api.Pending, ofSnapshot(q.Snapshot))
	add(q.ByHand, ByHand)
	add(q.State == api.Collecting, Open)
	add(q.State == api.Partial, partial)
	add(is(q.Active, true), Active)
	add(is(q.Shelved, true), shelved)
	add(q.Standing == records.Provisional, provisional)
	add(q.Standing == records.Withdrawn, withdrawn)
	add(q.Turbine != 0, ofTurbine(q.Turbine))
	add(q.Farm != 0 && q.Rule != 0, ofFarmRule(q.Farm, q.Rule))
	add(q.Farm == 0 && q.Rule != 0, ofRule(q.Rule))
	add(q.Farm != 0 && q.Rule == 0, OfFarm(q.Farm))
	add(q.Severity == plan.Alert, severe)
	add(q.Severity == plan.Critical, critical)
	add(is(q.Acked, true), acked)
	add(is(q.Acked, false), unacked)
	add(len(out) == 0, Every)
	return out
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
