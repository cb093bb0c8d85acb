package series

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestSamplesWithOneTimeAreSortedInWithoutTheirPast(t *testing.T) {
	const messages = 2000
	s := story{shape: tenHertz}
	f := NewFeed(s.shape, nil, t0)
	add := func() {
		n := len(s.entries)
		f.Add(s.send(2*second+sample.Time(n)*ms, says(1500*ms, float64(n))))
	}
	for range messages {
		add()
	}
	first := &f.group.sensors[0].bunch
	first.places[bunchKey{}] = 0 // It is lost if the bunch is gone through again.
	add()
	if _, kept := first.places[bunchKey{}]; !kept || first.indexed != messages {
		t.Errorf("the bunch was sorted again, and %d of it are indexed", first.indexed)
	}
	expect(t, len(pointsOf(s.read(between(0, 2*second)).Runs, 0)), messages+1)
}

func TestAWaveformWithOneTimeIsKeptOnce(t *testing.T) {
	const count = 300_000 // Their square would outlast the test's limit.
	s := story{shape: tenHertz}
	waveform := make([]Reading, count)
	for i := range waveform {
		waveform[i] = says(1500*ms, float64(i))
	}
	s.send(2*second, waveform...)
	s.send(3*second, waveform...)
	expect(t, len(pointsOf(s.read(between(0, 2*second)).Runs, 0)), count)
}

func TestOverlapIsTheLongest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) (list []logged) {
		for range random.IntN(most) {
			list = append(list, logged{Reading: Reading{Value: float64(random.IntN(2)), Mode: Mode(random.IntN(21) / 20)}})
		}
		return list
	}
	for range 20_000 {
		kept, said := draw(20), append(draw(20), logged{})
		want := min(len(kept), len(said))
		for !slices.EqualFunc(kept[len(kept)-want:], said[:want], repeats) {
			want--
		}
		if got := overlap(kept, said); got != want {
			t.Fatalf("%v and %v overlap by %d, not %d", kept, said, want, got)
		}
	}
}
