package uplink

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A job's rank is the end of its window plus this for each sample of its picture:
	// four times what the sample takes on a 4 Mbps link. Short pictures go first, and
	// a long one is overtaken only for a while.
	rankPerSample = 9_000
	// byHandLast puts what people ask for behind all that alerts want, whatever its age or size.
	byHandLast  = sample.Forever / 8
	maxPulls    = 512
	slowPull    = sample.Second
	rescanEvery = 500 * sample.Millisecond
	// near is how much of a window counts as its end.
	near, bunchNear = 2 * sample.Second, 3 * sample.Second
	// askEarly has a pull waiting at the holder when the span's last batch comes.
	askEarly = 40 * sample.Millisecond
	// stormPause leaves the machines and the link to a storm's alerts until it has stopped growing.
	stormPause = 600 * sample.Millisecond
	// remembered is how long the scheduler knows what headquarters has, beyond the cuts, for the sake of late alerts.
	remembered = sample.Hour
)

// A window is shipped while it is still happening, in pieces that end this long before
// its end, and then at that. They shrink so that little is left at the end, and they are few because
// small pieces compress worse. A job that is behind takes several at once.
var (
	lightStops = []sample.Time{plan.After, 8 * sample.Second, 1500 * sample.Millisecond}
	// A fast link leaves less for the end, which crosses twice.
	fastStops  = []sample.Time{plan.After, 8 * sample.Second, sample.Second}
	bunchStops = []sample.Time{plan.After, 8 * sample.Second, bunchNear, sample.Second}
	// On a slow link, the piece before the last must have crossed by the window's end.
	slowStops  = []sample.Time{plan.After, 8 * sample.Second, 2500 * sample.Millisecond}
	heavyStops = []sample.Time{plan.After, 12 * sample.Second, 5 * sample.Second, 2 * sample.Second, 800 * sample.Millisecond}
)

// scheduler decides which span of which group crosses the link next. It does no I/O
// and reads no clock. It lives as long as one connection.
type scheduler struct {
	rate   func(sample.Group) float64 // Samples a second.
	cuts   map[string]*shipment
	jobs   []*job // By rank, without those that are paid.
	groups map[sample.Group]*shipped
	pulls  map[*pull]bool
	// promoted is those of which the link has yet to be told.
	promoted []*pull
	// again is, by group, the open cuts' wants that late samples have made. Those up to edition have been taken in.
	again   map[sample.Group][]*job
	edition uint64
	late    map[sample.Group]sample.Spans // All that those want, but for snapshots by hand.
	updates map[records.AlertID]*update
	debts   []*debt
	// known is the times of which groups says all that headquarters has. It has been asked about those in inquired.
	known, inquired sample.Spans
	mayInquire      bool // Those or the jobs have changed.
	// resumed, until the Welcome, has the only groups that may be shipped, and from when.
	resumed map[sample.Group]sample.Time
	// From staleFrom on, that holds only until a roundTrip after each group's time in nextStops.
	staleFrom, roundTrip sample.Time
	nextStops            map[sample.Group]sample.Time
	keepsOrder           bool // As in Skills.
	// awaitSettling has the cuts that are settled even if that leaves all their groups.
	awaitSettling map[string]bool
	// costs has shipped.cost by kind, from the last piece of any turbine.
	costs      map[sample.KindID]float64
	pieceLimit int
	// causesWait is since when some causes have been waiting for the link, or zero.
	causesWait sample.Time
	// sparesLone says that heavy causes have been hurried, but not past lone pictures that are on time.
	sparesLone bool
	hurryAt    sample.Time // When to decide that again.
	// Missed readings have had their turns up to missesUntil. The last that had none are closed closingAfter their limit.
	missesUntil, closingAfter  sample.Time
	bulkHeldUntil, holdsPaidAt sample.Time
	linkBits                   float64
}

// shipment is one revision of a cut.
type shipment struct {
	*cut.Cut
	jobs      []*job
	tasters   []*job
	idleSince sample.Time // Since when all that can be had has been saved.
}

