package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const milli = time.Millisecond

// rig is a machine on which computing is sleeping. Its classes begin with no share saved, or soon to come.
type rig struct {
	*Scheduler
	ctx   context.Context
	all   sync.WaitGroup
	crowd atomic.Int64
	order chan string
}

func onRig(t *testing.T, cores int, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{order: make(chan string, 100)}
		r.Scheduler = New(cores, func() int {
			if r.crowd.Load() > 0 {
				time.Sleep(milli)
			}
			return int(r.crowd.Load())
		})
		r.step(func(q *queue) {
			q.credit = [Classes]time.Duration{Past: -time.Hour, Snapshots: -time.Hour, Upkeep: -time.Hour}
		})
		r.ctx = With(t.Context(), r.Scheduler)
		test(t, r)
		r.all.Wait()
	})
}

func (r *rig) start(ctx context.Context, name string, takes time.Duration) {
	r.all.Go(func() {
		Do(ctx, func() {
			r.order <- name
			time.Sleep(takes)
		})
	})
	synctest.Wait()
}

func (r *rig) expectOrder(t *testing.T, want string) {
	t.Helper()
	r.all.Wait()
	got := ""
	for len(r.order) > 0 {
		got += <-r.order
	}
	if got != want {
		t.Errorf("they went in the order %s, want %s", got, want)
	}
}

// grind has some classes compute without end, on each processor, and returns their parts of ten seconds.
func (r *rig) grind(classes ...Class) (parts [Classes]float64) {
	const length = 10 * time.Second
	r.step(func(q *queue) { clear(q.credit[:]) })
	ctx, stop := context.WithTimeout(r.ctx, length)
	defer stop()
	for i := range len(classes) * r.queue.cores {
		r.all.Go(func() {
			if turn, err := Take(As(ctx, classes[i%len(classes)])); err == nil {
				for ; ctx.Err() == nil; turn.Yield() {
					time.Sleep(milli)
				}
				turn.Leave()
			}
		})
	}
	r.all.Wait()
	for class, usage := range r.Usage() {
		parts[class] = usage.Worked.Seconds() / length.Seconds() / float64(r.queue.cores)
	}
	return parts
}

func TestWorkGoesByClassAndThenByWhenItIsDue(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		r.start(As(r.ctx, Live), "a", milli)
		r.start(As(r.ctx, Upkeep), "g", milli)
		r.start(As(r.ctx, Snapshots), "f", milli)
		r.start(By(r.ctx, Past, time.Now().Add(time.Second)), "e", milli)
		r.start(r.ctx, "d", milli)
		r.start(By(r.ctx, Past, time.Now().Add(-time.Second)), "c", milli)
		r.start(As(r.ctx, Live), "b", milli)
		r.expectOrder(t, "abcdefg")
	})
}

func TestNoWorkWaitsForALowerClass(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		r.start(As(r.ctx, Upkeep), "a", time.Second)
		r.crowd.Store(1) // That is the lower turn itself.
		time.Sleep(100 * milli)
		r.start(As(r.ctx, Past), "b", milli)
		r.expectOrder(t, "ab")
		if waited := r.Usage()[Past].Waited; waited > milli {
			t.Errorf("it waited for %v", waited)
		}
	})
}

func TestLowerClassesGetJustTheirSharesWhileOtherWorkIsQueued(t *testing.T) {
	for _, cores := range []int{1, 2, 8} {
		onRig(t, cores, func(t *testing.T, r *rig) {
			r.crowd.Store(100)
			for class, part := range r.grind(Past, Snapshots, Upkeep) {
				if least := leastShares[class]; part < 0.9*least || part > 1.2*least {
					t.Errorf("of %d cores, %v got %.3f, and its share is %.2f", cores, Class(class), part, least)
				}
			}
		})
	}
}

func TestTheHighestClassGetsAllThatIsSpare(t *testing.T) {
	onRig(t, 2, func(t *testing.T, r *rig) {
		parts := r.grind(Past, Upkeep)
		if parts[Past] < 0.97 || parts[Upkeep] < 0.9*leastShares[Upkeep] || parts[Upkeep] > 1.2*leastShares[Upkeep] {
			t.Errorf("the classes got %.3f", parts)
		}
	})
}

