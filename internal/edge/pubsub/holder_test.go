package pubsub

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge holds a shard, gives it up, and gets it back when those that took over are lost.
func TestAFormerHolderKnowsThatItsNotesAreOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := history.Shard{Turbine: 1}
		n := startAlone(t, shard)
		time.Sleep(time.Second)
		send := func(batches ...ingest.Batch) ingest.Position {
			session, position, err := n.Open(t.Context(), ingest.Source{Turbine: 1}, func(int) {})
			if err != nil {
				t.Fatal(err)
			}
			defer session.Close()
			for _, b := range batches {
				if b.Note, b.NoteUntil = []byte{1}, b.Span.To+sample.Second; session.Append(&b) != nil {
					t.Fatal("a batch was refused")
				}
			}
			time.Sleep(time.Second)
			return position
		}
		lost := sample.Span{From: sample.Now()}
		send(ingest.Batch{Span: sample.Span{From: lost.From - sample.Second, To: lost.From}})
		if p := send(); p.Unsure != 0 || len(p.Notes) != 1 {
			t.Errorf("while it is a holder: %+v", p)
		}

		holding := *n.Routing()
		without := holding
		without.routes, without.View.At = map[history.Shard]*route{shard: {holders: []string{"other"}, live: 1}}, sample.Now()
		n.SetRouting(&without)
		time.Sleep(20 * time.Second)
		lost.To = sample.Now()
		n.SetRouting(&holding)
		time.Sleep(time.Second)
		p := send(ingest.Batch{Span: sample.Span{From: lost.From, To: lost.From}},
			ingest.Batch{Span: sample.Span{From: lost.To, To: sample.Now()}, Before: records.CopiesLost})
		if p.Unsure != lost.To {
			t.Errorf("unsure until %d, not %d", p.Unsure, lost.To)
		}
		got := Gathered{Found: []history.Found{n.Store.Read(shard, 0, lost)}, Facts: n.Store.Facts(shard), span: lost}
		if gaps := got.Gaps(0); len(gaps) != 1 || gaps[0].Span != lost || gaps[0].Reason != records.CopiesLost {
			t.Errorf("%v is explained as %+v", lost, gaps)
		}
	})
}

func TestAShardThatLostItsHoldersIsLeftOutOfWhatIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, lost := history.Shard{Turbine: 1}, history.Shard{Turbine: 1, Component: 1}
		n, end := startAlone(t, whole), sample.Now()
		time.Sleep(time.Second)
		r := *n.Routing()
		r.Layout, r.turbines = history.Layout{0, 1}, map[int][]history.Shard{1: {whole, lost}}
		for _, holder := range []string{"other", n.Self} {
			next := r
			next.View.At, next.routes = sample.Now(), map[history.Shard]*route{whole: r.routes[whole], lost: {holders: []string{holder}, live: 1}}
			n.SetRouting(&next)
		}
		n.receiveEntry(n.Self, appendWords(nil, 1, 1, 1, uint64(end-sample.Second), uint64(end), 0, 0, 0, 0, shardKey(whole), 0))
		session, p, err := n.Open(t.Context(), ingest.Source{Turbine: 1}, func(int) {})
		if err != nil {
			t.Fatal(err)
		}
		if session.Close(); p.Through != 0 || p.Kept != end || p.Unsure != 0 {
			t.Errorf("got %+v, with one shard kept through %d", p, end)
		}
	})
}