type job struct {
	cut.Want
	groups []sample.Group
	rank   int64
	// heavyCauses says that it is of causes that are too many to go first at once.
	heavyCauses bool
	// isBunched says that it is lone, and that many others end with it.
	isBunched bool
	cursor    int         // Into groups, for the pass under way.
	stop      sample.Time // What that pass ships up to.
	passed    sample.Time // What the last whole pass shipped up to.
	wakeAt    sample.Time
	// retryAt is the first retry that the pass has found in its spans. isReplaced says that its cut has a later revision.
	retryAt    sample.Time
	isReplaced bool
	// isPaid says that it is of late samples, which headquarters has.
	isPaid bool
	// neededAt, for late samples, is the end of the first lone window that has them.
	neededAt sample.Time
	// firstEnd is that of a storm's windows, or zero. While those close, a piece may end anywhere from least on.
	firstEnd, least sample.Time
}

// shipped is what has been done for one group, whatever the cut.
type shipped struct {
	cost        float64 // The bytes for each declared sample in its last piece, or zero.
	unanswered  []sentPiece
	underWay    []*pull       // From their start until their answer.
	loneWindows []sample.Span // Those that have yet to end.
	taken       sample.Spans  // Saved, or on its way. It is never asked for again.
	saved       sample.Spans
	// byHand is the part of taken that is on its way for a snapshot by hand, and byHandDoubted what was doubted of that.
	byHand, byHandDoubted sample.Spans
	filled                sample.Spans // The part of taken that has been sent with no gap.
	// doubted was filled until samples came late. Headquarters is asked before any of it is sent again.
	doubted sample.Spans
	gapped  sample.Spans  // Where a piece of those last had gaps.
	told    []records.Gap // Open gaps that have been sent.
	open    sample.Spans  // Those of them that headquarters has saved.
	// takenBack is where gaps have been sent that take back restated values, in editions up to takenBackIn.
	takenBack   sample.Spans
	takenBackIn uint64
	// inherited is where an earlier connection's last word was not_dated. It lasts until this one says anything of that time.
	inherited []records.Gap
	// endedThrough is the last end of a window that has been watched for lateness.
	endedThrough sample.Time
	endingUntil  sample.Time // Until then, a lone window counts as ending.

	seams []seam
	// replacing is what was doubted, and is on its way again. A gap has waited for such a span since waitedSince.
	replacing   sample.Spans
	waitedSince sample.Time
	retries     []retry // Parts of taken that will be asked for again.
	// doubtedThrough is the end of what has left doubted to be checked. Headquarters may have it, though it is not in saved.
	doubtedThrough sample.Time
}

type retry struct {
	spans sample.Spans
	at    sample.Time
}

// release makes the spans whose retries are due wanted again, unless a second pull has had them saved meanwhile.
func (sh *shipped) release(now sample.Time) {
	sh.retries = slices.DeleteFunc(sh.retries, func(r retry) bool {
		if now >= r.at {
			sh.taken = sh.taken.Minus(r.spans.Minus(sh.saved))
		}
		return now >= r.at
	})
}

// firstRetry returns when some of a span is next to be asked for again.
func (sh *shipped) firstRetry(span sample.Span) sample.Time {
	first := sample.Forever
	for _, r := range sh.retries {
		if r.spans.Meets(span) {
			first = min(first, r.at)
		}
	}
	return first
}

// pull is one piece to be taken from a holder and sent.
type pull struct {
	job   *job
	group sample.Group
	span  sample.Span
	least sample.Time // The piece may end there, or wherever its samples do after that.
	began sample.Time
	bytes int
	// These are of the most urgent job that needs some of it.
	class       satlink.Class
	rank        int64
	isCause     bool
	message     []byte // Once it has gone to the link.
	number      uint64 // That message's.
	isGathering bool   // Its round has yet to go.
	// edition is the least that the piece must have.
	edition uint64
	doubted bool
	// isBlind says that it is doubted only because the Welcome has yet to come.
	isBlind bool
	// reclaimed is the part that an alert has since taken over. That one's pulls now answer for it.
	reclaimed sample.Spans
}