func TestEachBacklogKeepsOneProcessorFromTheLowerClasses(t *testing.T) {
	for backlogs, want := range []float64{1, 0.75, 0.5, 0.25, leastShares[Past], leastShares[Past]} {
		onRig(t, 4, func(t *testing.T, r *rig) {
			r.all.Go(func() {
				for range 1000 {
					for who := range backlogs {
						r.Reserve(who)
					}
					time.Sleep(10 * milli)
				}
			})
			if got := r.grind(Past)[Past]; got < 0.9*want || got > 1.2*want {
				t.Errorf("beside %d backlogs the past got %.3f, want %.2f", backlogs, got, want)
			}
		})
	}
}

func TestEachBacklogThatTheFarmHoldsBackKeepsOneProcessorToo(t *testing.T) {
	for backlogs, want := range map[int]float64{0: 1, 2: 0.5, 9: leastShares[Past]} {
		onRig(t, 4, func(t *testing.T, r *rig) {
			r.SetBehind(backlogs)
			if got := r.grind(Past)[Past]; got < 0.9*want || got > 1.2*want {
				t.Errorf("beside %d backlogs the past got %.3f, want %.2f", backlogs, got, want)
			}
		})
	}
}

func TestAReservationSoonEndsAndHoldsUpNoLiveWork(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		r.Reserve("a backlog")
		r.start(r.ctx, "b", milli)
		r.start(As(r.ctx, Live), "a", milli)
		r.expectOrder(t, "ab")
		if usage := r.Usage(); usage[Live].Waited != 0 || usage[Past].Waited != reservedFor {
			t.Errorf("live work waited for %v, and the past for %v", usage[Live].Waited, usage[Past].Waited)
		}
	})
}

func TestATurnThatWaitsHoldsUpOthersOnlyBriefly(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		r.start(r.ctx, "a", time.Minute)
		r.start(r.ctx, "b", milli)
		r.expectOrder(t, "ab")
		if waited := r.Usage()[Past].Waited; waited != lapse {
			t.Errorf("it waited for %v", waited)
		}
	})
}

func TestWorkThatGivesUpTakesNoTurn(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		r.start(r.ctx, "a", 2*milli)
		ctx, stop := context.WithTimeout(r.ctx, milli)
		defer stop()
		if _, err := Take(ctx); err == nil {
			t.Fatal("it got a turn")
		}
		r.start(r.ctx, "b", milli)
		r.expectOrder(t, "ab")
		if usage := r.Usage()[Past]; usage != (Usage{Worked: 3 * milli, Waited: milli}) {
			t.Errorf("the usage is %+v", usage)
		}
	})
}

func TestAJobIsAsUrgentAsTheWorkThatWaitsForIt(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		ctx, job := NewJob(As(r.ctx, Upkeep))
		part, _ := NewJob(ctx)
		r.start(As(r.ctx, Live), "a", milli)
		r.start(As(r.ctx, Snapshots), "c", milli)
		r.start(part, "b", milli)
		job.Raise(As(r.ctx, Past))
		job.Raise(As(r.ctx, Snapshots))
		r.expectOrder(t, "abc")
	})
}

func TestAnEdgeIsFullOnlyWhileWorkMostlyWaits(t *testing.T) {
	onRig(t, 1, func(t *testing.T, r *rig) {
		ctx := By(r.ctx, Past, time.Now())
		for range 1000 {
			r.all.Go(func() { Do(ctx, func() { time.Sleep(slice) }) })
		}
		var got [3]bool
		for i, wait := range []time.Duration{500 * milli, 4 * time.Second, 4 * time.Second} {
			time.Sleep(wait)
			got[i] = r.IsFull()
		}
		if got != [3]bool{false, true, false} {
			t.Errorf("it is full at the start, in the middle and afterwards: %v", got)
		}
	})
}
