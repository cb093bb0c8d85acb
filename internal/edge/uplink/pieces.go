package uplink

import (
	"context"
	"maps"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// sendPieces keeps about a second of the link's time ready to go.
func (s *session) sendPieces(ctx context.Context) error {
	const busyPoll = 25 * sample.Millisecond
	timer := time.NewTimer(0)
	defer timer.Stop()
	moreChecks, restedAt := sample.Forever, time.Now()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.pump:
		case <-timer.C:
		}
		s.mu.Lock()
		ready := s.scheduler != nil && s.awaited.count() < maxUnsaved
		hasNoCuts := ready && s.scheduler.cuts == nil
		s.mu.Unlock()
		if !ready {
			continue
		}
		// A backlog can make cuts of tens of thousands of wants, and change them many times a second. More changes then share one look.
		if (hasNoCuts || time.Until(restedAt) <= 0) && (s.newCuts.Swap(false) || sample.Now() >= moreChecks) {
			moreChecks, restedAt = s.takeCuts()
		}
		now := sample.Now()
		s.mu.Lock()
		s.tellUpdated()
		if err := s.sendChecked(); err != nil {
			s.mu.Unlock()
			return err
		}
		s.scheduler.setLink(now, s.conn.Rate())
		pulls, wakeAt := s.scheduler.next(now, min(int(s.conn.Rate()/8), 8<<20)+32<<10, s.conn.Queued)
		for _, p := range s.scheduler.takePromoted() {
			s.conn.Promote(p.message, p.flaggedClass(), p.rank)
		}
		s.watchEndings(ctx, pulls)
		needs := needsOf(pulls, now)
		if until := s.scheduler.bulkHeldUntil; until > now {
			s.conn.HoldBulk(time.Duration(until - now))
		}
		inquiry, pause := s.scheduler.inquiry(), pauseAfter(now.UTC(), len(s.scheduler.jobs))
		s.mu.Unlock()
		if len(inquiry) > 0 {
			if err := s.conn.Send(records.Pack(records.Up{Inquiry: inquiry}), satlink.Tail, 0); err != nil {
				return err
			}
		}
		if err := s.answerCuts(now); err != nil {
			return err
		}
		for i, p := range pulls {
			s.work.Go(func() error { return s.sendPiece(sched.By(ctx, needs[i].Class, needs[i].Due), p) })
		}
		if s.newCuts.Load() {
			wakeAt = min(wakeAt, now+sample.Time(time.Until(restedAt)))
		}
		if wakeAt = min(wakeAt, moreChecks); wakeAt <= now {
			wakeAt = now + busyPoll
		}
		if timer.Reset(time.Duration(min(wakeAt-now, sample.Hour))); pause > 0 {
			chans.Sleep(ctx, pause)
		}
	}
}

// pauseAfter returns how long answers gather after a look at some jobs. Each piece calls for a look at all of them,
// so a backlog's tens of thousands would else take a whole processor. With fewer, no picture waits.
func pauseAfter(began time.Time, jobs int) time.Duration {
	const manyJobs, mostPerJob, longest = 1000, time.Microsecond, 25 * time.Millisecond
	if jobs < manyJobs {
		return 0
	}
	return min(chans.GatherAfter(began), time.Duration(jobs)*mostPerJob, longest)
}

// needsOf keeps a storm's late spans from passing for the ends of windows. Holders give the other pulls their classes.
// A short picture's are due from its window's start, so they pass the hundreds that a storm keeps waiting at a busy holder.
func needsOf(pulls []*pull, now sample.Time) (needs []sched.Need) {
	for _, p := range pulls {
		need := sched.Need{Class: sched.Past, Due: now.UTC()}
		if p.class == satlink.Bulk && p.job.Weight >= cut.Heavy && p.edition != 0 {
			need.Class = sched.Snapshots
		}
		if !p.job.ByHand {
			need.Due = min(now, sample.Time(p.job.plainRank())-plan.Before-plan.After).UTC()
		}
		needs = append(needs, need)
	}
	return needs
}

// takeCuts gives the scheduler the ledger's. It returns when more checks are due, and when that work has had its rest.
func (s *session) takeCuts() (moreChecks sample.Time, restedAt time.Time) {
	var outdated map[records.AlertID]state.Outdated
	var relayed map[string]int
	var doubts []state.Doubt
	var overdue map[records.AlertID]int
	s.Farm.Read(func(farm *state.State) {
		outdated, moreChecks = farm.Checkable(sample.Now())
		overdue = farm.Overdue(sample.Now() + near)
		relayed, doubts = maps.Clone(farm.Relayed), farm.Doubts
	})
	cuts, groups := s.cuts()
	s.mu.Lock()
	defer s.mu.Unlock()
	began := time.Now()
	s.scheduler.setCuts(sample.Now(), cuts, groups)
	s.scheduler.setOutdated(outdated, groups)
	s.relayed, s.doubts, s.overdue = relayed, doubts, overdue
	// Just after a failure, most of that time is spent waiting for a processor, and pictures wait for the next look.
	const restPerJob = 200 * time.Microsecond
	return moreChecks, time.Now().Add(min(chans.GatherAfter(began), time.Duration(len(s.scheduler.jobs))*restPerJob))
}