func newScheduler(have []records.Have, rate func(sample.Group) float64) *scheduler {
	s := &scheduler{rate: rate, groups: map[sample.Group]*shipped{}, pulls: map[*pull]bool{}, costs: map[sample.KindID]float64{}, pieceLimit: largestPiece, linkBits: roomyBits}
	s.known = sample.Spans{{From: -sample.Forever, To: sample.Forever}}
	for _, h := range have {
		s.groups[h.Group] = &shipped{taken: h.Spans, saved: h.Spans, filled: h.Spans}
	}
	return s
}

func (s *scheduler) group(g sample.Group) *shipped {
	if s.groups[g] == nil {
		s.groups[g] = &shipped{}
	}
	return s.groups[g]
}

func (s *scheduler) setCuts(now sample.Time, cuts []*cut.Cut, groups func(*plan.Part) []sample.Group) {
	old, hasOtherLate := s.cuts, false
	s.cuts, s.jobs = make(map[string]*shipment, len(cuts)), make([]*job, 0, len(s.jobs))
	for _, c := range cuts {
		sh := old[c.ID]
		if sh == nil || sh.Rev != c.Rev {
			sh = &shipment{Cut: c, jobs: s.jobsOf(c, sh, now, groups)}
			sh.tasters, hasOtherLate = s.tasters(sh.jobs), hasOtherLate || slices.ContainsFunc(sh.jobs, (*job).isLate)
		}
		s.cuts[c.ID], s.jobs = sh, append(append(s.jobs, sh.jobs...), sh.tasters...)
	}
	for id, sh := range old {
		if s.cuts[id] != sh {
			for _, j := range slices.Concat(sh.jobs, sh.tasters) {
				j.isReplaced, hasOtherLate = true, hasOtherLate || j.isLate()
			}
		}
	}
	if s.hurryAt = 0; hasOtherLate || old == nil { // A Welcome has every job begin again.
		s.reopen()
	}
	s.mayInquire = true
	s.findNextStops()
	s.dropPaid()
	s.sortJobs()
}

// dropPaid keeps a backlog's thousands of late spans out of every later look.
func (s *scheduler) dropPaid() {
	s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool { return j.isPaid })
}

// isPaid reports whether a job is of late samples, and headquarters has acknowledged them all.
func (s *scheduler) isPaid(j *job) bool {
	return j.isLate() && j.passed >= j.Span.To && !slices.ContainsFunc(j.groups, func(g sample.Group) bool { return !s.group(g).saved.Covers(j.Span) })
}

// newJob returns one for the want at some place in a cut. It takes over from the last revision's, if that was for the same late samples.
func newJob(c *cut.Cut, at int, last *shipment, groups func(*plan.Part) []sample.Group) *job {
	want := &c.Wants[at]
	if last != nil && at < len(last.jobs) {
		j := last.jobs[at]
		isAlike := j.Edition == want.Edition && j.Replaces == want.Replaces && j.Span == want.Span && j.Exact == want.Exact
		if j.isPaid && isAlike && slices.Equal(j.Turbines, want.Turbines) && slices.Equal(j.Kinds, want.Kinds) {
			return &job{Want: *want, groups: j.groups, passed: j.passed, isPaid: true}
		}
	}
	return &job{Want: *want, groups: groups(&want.Part)}
}

func (s *scheduler) sortJobs() {
	// Of one picture's parts, the causes come first in the cut and stay first.
	slices.SortStableFunc(s.jobs, func(a, b *job) int { return cmp.Compare(a.rank, b.rank) })
}

