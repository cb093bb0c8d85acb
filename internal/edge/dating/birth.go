package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A birth states its sensor's newest sample, which a backlog may bring again much later. Near a step back, dating may put the two in
// different runs, where the sample would count twice. A birth comes on time, so the offset that makes it so is right for both.

// statement is a birth, which may be resent, and the samples that say the same. Each list has their places, in order.
type statement struct{ births, copies []int }

// keepBirthsWithCopies takes samples that have their offsets.
func keepBirthsWithCopies(samples []Sample, settled sample.Time) {
	for _, one := range statements(samples) {
		one.join(samples, settled)
	}
}

func statements(samples []Sample) (all []*statement) {
	bySaying := map[saying]*statement{}
	for i := range samples {
		if s := &samples[i]; s.IsBirth {
			if bySaying[s.saying()] == nil {
				all = append(all, new(statement))
				bySaying[s.saying()] = all[len(all)-1]
			}
			one := bySaying[s.saying()]
			one.births = append(one.births, i)
		}
	}
	for i := 0; i < len(samples) && len(all) > 0; i++ {
		if one := bySaying[samples[i].saying()]; one != nil && !samples[i].IsBirth {
			one.copies = append(one.copies, i)
		}
	}
	return all
}

// join moves a birth that is late to a copy under whose offset it is not. Or it moves the copies that dating had to guess to a birth that is on time.
func (one *statement) join(samples []Sample, settled sample.Time) {
	var guide *Sample // The copy that a birth has gone with. Its resends are late in any case.
	for _, at := range one.births {
		birth := &samples[at]
		isOnTime := OnTime(birth.lag(), birth.Offset)
		switch {
		case !isOnTime && birth.Arrived > settled:
			fits := func(i int) bool { return OnTime(birth.lag(), samples[i].Offset) }
			if i := slices.IndexFunc(one.copies, fits); guide == nil && i >= 0 {
				guide = &samples[one.copies[i]]
			}
			if guide != nil {
				birth.dateAs(guide)
			}
		case !isOnTime, birth.Offset == 0:
		case slices.ContainsFunc(one.copies, func(i int) bool { return samples[i].Offset == birth.Offset }): // It has its own, so an equal one is another run's.
		default:
			for _, i := range one.copies {
				if s := &samples[i]; i > at && s.Unverified && s.Arrived > settled {
					s.dateAs(birth)
				}
			}
		}
	}
}

func (s *Sample) dateAs(other *Sample) { s.Offset, s.Unverified = other.Offset, other.Unverified }
