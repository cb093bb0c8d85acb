package opcua

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

// revising is a server that chooses its own pace, and takes one request at a time. Its oil changes at some seconds from its start.
type revising struct {
	secureChannel
	interval  time.Duration
	keepAlive uint32
	hasClock  bool
	// serverTime gives that of a Read's answer, from the present and the time of the last change.
	serverTime func(now, changed time.Time) time.Time
	changes    []float64
	// hangsAt, unless zero, is when it does for 10 s.
	hangsAt float64

	began    time.Time
	oil      *atomic.Pointer[ua.DataValue] // Reads and Publish run side by side, so each takes a copy.
	isNew    bool
	clock    uint32 // Its handle.
	ticked   time.Time
	sequence uint32
}

func (s *revising) Call(ctx context.Context, _ *ua.NodeID, request ua.Request, answer any) error {
	switch answer := answer.(type) {
	case *ua.CreateSubscriptionResponse:
		answer.RevisedPublishingInterval, answer.RevisedMaxKeepAliveCount = float64(s.interval.Milliseconds()), s.keepAlive
		s.began, s.isNew, s.oil = time.Now(), true, new(atomic.Pointer[ua.DataValue])
		s.oil.Store(good(0, time.Since(noon).Seconds()-600))
	case *ua.CreateMonitoredItemsResponse:
		result, item := &ua.MonitoredItemCreateResult{RevisedQueueSize: 30}, request.(*ua.CreateMonitoredItemsRequest).ItemsToCreate[0]
		if isClock := item.ItemToMonitor.NodeID.IntID() != 1; isClock && s.hasClock {
			s.clock = item.RequestedParameters.ClientHandle
		} else if isClock {
			result.StatusCode = ua.StatusBadNodeIDUnknown
		}
		answer.Results = []*ua.MonitoredItemCreateResult{result}
	case *readResponse:
		read := *s.oil.Load()
		read.ServerTimestamp = s.serverTime(time.Now(), read.SourceTimestamp)
		answer.Results = []*dataValue{(*dataValue)(&read)}
	case *publishResponse:
		*answer = *s.publish()
	}
	return ctx.Err()
}

func (s *revising) publish() *publishResponse {
	var changes ua.DataChangeNotification
	report := func(handle uint32, v *ua.DataValue) {
		v.UpdateMask()
		changes.MonitoredItems = append(changes.MonitoredItems, &ua.MonitoredItemNotification{ClientHandle: handle, Value: v})
	}
	for i := uint32(0); i < s.keepAlive && changes.MonitoredItems == nil; i++ {
		if time.Sleep(s.interval); s.hangsAt != 0 && time.Since(s.began).Seconds() >= s.hangsAt {
			time.Sleep(10 * time.Second)
			s.hangsAt = 0
		}
		if s.isNew {
			report(1, new(*s.oil.Load()))
		}
		for s.isNew = false; len(s.changes) > 0 && s.changes[0] <= time.Since(s.began).Seconds(); s.changes = s.changes[1:] {
			s.oil.Store(good(s.changes[0], s.began.Sub(noon).Seconds()+s.changes[0]))
			report(1, new(*s.oil.Load()))
		}
		if s.clock != 0 && time.Since(s.ticked) >= time.Duration(tickEvery) {
			s.ticked = time.Now()
			report(s.clock, &ua.DataValue{Value: ua.MustVariant(s.ticked), SourceTimestamp: s.ticked})
		}
	}
	if changes.MonitoredItems == nil {
		return notified(s.sequence+1, time.Since(noon).Seconds())
	}
	s.sequence++
	answer := notified(s.sequence, time.Since(noon).Seconds(), new(*s.oil.Load()))
	answer.Notification.Data[0].Body = must.Get(ua.Encode(&changes))
	return answer
}

// read returns the oil's samples of a minute, and the longest time in which none came.
func (s *revising) read(t *testing.T) (oil []direct.Reading, silence time.Duration) {
	line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
		sub := &subscription{session: &session{channel: s}, line: line, next: 1}
		must.Do(sub.begin(ctx, d.Sensors))
		return sub.run(ctx)
	}, directtest.Device("name,unit,hz,node\noil,,1,i=1", "opc.tcp://plc", ""))
	for heard, end := time.Now(), time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		line.Look(func(g *directtest.Got) {
			if silence = max(silence, time.Since(heard)); len(g.Readings["oil"]) > len(oil) {
				oil, heard = g.Readings["oil"], time.Now()
			}
		})
	}
	return oil, silence
}