// jobsOf weighs each want by all that its crowd wants, if that is more than its own picture.
// A rule that fires on every turbine then doesn't hold up a lone alert.
func (s *scheduler) jobsOf(c *cut.Cut, last *shipment, now sample.Time, groups func(*plan.Part) []sample.Group) []*job {
	jobs := make([]*job, len(c.Wants))
	for i := range c.Wants {
		jobs[i] = newJob(c, i, last, groups)
	}
	mostCauses := map[int]float64{} // By rule.
	windows := loneWindows{}        // Late samples' crowds come after their rule's others.
	for _, crowd := range slices.Backward(crowdsOf(jobs)) {
		all, causes := s.samplesOf(crowd)
		if rule := crowd[0].Rule; crowd[0].Edition == 0 {
			mostCauses[rule] = max(mostCauses[rule], causes)
		} else { // Late ones have no more hurry than the rest of theirs.
			causes = max(causes, mostCauses[rule])
		}
		for _, j := range crowd {
			if all >= cut.Heavy {
				j.Weight = max(j.Weight, int64(all))
			}
			if j.Weight >= cut.Heavy {
				j.groups = acrossTurbines(j.groups)
			}
			windows.note(j)
			j.rank = j.plainRank()
			if j.Cause {
				s.rankCauses(j, causes)
			}
			if j.ByHand {
				j.rank += int64(byHandLast)
			}
			if records.IsLinkedSnapshot(c.ID) { // And those behind what people wait for.
				j.rank += int64(byHandLast)
			}
			isRelayed := j.Rule == 0 && !j.ByHand // Its way through headquarters has been its pause.
			if j.Weight >= cut.Heavy && j.Span.To-now > plan.After/2 && !isRelayed {
				j.wakeAt = now + stormPause
			}
		}
	}
	closeTogether(jobs)
	s.markBunches(jobs)
	return jobs
}

// dueAt is when a picture comes to wait for the job.
func (j *job) dueAt() sample.Time { return max(j.Span.To, j.neededAt) }

func (j *job) plainRank() int64 { return int64(j.dueAt()) + j.Weight*rankPerSample }

func (j *job) isLate() bool { return j.Edition != 0 }

func (j *job) isOnTime(now sample.Time) bool { return now-j.dueAt() <= 2*near }

// stops returns how far the job can ship at now, and when it can next ship further.
func (j *job) stops(now sample.Time, linkBits float64) (stop, next sample.Time) {
	stops := lightStops
	switch {
	case j.Weight >= cut.Heavy:
		stops = heavyStops
	case j.isBunched:
		stops = bunchStops
	case linkBits < slowBits:
		stops = slowStops
	case linkBits >= fastBits:
		stops = fastStops
	}
	for _, before := range stops {
		at := j.end() - before
		if now < at-askEarly {
			return stop, at - askEarly
		}
		stop = at
	}
	if at := j.Span.To - askEarly; now < at {
		return stop, at
	}
	return j.Span.To, sample.Forever
}

// class puts the end of a picture that is on time ahead of all bulk, with redundancy.
// Related streams give that up while causes are held up.
func (j *job) class(now sample.Time, givesWay bool) satlink.Class {
	if j.ByHand || givesWay || j.neededAt-now > near {
		return satlink.Bulk
	}
	isEnding := j.end()-j.stop <= near || j.isBunched && j.Span.To-j.stop <= bunchNear
	if isEnding && j.isOnTime(now) && (j.Weight < cut.Heavy || j.end()-j.passed <= near) {
		return satlink.Tail
	}
	return satlink.Bulk
}

