package hq

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const relayEvery = 2 * sample.Second

// relayState is what a farm was last told of other farms' needs.
type relayState struct {
	at      sample.Time
	cuts    []byte // The ids and revisions that were sent.
	checked sample.Time
}

// addCuts adds to the batch that stores new alerts what they ask of other farms. Their own farm has
// ended the cuts of those that a restore had lost, so it is asked too.
func (s *session) addCuts(b *archive.Batch, added []*index.Row) error {
	recovered := slices.DeleteFunc(slices.Clone(added), func(row *index.Row) bool { return !row.Recovered })
	return errors.Join(s.addCutsOf(b, added, false), s.addCutsOf(b, recovered, true))
}

// addCutsOf adds to a batch what some alerts ask of their own farm, or else of others.
func (s *session) addCutsOf(b *archive.Batch, added []*index.Row, own bool) error {
	type entry struct {
		index.Record[records.Cut]
		cut records.Cut
	}
	var entries []*entry
	for _, row := range added {
		if !row.Open {
			continue
		}
		rule, cat, err := s.hq.ruleOf(&row.Alert)
		if err != nil {
			return err
		}
		if !own && !rule.Plan.SavesOtherFarms() {
			continue
		}
		id := row.Alert.Snapshot
		for _, part := range assemble.NewScope(&row.Alert, rule, cat).Parts {
			if (part.Farm == s.farm) != own || len(part.Turbines) == 0 {
				continue
			}
			key := index.Cuts.Named(id, uint64(part.Farm))
			i := slices.IndexFunc(entries, func(e *entry) bool { return bytes.Equal(e.Key, key) })
			if i < 0 {
				old, err := index.Get[records.Cut](s.hq.archive, key)
				if err != nil {
					return err
				}
				e := &entry{old, records.Cut{ID: id}}
				if old.Value != nil {
					e.cut = *old.Value
				}
				// A cut that was settled and deleted can come back, and must not repeat a Rev.
				e.cut.Rev = max(e.cut.Rev+1, int(sample.Now()/1000))
				i, entries = len(entries), append(entries, e)
			}
			cut := &entries[i].cut
			cut.Catalog = max(cut.Catalog, cat.Version)
			for _, exact := range part.Exactly(cat) {
				cut.Parts = plan.AddPart(cut.Parts, exact)
				if !own {
					cut.Unanswered, cut.Asker = plan.AddPart(cut.Unanswered, exact), s.farm
				}
			}
		}
	}
	for _, e := range entries {
		b.If = append(b.If, e.Unchanged())
		index.Set(b, e.Key, e.cut)
	}
	return nil
}

// supplyRelay sends the farm its cuts.
func (s *session) supplyRelay(v *view, now sample.Time) error {
	state := &s.steward.relay
	rows, err := index.All[records.Cut](s.hq.archive, index.Cuts.Range(uint64(s.farm)))
	if err != nil {
		return err
	}
	if len(rows) > 0 && now-state.checked >= relayEvery && (s.piecesStored.Swap(false) || now-state.checked >= 5*relayEvery) {
		state.checked = now
		if rows, err = s.dropSettled(v.config.Catalog, rows); err != nil {
			return err
		}
	}
	relay := &records.Relay{At: max(now, state.at+1), Refounded: s.steward.record.Refounded, Heard: s.steward.record.Heard, PutBack: s.steward.record.PutBack, Checked: s.steward.checked}
	relay.LostDisks, relay.Outlasted = s.steward.record.LostDisks, s.steward.record.Outlasted
	var listed []byte
	if relay.Refounded { // A farm takes no relay until it has a configuration.
		listed = index.Cuts.Key(uint64(s.steward.record.Config))
	}
	listed = append(listed, index.Cuts.Key(uint64(relay.PutBack.To), uint64(relay.Checked))...)
	for _, record := range rows {
		relay.Cuts, listed = append(relay.Cuts, *record.Value), append(listed, index.Cuts.Named(record.Value.ID, uint64(record.Value.Rev))...)
	}
	if state.at != 0 && bytes.Equal(listed, state.cuts) && (len(rows) == 0 || now-state.at < relayEvery) {
		return nil
	}
	if state.at != 0 && s.conn.Queued(satlink.Tail, 0) > 0 { // Each says all, so more would only keep configurations off a slow link.
		return nil
	}
	state.at, state.cuts = relay.At, listed
	s.send(&records.Down{Relay: relay})
	return nil
}

// storeAnswers takes them in any order: the next relay shows the farm what stands, and it answers again if that is wrong.
func (s *session) storeAnswers(answers []records.CutAnswer) error {
	return updateAll(s.ctx, s.hq, answers, func(b *archive.Batch, some iter.Seq2[int, records.CutAnswer]) error {
		for _, answer := range some {
			old, err := index.Get[records.Cut](s.hq.archive, index.Cuts.Named(answer.ID, uint64(s.farm)))
			if err != nil {
				return err
			}
			if cut := old.Value; cut != nil && cut.Rev == answer.Rev && cut.AwaitsAnswer() {
				cut.Unanswered, cut.Doubted, b.If = answer.Open, answer.Doubted, append(b.If, old.Unchanged())
				index.Set(b, old.Key, cut)
			}
		}
		return nil
	})
}

// dropSettled deletes the cuts of which the farm has sent everything, and returns the others.
// The catalogue serves only for parts that an earlier release stored.
func (s *session) dropSettled(cat *catalog.Catalog, rows []index.Record[records.Cut]) ([]index.Record[records.Cut], error) {
	var b archive.Batch
	var left []index.Record[records.Cut]
	for _, record := range rows {
		switch settled, err := s.settled(cat, record.Value); {
		case err != nil:
			return nil, err
		case settled:
			b.If, b.Delete = append(b.If, record.Unchanged()), append(b.Delete, record.Key)
		default:
			left = append(left, record)
		}
	}
	if err := s.hq.write(s.ctx, &b); !errors.Is(err, archive.ErrConflict) {
		return left, err
	}
	return rows, nil // One of them has just grown.
}

func (s *session) settled(cat *catalog.Catalog, cut *records.Cut) (bool, error) {
	if cut.AwaitsAnswer() {
		return false, nil
	}
	for _, part := range cut.Parts {
		for _, g := range part.Groups(cat) {
			heads, err := s.hq.archive.Heads(s.farm, g, part.Span)
			var have sample.Spans
			for i := range heads {
				have = have.Union(heads[i].Settled())
			}
			if !have.Covers(part.Span) {
				return false, err
			}
		}
	}
	return true, nil
}