func TestASteadyValueHasItsSamplesWhateverItsServersTimesAndPace(t *testing.T) {
	for times, serverTime := range map[string]func(now, changed time.Time) time.Time{
		"the present":     func(now, _ time.Time) time.Time { return now },
		"its last change": func(_, changed time.Time) time.Time { return changed },
		"none":            func(_, _ time.Time) time.Time { return time.Time{} },
		"its last scan":   func(now, _ time.Time) time.Time { return now.Truncate(5 * time.Second) },
		"another clock":   func(now, _ time.Time) time.Time { return now.Add(time.Hour) },
	} {
		for _, pace := range []revising{
			{interval: 100 * time.Millisecond, keepAlive: 2}, {interval: time.Second, keepAlive: 5}, {interval: 100 * time.Millisecond, keepAlive: 90}, {interval: 8 * time.Second, keepAlive: 1},
			{interval: time.Second, keepAlive: 5, hasClock: true}, {interval: 100 * time.Millisecond, keepAlive: 90, hasClock: true},
		} {
			t.Run(fmt.Sprint(times, pace.interval, pace.keepAlive, pace.hasClock), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := pace
					s.serverTime, s.changes = serverTime, []float64{12.3, 16.1, 20.7, 21.2}
					oil, silence := s.read(t)
					began, changes := sample.At(s.began), 0
					for i := 1; i < len(oil); i++ {
						if step := oil[i].Time - oil[i-1].Time; step <= 0 || i > 1 && step > 2*sample.Second || oil[i].Value < oil[i-1].Value {
							t.Errorf("%v at %.1f s comes %.1f s after %v", oil[i].Value, (oil[i].Time - began).Seconds(), step.Seconds(), oil[i-1].Value)
						}
						if oil[i].Value != oil[i-1].Value {
							changes++
						}
					}
					if last := oil[len(oil)-1].Time; changes != 4 || last < began+50*sample.Second || last > sample.Now() {
						t.Errorf("it has %d changes, and ends at %.1f s", changes, (last - began).Seconds())
					}
					if (s.hasClock || s.keepAlive == 2) && silence > 2500*time.Millisecond {
						t.Errorf("nothing came for %v", silence)
					}
				})
			})
		}
	}
}

func TestASteadyValueHasNoSamplesOfWhenItsServerHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &revising{interval: time.Second, keepAlive: 5, hangsAt: 20, changes: []float64{29.5}, serverTime: func(now, _ time.Time) time.Time { return now }}
		oil, _ := s.read(t)
		for _, r := range oil {
			if at := (r.Time - sample.At(s.began)).Seconds(); at > 20 && at < 29.5 {
				t.Errorf("it has one at %.1f s", at)
			}
		}
		if len(oil) < 35 {
			t.Errorf("it has %d samples", len(oil))
		}
	})
}

// Until its first change, a node whose times lag sends the same as one whose times don't.
func TestANodeWhoseTimesLagIsRightOnceItIsDeclared(t *testing.T) {
	for _, onChange := range []string{"yes", "no", ""} {
		for _, lag := range []float64{0, 1.5, 30} {
			synctest.Test(t, func(t *testing.T) {
				line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
					sub := &subscription{session: &session{channel: &plant{lag: lag}}, line: line, next: 1, pace: usualPace}
					must.Do(sub.monitor(ctx, d.Sensors))
					return sub.run(ctx)
				}, directtest.Device("name,unit,hz,on change,node\noil,,1,"+onChange+",i=1\npower,,5,no,i=2", "opc.tcp://plc", ""))
				time.Sleep(15 * time.Second)
				line.Look(func(g *directtest.Got) {
					oil, isNamed := g.Readings["oil"], strings.Contains(g.Warnings, "yes under 'on change'")
					if isNamed != (onChange == "" && lag > 0) || onChange != "" && (len(oil) != 2 || oil[1].Time <= oil[0].Time) {
						t.Errorf("with %q and a lag of %v s: %+v", onChange, lag, g)
					}
				})
			})
		}
	}
}