func (s *session) sendPiece(ctx context.Context, p *pull) error {
	asked := sample.Now()
	piece, mark, err := s.Farm.PullOn(ctx, p.group, sample.Span{From: p.span.From, To: p.least}, p.span.To, p.edition)
	if err := s.awaitLead(ctx); err != nil {
		return err
	}
	told := mark
	s.Farm.Read(func(farm *state.State) { told.Edition = farm.Era.Edition(mark.Edition) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.scheduler.failed(p, asked)
		chans.Signal(s.pump)
		return nil
	}
	if len(s.scheduler.pulls) == maxPulls/2 || len(s.scheduler.pulls) == 1 {
		chans.Signal(s.pump)
	}
	if s.scheduler.measure(p, &piece, sample.Now()) {
		chans.Signal(s.pump)
	}
	after, isPutOff := s.scheduler.putOff(p, &piece, sample.Now())
	if isPutOff || s.scheduler.splitSaved(p, sample.Now()) || s.scheduler.splitLarge(p, &piece, sample.Now()) || s.scheduler.splitDoubted(p, &piece, sample.Now()) {
		chans.Signal(s.pump)
		return nil
	}
	if p.doubted {
		s.noteLost(&piece)
	}
	if !s.scheduler.pulled(p, &piece, mark.Edition, sample.Now()) {
		return nil
	}
	meaning := unsaved{piece: &records.Piece{Group: piece.Group, Span: piece.Span, Gaps: piece.Gaps}, edition: mark.Edition}
	meaning.instead = func() error {
		s.scheduler.refused(p, meaning.piece, mark.Edition, sample.Now())
		return nil
	}
	short, period := piece.WithoutRate()
	short, timed := short.WithoutTimed()
	if s.skills.TakesRounds && !p.doubted && (p.class == satlink.Tail || len(piece.Data) < leastRound && !p.job.ByHand) {
		short.Mark = told
		return s.gather(ctx, p, meaning, records.Shipped{Piece: short, Period: period, Timed: timed})
	}
	send := func() error {
		up := records.Up{N: s.awaited.add(meaning), Pieces: []records.Piece{short}, Marks: []records.Mark{told}, Period: period, Timed: timed}
		return s.sendFor(up, p)
	}
	if !p.doubted || piece.HasGaps() {
		return send()
	}
	asking := meaning
	if asking.instead = send; len(after) > 0 {
		asking.instead = func() error {
			s.scheduler.unchecked(p, mark.Edition, sample.Now())
			return nil
		}
	}
	check := records.Check{Group: piece.Group, Span: piece.Span, Digest: mark.Digest}
	up := records.Up{N: s.awaited.add(asking), After: after, Check: &check, Notes: short.Gaps, Marks: []records.Mark{told}, Period: period, Timed: timed}
	return s.sendFor(up, p)
}

// sendFor sends the message of some pulls, which are of one round. It needs s.mu held.
func (s *session) sendFor(up records.Up, pulls ...*pull) error {
	message, all := encode(&up), *pulls[0]
	for _, p := range pulls {
		p.message, p.number, p.isGathering = message, up.N, false
		all.class, all.rank, all.isCause = min(all.class, p.class), min(all.rank, p.rank), all.isCause || p.isCause
	}
	class, rank := all.flaggedClass(), all.rank
	if len(s.overdue) > 0 {
		chans.Signal(s.pump)
	}
	switch w, isLeaders := s.conn.(*watched); {
	case isLeaders && pulls[0].doubted: // Headquarters would drop a copy, since it has something of that span.
		return w.Conn.Send(message, class, rank)
	case isLeaders && s.Copies == LateCopies && pulls[0].endsLone():
		return w.sendBothWays(message, class, rank, s.liveSpare(quietAfter))
	}
	return s.conn.Send(message, class, rank)
}

// encode compresses a message of pieces if it has gaps or notes. A backlog's can outweigh its samples, and repeat one another.
func encode(up *records.Up) []byte {
	if len(up.Notes) > 0 || up.Round != nil && len(up.Round.Gaps) > 0 || len(up.Pieces) > 0 && len(up.Pieces[0].Gaps) > 1 {
		return records.Pack(up)
	}
	return records.Marshal(up)
}

// flaggedClass also says whether the piece is of causes, which a metered link carries too.
func (p *pull) flaggedClass() satlink.Class {
	if p.isCause {
		return p.class | satlink.Cause
	}
	return p.class
}
