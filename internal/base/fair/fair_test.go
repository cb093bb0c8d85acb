package fair

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/base/must"
)

// orderOf queues claims, written as group and member, behind a full queue. It returns the order of their turns.
func orderOf(t *testing.T, claims string) string {
	q := NewQueue(Limits{Size: 1, Waiting: 100})
	leave := must.Get(q.Enter(t.Context(), Claim{}))
	var order []string
	for claim := range strings.FieldsSeq(claims) {
		go func() {
			must.Do(q.Do(t.Context(), Claim{Group: claim[:1], Member: claim[1:]}, func() error {
				order = append(order, claim)
				return nil
			}))
		}()
		synctest.Wait()
	}
	leave()
	synctest.Wait()
	if q.used != 0 || q.waiting != 0 || len(q.held)+len(q.groups) != 0 {
		t.Errorf("an idle queue still has %+v", q)
	}
	return strings.Join(order, " ")
}

func TestGroupsAndMembersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got, want := orderOf(t, "a1 a1 a1 a2 a3 b1 b1 c1"), "a1 b1 c1 a2 b1 a3 a1 a1"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

// try makes a claim in the background. Its outcome is errWaiting while it waits.
func try(ctx context.Context, q *Queue, c Claim) *error {
	outcome := errWaiting
	go func() { _, outcome = q.Enter(ctx, c) }()
	synctest.Wait()
	return &outcome
}

var errWaiting = errors.New("waiting")

func TestACrowdLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Limits{Size: 2, Spare: 1, Waiting: 2})
		for i, step := range []struct {
			group string
			want  error
		}{
			{"crowd", nil}, {"crowd", nil}, {"crowd", errWaiting}, {"crowd", errWaiting}, {"crowd", ErrFull},
			{"ann", nil}, {"bob", errWaiting}, {"bob", ErrFull}, {"cy", errWaiting}, {"di", ErrFull},
		} {
			if got := *try(t.Context(), q, Claim{Group: step.group}); !errors.Is(got, step.want) {
				t.Errorf("claim %d, by %s: got %v, want %v", i, step.group, got, step.want)
			}
		}
	})
}

func TestAClaimThatGivesUpLetsTheNextIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Limits{Size: 10, Waiting: 10})
		must.Get(q.Enter(t.Context(), Claim{Group: "a", Units: 5}))
		ctx, cancel := context.WithCancel(t.Context())
		large := try(ctx, q, Claim{Group: "b", Units: 100})
		small := try(t.Context(), q, Claim{Group: "c", Units: 5})
		if *small == nil {
			t.Error("a small claim overtook a large one, which could then wait for ever")
		}
		cancel()
		synctest.Wait()
		if !errors.Is(*large, context.Canceled) || *small != nil {
			t.Errorf("got %v and %v", *large, *small)
		}
	})
}

func TestASlowReaderHoldsFewResultsAndNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int32
		share, inputs := Alone(16), make([]int, 100)
		for i := range inputs {
			inputs[i] = i
		}
		var got []int
		for i, err := range InOrder(t.Context(), share, slices.Values(inputs), func(i int) (int, error) { made.Add(1); return i, nil }) {
			synctest.Wait()
			if err != nil || int(made.Load()) > i+mostAhead || share.Queue.used > 0 {
				t.Fatalf("at result %d, %d are made and %d turns taken: %v", i, made.Load(), share.Queue.used, err)
			}
			got = append(got, i)
		}
		if !slices.Equal(got, inputs) {
			t.Errorf("got %v", got)
		}
	})
}
