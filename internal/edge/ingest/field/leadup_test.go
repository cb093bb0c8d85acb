package field_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock that is 20 s fast is put right while its gateway is cut off, and the backlog then goes to any edge.
func TestABacklogInAnyOrderMovesAsFarAsItsTwoRunsCanBeToldApart(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withSite(t, func(s *site) {
				const ahead = 20 * second
				draw := rand.New(rand.NewPCG(seed, 1))
				s.keep(at(inlet, s.start+ahead, 0))
				s.steady(time.Minute, ahead)
				backlog := s.relay(time.Duration(draw.IntN(3))*4*time.Second, ahead)
				stepped := (sample.Now() - s.start).Seconds()
				time.Sleep(time.Duration(draw.IntN(2)*draw.IntN(3000)) * time.Millisecond)
				backlog = append(backlog, s.relay(20*time.Second, 0)...)
				backlog = append(backlog, s.relay(5*time.Second, 0)...)
				backlog = append(backlog, at(inlet, sample.Now(), (sample.Now()-s.start).Seconds()))
				backlog = append(backlog, s.relay(40*time.Second, 0)...)
				messages := slices.Collect(slices.Chunk(backlog, 5+draw.IntN(50)))
				slices.Reverse(messages)
				if seed%2 == 0 {
					draw.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
				}
				early := draw.IntN(len(messages) + 1) // The rest come once the step has been seen.
				for _, some := range [][][]reading{messages[:early], messages[early:]} {
					for _, message := range some {
						s.edge = draw.IntN(3)
						s.keep(message...)
					}
					s.steady(5*time.Second, 0)
				}
				s.redate()
				for _, p := range slices.Concat(s.samples(oil), s.samples(inlet)) {
					inOverlap := p.Value > stepped && p.Value < stepped+ahead.Seconds()+1
					if wrongBy := (p.Time - s.start).Seconds() - p.Value; !inOverlap && math.Abs(wrongBy) > 0.001 {
						s.Fatalf("after a step at %v s, the sample of %v s is dated %v s late", stepped, p.Value, wrongBy)
					}
				}
			})
		})
	}
}

// relay returns the oil temperatures that a gateway gets in some time, in that order.
func (s *site) relay(d time.Duration, ahead sample.Time) (got []reading) {
	s.every(d, func(now sample.Time, value float64) { got = append(got, at(oil, now+ahead, value)) })
	return got
}