// next returns the pulls to start now, and when to call again if nothing happens. It
// keeps about room bytes ready for the link: queued gives those that the link has.
func (s *scheduler) next(now sample.Time, room int, queued func(satlink.Class, int64) int) (pulls []*pull, wakeAt sample.Time) {
	wakeAt = sample.Forever
	full, arePaid, causesWait := false, false, s.causesQueued(now, queued)
	heldUp := s.causesWait != 0 && now-s.causesWait > causesPatience
	for _, j := range s.jobs {
		if now >= j.wakeAt {
			if s.awaitsHoldings(j) {
				continue
			}
			var next sample.Time
			j.stop, next = j.stops(now, s.linkBits)
			next = j.closeNow(now, next, func() sample.Time { return s.timeFor(queued(satlink.Bulk, j.rank)) })
			class := j.class(now, heldUp && !s.goesFirst(j) && !s.lacksOnlyItsEnd(j))
			if class == satlink.Tail {
				s.clearWay(j, now, queued)
			}
			if !full || class == satlink.Tail {
				free := func() int { return room - queued(class, j.rank) - s.pullsAhead(j, class, now) }
				if s.fill(j, now, class, free, &pulls) {
					j.cursor, j.passed, j.wakeAt = 0, j.stop, min(next, now+rescanEvery, j.retryAt)
					j.isPaid = s.isPaid(j)
					arePaid = arePaid || j.isPaid
				} else if class == satlink.Bulk {
					full, causesWait = true, causesWait || s.goesFirst(j)
				}
			}
		}
		wakeAt = min(wakeAt, j.wakeAt)
	}
	if arePaid {
		s.dropPaid()
	}
	if s.causesWait = cmp.Or(s.causesWait, now); !causesWait {
		s.causesWait = 0
	}
	return pulls, wakeAt
}

// mostPulls returns how many may be under way, for a job to begin another. A storm's may all be waiting at one busy holder.
func (j *job) mostPulls(class satlink.Class) int {
	switch {
	case j.Weight >= cut.Heavy || j.ByHand:
		return maxPulls
	case class == satlink.Bulk:
		return 2 * maxPulls
	}
	return math.MaxInt
}

// pullsAhead returns the bytes of the pulls under way that will cross before a job's. A short picture leaves
// out those that a holder has kept waiting, or one busy edge would leave the link idle.
func (s *scheduler) pullsAhead(j *job, class satlink.Class, now sample.Time) (bytes int) {
	for p := range s.pulls {
		isKeptWaiting := j.isLone() && now-p.began > slowPull
		if (p.class < class || p.class == class && p.rank <= j.rank) && !isKeptWaiting {
			bytes += p.bytes
		}
	}
	return bytes
}

// fill goes on with a pass over the job's groups, and reports whether it came to the end.
// Most passes find nothing to pull, and so never ask how many bytes the link has room for.
func (s *scheduler) fill(j *job, now sample.Time, class satlink.Class, room func() int, pulls *[]*pull) bool {
	free, hasAsked := 0, false
	if j.cursor == 0 {
		j.retryAt = sample.Forever
	}
	for ; j.cursor < len(j.groups); j.cursor++ {
		g := j.groups[j.cursor]
		sh := s.group(g)
		due, blindUntil := s.shippable(j, g, class, now)
		if class == satlink.Tail && j.Weight < cut.Heavy && (j.isLone() || j.neededAt != 0) {
			sh.endingUntil = now + near
		}
		if !j.ByHand {
			sh.reclaim(due)
			s.promoted = append(s.promoted, sh.promote(j, due, class)...)
		}
		s.forgetArrived(sh)
		if sh.release(now); j.Weight < cut.Heavy {
			j.retryAt = min(j.retryAt, sh.firstRetry(due))
		}
		if due = sh.ownPart(j, due, now); due.Empty() || sh.taken.Covers(due) {
			continue
		}
		for _, hole := range sh.wanting(due, blindUntil) {
			if j.least != 0 && hole.From > now {
				break // It follows another job's pull, which may end sooner.
			}
			for pieces := s.piecesIn(g, hole); pieces > 0; pieces-- {
				if !hasAsked {
					free, hasAsked = room(), true
				}
				if free <= 0 || len(s.pulls) >= j.mostPulls(class) {
					return false
				}
				p := &pull{job: j, group: g, span: sample.Span{From: hole.From, To: hole.From + hole.Len()/pieces}, class: class, rank: j.rank, isCause: j.Cause}
				p.edition, p.doubted = s.editionOf(g, p.span), sh.doubted.Covers(p.span)
				if p.span.To <= blindUntil && !p.doubted {
					p.doubted, p.isBlind = true, true
				}
				if p.doubted && sh.awaitsEarlier(p) && !s.mayFollow(sh, p, now) {
					// Headquarters may have these very samples now, and yet replace them by the piece that is on its way.
					hole.From, sh.taken = p.span.To, sh.taken.Add(p.span)
					s.retry(p, sample.Spans{p.span}, now+answerPause)
					continue
				}
				p.least = j.leastOf(p)
				if p.bytes, p.began = pieceOverhead, now; !p.doubted { // Of that, only a digest is likely to cross.
					p.bytes += s.guess(g, sample.Span{From: p.span.From, To: p.least})
				}
				hole.From, free, sh.taken = p.span.To, free-p.bytes, sh.taken.Add(p.span)
				s.pulls[p], *pulls = true, append(*pulls, p)
				sh.underWay = append(sh.underWay, p)
				if j.ByHand {
					sh.lend(p)
				}
			}
		}
	}
	return true
}

