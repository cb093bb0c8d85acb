package keep_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

// The gateway takes 25 ms to make each message, so it does not seem to be waiting for its answers.
func TestAGatewayThatSendsLiveSamplesFirstGetsToItsBacklog(t *testing.T) {
	const every, making, outage = 100 * time.Millisecond, 25 * time.Millisecond, 60 * sample.Second
	for phase := time.Duration(0); phase < 25*time.Millisecond; phase += 6 * time.Millisecond {
		story(t, func(f *farm) {
			time.Sleep(phase)
			due := time.Now()
			sendLive := func() (took time.Duration) {
				time.Sleep(time.Until(due) + making)
				sent := time.Now()
				due = due.Add(every * (1 + sent.Sub(due)/every))
				return (<-f.sendField(1, 0)).Sub(sent)
			}
			for range 20 {
				sendLive()
			}
			kept := sample.Now()
			time.Sleep(time.Duration(outage))
			back := sample.Now()
			for due = time.Now(); kept < back && sample.Now() < back+outage/4; {
				if !time.Now().Before(due) {
					sendLive()
					continue
				}
				time.Sleep(making)
				kept += 500 * sample.Millisecond
				<-f.sendField(1, sample.Now()-kept)
			}
			if kept < back {
				t.Errorf("at a phase of %v, it still had %v s to send after %v s", phase, (back - kept).Seconds(), (outage / 4).Seconds())
			}
			var took time.Duration
			for range 100 {
				took = sendLive()
			}
			if took < time.Millisecond*2 {
				t.Errorf("10 s after its backlog, an answer still takes only %v, so its entries share no syncs", took)
			}
		})
	}
}

// As after a blackout, no edge has heard the lane before, so none sees its samples leap.
func TestALiveFirstGatewayGetsToItsBacklogAtEdgesThatHaveJustStarted(t *testing.T) {
	const every, outage = 100 * sample.Millisecond, 60 * sample.Second
	for making := 15 * time.Millisecond; making < 60*time.Millisecond; making += 10 * time.Millisecond {
		story(t, func(f *farm) {
			back := sample.Now()
			kept, sent := back-outage, back
			for kept < back && sample.Now() < back+outage/2 {
				through := sample.Now() - (sample.Now()-back)%every
				isBusy := sample.Now() < back+3*sample.Second // Its own machine is, at first.
				if through > sent || isBusy {
					sent = through
				} else {
					kept += 500 * sample.Millisecond
					through = kept
				}
				time.Sleep(making)
				<-f.sendField(1, sample.Now()-through)
				if isBusy {
					time.Sleep(time.Until((sent + every).UTC()))
				}
			}
			if kept < back {
				t.Errorf("if a message takes %v to make, it still has %v s to send after %v s", making, (back - kept).Seconds(), (outage / 2).Seconds())
			}
		})
	}
}

// Its stamps don't show that it waits, since its clock is fast. And for some time after its return its own machine is too busy for a backlog.
func TestALiveFirstGatewayGetsToItsBacklogWheneverItHasTimeForThat(t *testing.T) {
	const every, making, ahead = 100 * sample.Millisecond, 60 * time.Millisecond, sample.Second
	for _, outage := range []sample.Time{6 * sample.Second, sample.Minute} {
		for _, busyFor := range []sample.Time{0, 41 * sample.Second} {
			for phase := time.Duration(0); phase < 25*time.Millisecond; phase += 9 * time.Millisecond {
				story(t, func(f *farm) {
					time.Sleep(phase)
					<-f.sendField(1, -ahead)
					kept := sample.Now()
					time.Sleep(time.Duration(outage))
					back := sample.Now()
					for sent := back - every; kept < back && sample.Now() < back+busyFor+10*sample.Second+outage/2; {
						through, isBusy := sample.Now()-(sample.Now()-back)%every, sample.Now() < back+busyFor
						switch {
						case through > sent:
							sent = through
						case isBusy:
							time.Sleep(time.Until((sent + every).UTC()))
							continue
						default:
							kept += 500 * sample.Millisecond
							through = kept
						}
						time.Sleep(making)
						<-f.sendField(1, sample.Now()-through-ahead)
					}
					if kept < back {
						t.Errorf("busy for %v s at a phase of %v, it still has %v s of %v to send", busyFor.Seconds(), phase, (back - kept).Seconds(), outage.Seconds())
					}
				})
			}
		}
	}
}

// fillWithThePast gives an edge work on the past that has no end. An entry then takes up to slowest there, by how much of the processor that work has just had.
func (f *farm) fillWithThePast(edge string, slowest time.Duration) (worked *atomic.Int64, end func()) {
	const slice, slices = 5 * time.Millisecond, 20
	m, scheduler := f.machines[edge], sched.New(1, nil)
	ctx, cancel := context.WithCancel(sched.With(f.t.Context(), scheduler))
	var lately atomic.Int64
	worked = new(atomic.Int64)
	m.Keeper.Scheduler, m.Arrived = scheduler, func(*log.Entry) { time.Sleep(slowest * time.Duration(lately.Load()) / slices) }
	var work sync.WaitGroup
	work.Go(func() {
		for ctx.Err() == nil {
			sched.Do(ctx, func() { time.Sleep(slice) })
			worked.Add(int64(slice))
			lately.Add(1)
			time.AfterFunc(slices*slice, func() { lately.Add(-1) })
		}
	})
	return worked, func() {
		cancel()
		work.Wait()
	}
}

func TestWorkOnThePastKeepsNoLiveFirstGatewayFromItsBacklog(t *testing.T) {
	const every = 100 * sample.Millisecond
	for _, outage := range []sample.Time{0, 6 * sample.Second, sample.Minute} {
		story(t, func(f *farm) {
			worked, end := f.fillWithThePast("a", 130*time.Millisecond)
			defer end()
			time.Sleep(time.Second)
			back := sample.Now()
			kept, length := back-outage, 20*sample.Second+outage/2
			for sent := back - every; sample.Now() < back+length; {
				through := sample.Now() - (sample.Now()-back)%every
				switch {
				case through > sent:
					sent = through
				case kept >= back:
					time.Sleep(time.Until((sent + every).UTC()))
					continue
				default:
					kept += 500 * sample.Millisecond
					through = kept
				}
				e := fieldEntry(1, sample.Now()-through)
				e.Span.From = through - 500*sample.Millisecond
				<-f.keepField(e)
			}
			share := float64(worked.Load()) / float64(length)
			if kept < back || outage == 0 && share < 0.9 {
				t.Errorf("it still has %v s of %v to send, and the past has had %.2f of the processor", (back - kept).Seconds(), outage.Seconds(), share)
			}
		})
	}
}
