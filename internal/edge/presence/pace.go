package presence

import (
	"maps"
	"slices"
	"time"
)

const (
	// A machine is late if its fellows wait lateFrom for it, and timesUsual as long as for one another. They must be well themselves.
	// It lags from lagsFrom on, which means something only if it has also lost half of its processor time.
	lagsFrom, lateFrom, wellUpTo = 100 * time.Millisecond, 250 * time.Millisecond, 150 * time.Millisecond
	timesUsual                   = 4
	// One that is late is slow if it gets under slowShare of its fellows' processor time, and busy if it gets over busyShare.
	slowShare, busyShare = 0.6, 1.25
	// While its fellows are full, they would be as late with its work, and moving that makes more.
	// It must then be late for plainAfter beats, with under crawlShare of their time or with its disk.
	crawlShare = 0.3
	// These count late beats. One that is neither may only share a crowded host, and gets longest.
	crawlsAfter, slowDiskAfter, busyAfter, plainAfter = 3, 4, 20, 50
	// LeastJudged is the fewest machines among which a slow one shows. Two only wait for each other.
	LeastJudged = 3
	// A beat of a group of up to usualGroup machines is judged on the stack.
	usualGroup = 32
)

// Pace is what a machine tells the others of its speed and theirs.
type Pace struct {
	// Trips is how long each peer takes to get through the messages that are sent to it, and to answer. Quick ones are left out.
	Trips map[string]time.Duration `cbor:",omitempty"`
	// Sync is how long its disk keeps taking.
	Sync time.Duration `cbor:",omitempty"`
	// Cores is the processor time that it has just been getting.
	Cores float32 `cbor:",omitempty"`
	// IsFull says that it has no processor time to spare.
	IsFull bool `cbor:",omitempty"`
}

// Pacer judges each machine of a group by its progress against its fellows'. Every machine has one, and they go by the same statuses.
// The zero Pacer is ready for use.
type Pacer struct {
	courses map[string]*course
	// usual is a moving mean of the wait for the median machine.
	usual time.Duration
}

// course is how one process has been doing. Its counts are in beats.
type course struct {
	boot    uint64
	inReach bool
	isLone  bool // As in its Status.
	// wait is the present one, and peak the longest of the last second or two.
	wait, peak time.Duration
	peakSync   time.Duration
	// cores is what it gets, and usualCores a moving mean of that while it doesn't lag.
	cores, usualCores float32
	// These rise while it is late, slow, busy, and late with its disk. They fall while it is not.
	late, slow, busy, lateDisk int
	// stuck does while it gets next to nothing done.
	stuck int
	// calm counts since any of that was more than a blip.
	calm int
	easing
}

func (c *course) crawls() bool { return c.inReach && c.slow >= crawlsAfter }

// progress is the share of its usual processor time that it gets.
func (c *course) progress() float32 {
	const leastCores = 0.1 // Less than that varies by chance.
	if c.usualCores < leastCores {
		return 1
	}
	return c.cores / c.usualCores
}

// Step takes, at each beat, the machines in reach and the parts of its work that each has given up.
func (p *Pacer) Step(inReach map[string]Status, eased Eased) {
	if p.courses == nil {
		p.courses = map[string]*course{}
	}
	for _, c := range p.courses {
		c.inReach = false
	}
	waits := make([]time.Duration, 0, usualGroup)
	for name, status := range inReach {
		c := p.courseOf(name, status.Boot)
		c.inReach, c.isLone, c.wait = true, status.Lone, waitFor(name, inReach)
		c.peak, waits = max(c.wait, c.peak*9/10), append(waits, c.wait)
		c.peakSync = max(status.Pace.Sync, c.peakSync*9/10)
		if c.cores = status.Pace.Cores; c.wait < lagsFrom {
			c.usualCores += (c.cores - c.usualCores) / 50
		}
		c.follow(eased[name])
	}
	median, _ := medians(waits)
	p.usual += (median - p.usual) / 10
	for name := range inReach {
		p.judge(name, inReach)
	}
}

func (p *Pacer) courseOf(name string, boot uint64) *course {
	c := p.courses[name]
	if c == nil {
		c = &course{boot: boot}
	} else if c.boot != boot {
		c = &course{boot: boot, calm: firstRest} // It may have been mended.
	}
	p.courses[name] = c
	return c
}