func (s *scheduler) retry(p *pull, spans sample.Spans, at sample.Time) {
	sh := s.group(p.group)
	sh.retries = append(sh.retries, retry{spans.Minus(p.reclaimed), at})
	if !p.job.isReplaced && !p.job.isPaid || p.job.Weight >= cut.Heavy {
		p.job.wakeAt, p.job.retryAt = min(p.job.wakeAt, at), min(p.job.retryAt, at)
		return
	}
	for _, j := range s.jobs { // After a failure, cuts are revised several times within one pull.
		if j.Weight < cut.Heavy && !j.Span.Clip(p.span).Empty() && slices.Contains(j.groups, p.group) {
			j.wakeAt = min(j.wakeAt, at)
		}
	}
}

// failed notes that a pull brought nothing. One that has waited at its holder since it was asked goes again at once.
func (s *scheduler) failed(p *pull, asked sample.Time) {
	delete(s.pulls, p)
	s.retry(p, sample.Spans{p.span}, asked+100*sample.Millisecond)
}

// pulled notes a piece, and reports whether it says anything that has not been sent.
func (s *scheduler) pulled(p *pull, piece *records.Piece, edition uint64, now sample.Time) bool {
	delete(s.pulls, p)
	if sh := s.group(p.group); sh.isPassedOver(piece, edition) || sh.awaitsSeam(piece, now) || !p.doubted && sh.awaitsNeighbour(piece, now) {
		s.retry(p, sample.Spans{p.span}, now+sample.Second)
		return false
	}
	sh, settled := s.group(p.group), piece.Settled()
	sh.keepUndated(piece)
	sh.inherited = records.CutGaps(sh.inherited, sample.Spans{piece.Span})
	sh.doubtedThrough = max(sh.doubtedThrough, endOf(sh.doubted))
	if p.doubted {
		sh.replacing = sh.replacing.Union(piece.Filled())
	}
	sh.filled, sh.doubted = sh.filled.Union(piece.Filled()), sh.doubted.Minus(piece.Filled().Minus(p.reclaimed))
	outdated := s.outdated(piece, edition)
	if len(outdated) > 0 {
		sh.doubt(outdated)
		s.retry(p, outdated, now)
	}
	news := len(settled) > 0
	sh.forgetTold(settled)
	var told sample.Spans
	for _, gap := range piece.Gaps {
		switch {
		case !gap.Open:
		case !sh.hasTold(gap):
			sh.tell(gap)
			told.Put(gap.Span)
			news = true
		case !sh.isOnItsWay(gap.Span): // Headquarters may have it from a piece that was outdated.
			told.Put(gap.Span)
			sh.open = sh.open.Union(outdated.Holes(gap.Span))
		}
	}
	// A span gets one retry. A second would send again what the first had filled.
	if open := settled.Holes(piece.Span).Minus(outdated); len(open) > 0 {
		s.retryGaps(p, piece, open, told, now)
	}
	if news {
		sh.unanswered = append(sh.unanswered, sentPiece{piece.Span, edition})
		s.noteSeams(piece.Seams(), edition)
		sh.noteTakenBack(piece, edition)
	}
	return news
}

