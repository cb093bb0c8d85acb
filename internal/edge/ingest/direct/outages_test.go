package direct

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ledger keeps its state as a snapshot does.
type ledger struct {
	mu      sync.Mutex
	state   state.State
	commits int
}

func (l *ledger) Read(look func(*state.State)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	look(&l.state)
}

func (l *ledger) Commit(_ context.Context, c state.Command) (err error) {
	l.Read(func(s *state.State) {
		l.commits++
		s.Apply(s.Index+1, &c)
		saved := records.Marshal(s)
		*s = state.State{}
		err = records.Unmarshal(saved, s)
	})
	return err
}

func TestAGapsCauseOutlastsEveryEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		off := sample.Span{From: sample.Now() + sample.Second, To: sample.Now() + 100*sample.Second}
		for _, isDeaf := range []bool{true, false} {
			f.edges["a"].deaf.Store(isDeaf)
			f.edges["b"].deaf.Store(isDeaf)
			time.Sleep(100 * time.Second)
		}
		for _, e := range f.edges {
			e.stop()
		}
		gaps := New(f.edges["c"].readers.Options).Gaps(sample.Group{Turbine: 1, Kind: door})
		if len(gaps) != 1 || gaps[0].Span.Clip(off) != off || gaps[0].Detail != string(NotConnected) {
			t.Errorf("the gaps are %+v", gaps)
		}
		if f.ledger.commits > 3*14 {
			t.Errorf("that took %d entries", f.ledger.commits)
		}
	})
}
