package presence

import (
	"cmp"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A diary has each edge's last keptLives processes, and up to mostLives while the ledger may lack something of them.
	keptLives, mostLives = 2, 16
	// mostSpans bounds each list of a life.
	mostSpans = 64
)

// Life is what one process of an edge says of its own time.
type Life struct {
	_    struct{} `cbor:",toarray"`
	Edge string
	Boot uint64
	// Ran is when it ran, but for long freezes.
	Ran sample.Spans
	// Heard is when it kept hearing a gateway, another edge or headquarters.
	Heard sample.Spans
}

// Diary is the lives that an edge knows of. Their spans are replaced, never changed.
//
// Edges tell each other their own, and keep all on disk while the ledger stands still. So one that is lost,
// or restarts, before there is a quorum again still has its say.
type Diary []Life

// through returns when the process was last known to run.
func (l *Life) through() sample.Time { return last(l.Ran).To }

func last(spans sample.Spans) sample.Span {
	if len(spans) == 0 {
		return sample.Span{}
	}
	return spans[len(spans)-1]
}

// until leaves out what is dated later, as by a clock that was ahead.
func (d Diary) until(now sample.Time) (past Diary) {
	for _, life := range d {
		life.Ran, life.Heard = life.Ran.Clip(sample.Span{To: now}), life.Heard.Clip(sample.Span{To: now})
		past = append(past, life)
	}
	return past
}

// diarist writes a process's own life, and keeps the others.
type diarist struct {
	own        Life
	others     Diary
	awakeSince sample.Time // When it started, or woke from a long freeze.
	company    sample.Span // The latest time in which it kept hearing other machines.
	failsSince sample.Time // Since when its disk has taken nothing, or zero.
}

func (d *diarist) noteDisk(now sample.Time, fails bool) {
	if !fails {
		d.failsSince = 0
	} else if d.failsSince == 0 {
		d.failsSince = now
	}
}

// kept ends its own life where its disk failed, until that mends. If the process ends first, nothing is left of what it heard since.
func (d *diarist) kept() Diary {
	if d.failsSince == 0 {
		return d.all()
	}
	return append(slices.Clone(d.others), Diary{d.own}.until(d.failsSince)...)
}

func (d *diarist) step(now, woke, arrived sample.Time, inCompany bool) {
	d.awakeSince = max(d.awakeSince, woke)
	d.own.Ran = extended(d.own.Ran, sample.Span{From: d.awakeSince - 1, To: now})
	if arrived >= d.awakeSince {
		d.hear(arrived)
	}
	if !inCompany {
		return
	}
	if !d.reaches(d.company, now) {
		d.company.From = now
	}
	// Gateways take longer than machines to find a network that is back.
	if d.company.To = now; d.company.Len() >= Roaming || d.reaches(last(d.own.Heard), now) {
		d.hear(now)
	}
}

// reaches reports whether there has been neither a long pause nor a long freeze from a span up to some time.
func (d *diarist) reaches(span sample.Span, at sample.Time) bool {
	return span.To >= d.awakeSince && at-span.To < Roaming
}

func (d *diarist) hear(at sample.Time) {
	span := sample.Span{From: at - 1, To: at}
	if before := last(d.own.Heard); d.reaches(before, at) {
		span.From = before.From
	}
	d.own.Heard = extended(d.own.Heard, span)
}

func extended(spans sample.Spans, span sample.Span) sample.Spans {
	spans = spans.Union(sample.Spans{span})
	return spans[max(0, len(spans)-mostSpans):]
}

// Diary returns all that the edge knows.
func (j *Judge) Diary(now time.Time) Diary {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.diarist.step(sample.At(now), j.freezes.WokeFromLong(now), sample.Time(j.arrived.Load()), false)
	return j.diarist.all()
}

// KeptDiary is as much of that as would be true if the process ended now.
func (j *Judge) KeptDiary(now time.Time) Diary {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.diarist.step(sample.At(now), j.freezes.WokeFromLong(now), sample.Time(j.arrived.Load()), false)
	return j.diarist.kept()
}

func (d *diarist) all() Diary { return append(slices.Clone(d.others), d.own) }

// Trade takes what other edges have told of themselves, and returns what this one has to tell.
func (j *Judge) Trade(told Diary) (own Diary) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := &j.diarist
	for _, life := range told {
		if i := slices.IndexFunc(d.others, func(known Life) bool { return known.Boot == life.Boot }); i < 0 {
			d.others = append(d.others, life)
		} else if life.through() > d.others[i].through() { // Its disk may have less than it had told.
			d.others[i] = life
		}
	}
	return slices.DeleteFunc(d.kept(), func(life Life) bool { return life.Edge != j.self })
}

// Forget drops what ended by some time, but for how long each edge's latest processes lived.
func (j *Judge) Forget(through sample.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := &j.diarist
	d.own.forget(through)
	slices.SortStableFunc(d.others, func(a, b Life) int { return cmp.Compare(b.through(), a.through()) })
	var kept Diary
	counts := map[string]int{}
	for _, life := range d.others {
		if n := counts[life.Edge]; n < keptLives || n < mostLives && life.through() > through {
			life.forget(through)
			kept, counts[life.Edge] = append(kept, life), n+1
		}
	}
	d.others = kept
}

func (l *Life) forget(through sample.Time) {
	for _, spans := range []*sample.Spans{&l.Ran, &l.Heard} {
		for len(*spans) > 1 && (*spans)[0].To <= through {
			*spans = (*spans)[1:]
		}
	}
}

// LivedThrough returns when a process was last known to run, or zero.
func (d Diary) LivedThrough(boot uint64) sample.Time {
	if i := slices.IndexFunc(d, func(life Life) bool { return life.Boot == boot }); i >= 0 {
		return d[i].through()
	}
	return 0
}