// refused notes that a piece did not match its digest, so that headquarters has stored its samples as an open gap.
func (s *scheduler) refused(p *pull, piece *records.Piece, edition uint64, now sample.Time) {
	stored, lost := *piece, piece.Filled()
	stored.Gaps = slices.Clone(piece.Gaps)
	for _, span := range lost {
		stored.Gaps = append(stored.Gaps, records.Gap{Span: span, Open: true})
	}
	s.saved(&stored, edition)
	sh := s.group(p.group)
	sh.filled = sh.filled.Minus(lost)
	sh.forgetTold(lost)
	s.retry(p, lost, askAgainAt(piece.Span, now))
}

func (s *scheduler) answered(sh *shipped, sent sentPiece) {
	if i := slices.Index(sh.unanswered, sent); i >= 0 {
		sh.unanswered = slices.Delete(sh.unanswered, i, i+1)
		s.forgetArrived(sh)
	}
}

// saved notes headquarters' acknowledgement of a piece.
func (s *scheduler) saved(piece *records.Piece, edition uint64) {
	sh := s.group(piece.Group)
	s.answered(sh, sentPiece{piece.Span, edition})
	outdated := s.outdated(piece, edition)
	sh.forgetByHand(sample.Spans{piece.Span})
	sh.closeSeams(piece.Filled(), edition)
	sh.replacing = sh.replacing.Minus(sample.Spans{piece.Span})
	settled := piece.Settled().Minus(outdated)
	sh.taken, sh.saved = sh.taken.Union(settled), sh.saved.Union(settled) // An alert may have reclaimed it, and not yet pulled it.
	if current := piece.Filled().Minus(outdated); len(sh.doubted) > 0 {
		sh.filled, sh.doubted = sh.filled.Union(current), sh.doubted.Minus(current)
	}
	for _, gap := range piece.Gaps {
		if gap.Open {
			sh.open = sh.open.Union(outdated.Holes(gap.Span))
		}
	}
}

// forget drops what is known of times that no cut, open or to come, can want.
func (s *scheduler) forget(wanted sample.Spans) {
	unwanted := wanted.Holes(sample.Span{To: sample.Forever})
	s.known, s.mayInquire = s.known.Minus(unwanted), true
	s.writeOff(unwanted)
	for g, sh := range s.groups {
		sh.taken, sh.saved, sh.open = sh.taken.Minus(unwanted), sh.saved.Minus(unwanted), sh.open.Minus(unwanted)
		sh.filled, sh.doubted = sh.filled.Minus(unwanted), sh.doubted.Minus(unwanted)
		sh.gapped, sh.takenBack = sh.gapped.Minus(unwanted), sh.takenBack.Minus(unwanted)
		sh.forgetByHand(unwanted)
		sh.closeSeams(unwanted, math.MaxUint64)
		sh.retries = slices.DeleteFunc(sh.retries, func(r retry) bool { return len(r.spans.Minus(unwanted)) == 0 })
		sh.forgetTold(unwanted)
		if sh.inherited = records.CutGaps(sh.inherited, unwanted); len(sh.taken)+len(sh.open)+len(sh.told)+len(sh.inherited)+len(sh.doubted) == 0 {
			delete(s.groups, g)
		}
	}
}

// wanted returns the times that the farm may still ship, if no new cut goes back beyond since.
func wanted(cuts []*cut.Cut, since sample.Time) sample.Spans {
	spans := sample.Spans{{From: since, To: sample.Forever}}
	for _, c := range cuts {
		for _, want := range c.Wants {
			spans = spans.Add(want.Span)
		}
	}
	return spans
}
