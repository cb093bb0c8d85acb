package series

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func sayAll(sensors int, t sample.Time) (readings []Reading) {
	for sensor := range sensors {
		readings = append(readings, Reading{Time: t0 + t, Sensor: uint16(sensor), Value: float64(t)})
	}
	return readings
}

func TestAFeedWhoseGatewayHasStoppedGivesWhatItsGroupWould(t *testing.T) {
	shortCuts := 0
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := &story{shape: Shape{Kind: kind, Sensors: 3, Period: 100 * ms}}
		quick, slow := NewFeed(s.shape, nil, t0), NewFeed(s.shape, nil, t0)
		var stopsUntil sample.Time
		for now := 100 * ms; now < 60*second; now += 100 * ms {
			var e *log.Entry
			some := sayAll(1+rng.IntN(3), now-sample.Time(rng.IntN(100)-15)*100*ms)
			switch luck := rng.IntN(400); {
			case now > stopsUntil && luck < 10:
				stopsUntil = now + sample.Time(rng.IntN(25))*second
			case now > stopsUntil:
				e = s.send(now, sayAll(3-int(seed%5/4), now)...)
			case luck < 3:
				some[0].Offset = sample.Time(luck) * ms
				e = s.send(now, some...)
			case luck == 3:
				e = s.batch(now, between(now-3*second, now), 1, "")
			case luck == 4:
				late := s.send(now, sayAll(2, now-20*second)...)
				quick.HearResend(late)
				slow.HearResend(late)
			}
			if e != nil && quick.Add(e) != slow.Add(e) {
				t.Fatalf("seed %d: they differ on whether the entry of %v is behind", seed, now)
			}
			if quick.hasStoppedBy(quick.through) {
				shortCuts++
			}
			for _, take := range []func(*Feed) (Stretch, bool){
				func(f *Feed) (Stretch, bool) { return f.Take(t0+now, now%(7*second) > second) },
				func(f *Feed) (Stretch, bool) { return f.TakeHeard(t0 + now) },
			} {
				slow.stoppedFrom = 0
				got, _ := take(quick)
				if want, _ := take(slow); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: at %v it gives %+v, want %+v", seed, now, got, want)
				}
			}
		}
	}
	if shortCuts < 1000 {
		t.Errorf("it took the short cut only %d times", shortCuts)
	}
}

func TestAStoppedGatewaysBeatCostsTheSameHoweverManySensorsItHas(t *testing.T) {
	const beats, mostBytes = 500, 300
	for _, sensors := range []int{30, 300} {
		s := &story{shape: Shape{Kind: kind, Sensors: sensors, Period: 100 * ms}}
		f := NewFeed(s.shape, nil, t0)
		now := 100 * ms
		for ; now < 10*second; now += 100 * ms {
			if now < second {
				f.Add(s.send(now, sayAll(sensors, now)...))
			}
			f.Take(t0+now, true)
		}
		bytes := allocs.Bytes(func() {
			for range beats {
				now += 100 * ms
				f.Take(t0+now, true)
			}
		})
		if bytes/beats > mostBytes {
			t.Errorf("a beat of %d sensors allocates %d bytes", sensors, bytes/beats)
		}
	}
}