// waitFor returns how long over half of the others wait for a machine, or it for them. One that is slow waits for all, and so is outvoted.
func waitFor(name string, inReach map[string]Status) time.Duration {
	theirs, _ := mediansOfOthers(name, inReach, func(other string) time.Duration { return inReach[other].Pace.Trips[name] })
	its, _ := mediansOfOthers(name, inReach, func(other string) time.Duration { return inReach[name].Pace.Trips[other] })
	return max(theirs, its)
}

func (p *Pacer) judge(name string, inReach map[string]Status) {
	c := p.courses[name]
	_, wait := mediansOfOthers(name, inReach, func(other string) time.Duration { return p.courses[other].peak })
	_, sync := mediansOfOthers(name, inReach, func(other string) time.Duration { return p.courses[other].peakSync })
	_, cores := mediansOfOthers(name, inReach, func(other string) float32 { return p.courses[other].cores })
	progress, _ := mediansOfOthers(name, inReach, func(other string) float32 { return p.courses[other].progress() })
	mayJudge := len(inReach) >= LeastJudged && wait <= wellUpTo
	isDiskLate := inReach[name].Pace.Sync >= max(lateFrom, timesUsual*sync)
	c.stuck = tally(c.stuck, isDiskLate || c.wait >= lateFrom && c.cores <= crawlShare*cores)
	mayJudge = mayJudge && (c.parts == AllParts || c.stuck >= plainAfter || !areOthersFull(name, inReach))
	isLate, isBusy := mayJudge && c.wait >= max(lateFrom, timesUsual*wait), c.cores > busyShare*cores
	hasSlumped := mayJudge && c.wait >= max(lagsFrom, 2*wait) && c.progress() < min(progress, 1)/2
	isSlow := hasSlumped || isLate && !isBusy && (c.cores <= slowShare*max(cores, c.usualCores) || c.late >= plainAfter)
	c.late, c.slow, c.busy = tally(c.late, isLate || isSlow), tally(c.slow, isSlow), tally(c.busy, isLate && isBusy)
	c.lateDisk = tally(c.lateDisk, mayJudge && isDiskLate)
	switch {
	case c.late > 1 || c.lateDisk > 1:
		c.calm = 0
	case c.wait <= max(wellUpTo, wait):
		c.calm++
	}
}

// areOthersFull reports whether at least half of them are.
func areOthersFull(name string, inReach map[string]Status) bool {
	full := 0
	for other, status := range inReach {
		if other != name && status.Pace.IsFull {
			full++
		}
	}
	return 2*full >= len(inReach)-1
}

// tally counts a beat. A good one takes half away, so that a machine which is late by fits is found too.
func tally(beats int, isLate bool) int {
	if isLate {
		return beats + 1
	}
	return beats / 2
}

// Crawls reports whether a machine keeps its fellows waiting, and gets less done than they do.
func (p *Pacer) Crawls(name string) bool { return p.courses[name] != nil && p.courses[name].crawls() }

// Usual returns how long the machines have lately been waiting for one another.
func (p *Pacer) Usual() time.Duration { return p.usual }

// Heirs returns the machines to which a leader should give way, or none. One that is only spared gives way to a deputy alone,
// since it may be the only one with a route.
func (p *Pacer) Heirs(leader string) (heirs []string, deputyOnly bool) {
	c := p.courses[leader]
	if c == nil || !c.crawls() && (c.parts < AllParts || c.calm >= c.rest()) {
		return nil, false
	}
	for _, name := range slices.Sorted(maps.Keys(p.courses)) {
		if other := p.courses[name]; other.inReach && other.parts < AllParts && !other.crawls() {
			heirs = append(heirs, name)
		}
	}
	return heirs, !c.crawls()
}

func mediansOfOthers[T time.Duration | float32](name string, inReach map[string]Status, of func(other string) T) (lower, upper T) {
	values := make([]T, 0, usualGroup)
	for other := range inReach {
		if other != name {
			values = append(values, of(other))
		}
	}
	return medians(values)
}

// medians sorts the values. Its two results differ only for an even number of them.
func medians[T time.Duration | float32](values []T) (lower, upper T) {
	if len(values) == 0 {
		return 0, 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}
