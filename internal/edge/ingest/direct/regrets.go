package direct

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that can't hear the others must mark all that it misses, and the marks would put their values in doubt too.
// So once it hears them again, it takes back those for times that they have read.

const (
	mostRegrets = 1 << 14 // Any more stand.
	// vouchPatience is how long it then waits for them to vouch again, which ends the time that they must have read.
	vouchPatience = 3 * sample.Second
)

// regret is a loss, or else the doubt at a connection's end.
type regret struct {
	at     sample.Time // By the clock of the messages' spans.
	sensor int32       // Or everySensor, for a doubt.
	loss   []field.Missed
}

const everySensor = -1

// regrets are a reader's.
type regrets struct {
	list []regret
	// heardSince is since when it has heard the others, or zero.
	heardSince sample.Time
}

// mayRegret is for a reader that is about to write a mark.
func (r *reader) mayRegret() bool {
	return r.line != nil && !r.isPast && len(r.regrets.list) < mostRegrets && r.standing() != 0
}

// addLoss adds one that can be taken back.
func (b *batch) addLoss(r Reading) {
	loss := b.write.Miss(nil, b.part, b.names[r.Sensor], field.Reading{Time: r.Time, Mode: field.LostAfter})
	if loss != nil {
		b.regrets.list = append(b.regrets.list, regret{r.Time, r.Sensor, loss})
	}
}

// regretDoubts takes the times of those that it is about to write.
func (r *reader) regretDoubts(times []sample.Time) {
	for i := 0; i < len(times) && r.mayRegret(); i++ {
		r.regrets.list = append(r.regrets.list, regret{at: times[i] - r.lag, sensor: everySensor})
	}
}

// securedBy returns the times of which some connections have a sensor, or every one, on two disks.
func securedBy(statuses []Status, sensor int32) sample.Spans {
	if sensor == everySensor {
		statuses = slices.DeleteFunc(slices.Clone(statuses), func(s Status) bool { return len(s.Unread) > 0 })
	}
	_, secured := readBy(statuses, max(0, sensor))
	return secured
}

// checkRegrets deals with them all, once the others have kept what they have read of that time.
func (r *reader) checkRegrets(ctx context.Context, v *rivals, now sample.Time) {
	if len(r.regrets.list) == 0 || r.standing() != 0 {
		r.regrets.heardSince = 0
		return
	}
	if r.regrets.heardSince == 0 {
		r.regrets.heardSince = now
	}
	secured, vouched := map[int32]sample.Spans{}, v.vouched-r.lag
	isReady := true
	for _, one := range r.regrets.list {
		if _, has := secured[one.sensor]; !has {
			secured[one.sensor] = securedBy(v.fresh, one.sensor)
		}
		isReady = isReady && one.at < vouched && secured[one.sensor].Covers(one.needs(vouched))
	}
	if !isReady && now-r.regrets.heardSince < vouchPatience {
		return
	}
	list, asItIs, lag := r.regrets.list, r.asItIs(), r.lag
	r.regrets = regrets{}
	r.all.work.Go(func() {
		needless := asItIs.needless(ctx, list, secured, vouched)
		asItIs.writeUntilKept(ctx, func(b *batch) {
			for _, one := range needless {
				if !b.hasRoom() {
					return
				}
				if b.write.Find(one.loss); one.loss == nil {
					b.write.Unbroken(b.part, sample.Span{From: one.at + lag - series.AliveGap - 1, To: one.at + lag})
				}
			}
		})
	})
}

// needs returns the time that others must have read, if its mark lasts until some other. What voids a doubt voids all near it.
func (one *regret) needs(until sample.Time) sample.Span {
	if one.loss == nil {
		return sample.Span{From: one.at - series.AliveGap, To: max(until, one.at+series.AliveGap)}
	}
	return sample.Span{From: one.at, To: until}
}

// needless returns those whose times others have secured. It leaves out a loss after a value that only this edge saw, since nobody has seen that end.
func (r *reader) needless(ctx context.Context, list []regret, secured map[int32]sample.Spans, vouched sample.Time) []regret {
	all, others := r.samplesAround(ctx, list)
	return slices.DeleteFunc(list, func(one regret) bool {
		until := sample.Forever
		if one.at < vouched {
			until = vouched
		}
		if one.loss != nil {
			value, next := around(all[one.sensor], one.at)
			if theirs, _ := around(others[one.sensor], one.at); value == nil || theirs == nil || !theirs.agrees(*value) {
				return true
			}
			until = min(until, next)
		}
		return !secured[one.sensor].Covers(one.needs(until))
	})
}

// samplesAround returns, by sensor, the farm's samples around some losses, and those that other processes wrote. There are none unless all can be read.
func (r *reader) samplesAround(ctx context.Context, list []regret) (all, others [][]Reading) {
	s := &search{searchSort: searchSort{onChange: true}}
	for _, one := range list {
		if one.loss != nil && !slices.Contains(s.kinds, r.Sensors[one.sensor].Kind) {
			s.kinds = append(s.kinds, r.Sensors[one.sensor].Kind)
		}
		s.span = s.span.Hull(sample.Span{From: one.at - sample.Minute, To: sample.Forever}) // The others reported each value when they were parted.
	}
	if s.kinds != nil {
		r.gather(ctx, []*search{s}, recoveryPatience)
	}
	if !s.isWhole {
		return make([][]Reading, len(r.Sensors)), make([][]Reading, len(r.Sensors))
	}
	all, _ = r.farmsIn([]*search{s}, nil)
	s.entries = slices.DeleteFunc(s.entries, func(e log.Entry) bool { return e.ID.Taker == r.all.Boot || e.Flags&log.Carry != 0 }) // A carry may repeat this one's.
	others, _ = r.farmsIn([]*search{s}, nil)
	return all, others
}

// around returns the sample in force at a time, if any, and the time of the next, or sample.Forever.
func around(samples []Reading, t sample.Time) (inForce *Reading, next sample.Time) {
	n, _ := slices.BinarySearchFunc(samples, Reading{Time: t + 1}, byTime)
	if next = sample.Forever; n < len(samples) {
		next = samples[n].Time
	}
	if n > 0 {
		inForce = &samples[n-1]
	}
	return inForce, next
}
