package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

const (
	meanRule = "read gearbox oil temp | rolling mean 10s | alert if above 50 | snapshot only power"
	grace    = 10 * time.Second
)

// marking connects a farm whose test chooses its marks.
func (r *rig) marking(id int) *farm {
	f := r.farm(id)
	f.revises, f.marksItself = true, true
	f.connect(r.any(), records.Hello{})
	return f
}

func (f *farm) ship(edition uint64, pieces ...records.Piece) {
	f.r.Helper()
	f.send(records.Up{Pieces: pieces, Marks: marksOf(pieces, edition)})
}

// causes returns the one group that an alert's rule reads, with the samples at some times turned bad.
func (r *rig) causes(scope *assemble.Scope, bad ...sample.Time) (records.Piece, sample.Run) {
	g := scope.Groups()[0]
	run := snapshottest.Run(r.cat, g.Place, g.Span)
	run.Quality = make([]byte, run.Count*run.Sensors)
	for _, t := range bad {
		run.Quality[(run.RowsThrough(t)-1)*run.Sensors] = byte(sample.Bad)
	}
	return snapshottest.Piece(g.Group, g.Span, run), run
}

// judge gives an alert the value and seals that a farm finds in its causes.
func (r *rig) judge(scope *assemble.Scope, edition uint64, causes ...sample.Run) {
	a, c := scope.Alert, &scope.Rule.Plan.Condition
	a.Standing, a.Seals = records.Confirmed, nil
	a.Rev++
	var encoded []byte
	for _, run := range causes {
		encoded = run.Append(encoded)
		if rows := run.RowsThrough(a.Time); rows > 0 {
			a.Value = run.Value(rows-1, 0)
		}
	}
	read := func(sample.Group) []byte { return encoded }
	for _, streams := range stage.Recompute(c, r.cat, a.Farm, a.Key, scope.Window, 0, read, nil) {
		a.Seals = append(a.Seals, records.Seal{Through: scope.Window.To, Sum: stage.Sum(streams), Edition: edition, By: "e2"})
		a.Value = streams[0].Points[slices.IndexFunc(streams[0].Points, func(p sample.Point) bool { return p.Time == a.Time })].Value
	}
}

// judged raises a confirmed alert of the past whose value follows from its samples.
func (f *farm) judged(rule *records.Rule, ago sample.Time) *assemble.Scope {
	scope := f.r.alert(rule, 1, 1, (sample.Now()-ago)/sample.Second*sample.Second)
	_, run := f.r.causes(scope)
	f.r.judge(scope, 1, run)
	f.raise(scope)
	return scope
}

func (r *rig) badSamples(scope *assemble.Scope, revision int) (n int) {
	for run := range sample.Runs(must.Get(r.picture(r.any(), scope, revision).Runs(scope.Groups()[0].Place))) {
		for _, q := range run.Quality {
			n += int(q)
		}
	}
	return n
}

func (f *farm) stays(scope *assemble.Scope, revision int) {
	f.r.Helper()
	f.wait(time.Minute)
	if v := f.verdict(scope); v.Revision != revision {
		f.r.Fatalf("the verdict is %+v, want revision %d", v, revision)
	}
}

func TestNothingIsCompleteWithoutItsMarkers(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(meanRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces[0])
		f.send(records.Up{Pieces: pieces[1:]})
		f.wait(4 * time.Minute)
		f.awaitVerdict(scope, records.Partial, 1, time.Minute)
		p := r.picture(r.any(), scope, 1)
		if reasons(p) != "marker_not_arrived" || slices.ContainsFunc(p.Missing, func(m assemble.Missing) bool { return m.Step > 0 }) {
			r.Errorf("with no marker on a related stream, the record lacks %+v", p.Missing)
		}
		if have := f.connect(r.any(), records.Hello{Wanted: sample.Spans{scope.Window}}).Have; len(have) != 1 {
			r.Errorf("headquarters says that it has %+v", have)
		}
		f.ship(1, pieces[1:]...)
		f.awaitVerdict(scope, records.Complete, 2, promptly)

		p = r.picture(r.any(), scope, 2)
		// What is remembered of the first revision must not stand in for the second.
		var channels assemble.Channels
		first := r.picture(r.any(), scope, 1)
		if c := must.Get(channels.Of(first, first.Groups()[1])); len(c.Passes) > 0 {
			r.Errorf("in the first revision, the channel is %+v", c)
		}
		c := must.Get(channels.Of(p, p.Groups()[1]))
		run := snapshottest.Run(r.cat, c.Place, c.Span)
		if len(c.Passes) != 1 || c.Passes[0].By != "e1" || c.Passes[0].Span != scope.Window || c.Digest != snapshottest.Marked(pieces[1], 1).Mark.Digest ||
			len(c.Positions) != 1 || c.Positions[0].First != run.Seq || c.Positions[0].Last != run.Seq+uint64(run.Count-1) {
			r.Errorf("the channel is %+v", c)
		}
	})
}

func TestALaterEditionRevisesOnlyWhatItChanges(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.marking(1)
		early, late := f.judged(rule, 65*sample.Second), f.judged(rule, 60*sample.Second)
		both := assemble.Union([]*assemble.Scope{early, late})
		f.ship(1, r.pieces(both, 1, always)...)
		f.awaitVerdict(early, records.Complete, 1, promptly)
		f.awaitVerdict(late, records.Complete, 1, promptly)

		f.ship(2, r.pieces(both, 1, always)...)
		f.stays(late, 1)

		changed, _ := r.causes(both, late.Window.To-sample.Second)
		f.ship(4, changed)
		f.awaitVerdict(late, records.Complete, 2, promptly)
		overtaken, _ := r.causes(both, early.Window.To, late.Window.To)
		f.ship(3, overtaken)
		f.connect(r.any(), records.Hello{Wanted: sample.Spans{both.Window}})
		f.stays(late, 2)
		f.stays(early, 1)
		if first, second := r.badSamples(late, 1), r.badSamples(late, 2); first != 0 || second != 1 {
			r.Errorf("the revisions have %d and %d changed samples", first, second)
		}
	})
}

// The sample after the window shows whether the numbers jump at its end.
func TestALaterEditionBesideAWindowCanReviseIt(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces, end := r.pieces(scope, 1, always), scope.Window.To
		g, after := scope.Groups()[0], sample.Span{From: end, To: end + sample.Second}
		run := snapshottest.Run(r.cat, g.Place, g.Span.Hull(after))
		inside, beyond := run.Clip(sample.Span{To: end - sample.Second}), run.Clip(after)
		pieces[0] = snapshottest.Piece(g.Group, g.Span.Hull(after), inside, beyond)
		f.ship(1, pieces...)
		f.awaitVerdict(scope, records.Partial, 1, time.Minute)

		beyond.Seq = inside.Seq + uint64(inside.Count)
		f.ship(2, snapshottest.Piece(g.Group, after, beyond))
		f.awaitVerdict(scope, records.Partial, 2, time.Minute)
		if m := r.picture(r.any(), scope, 2).Missing; m[0].Reason != records.SourceSilent {
			r.Errorf("it lacks %+v", m)
		}
	})
}

// lateSeconds is the first seconds of an alert's causes, each as a piece with one sample changed.
func (r *rig) lateSeconds(scope *assemble.Scope, count int) (pieces []records.Piece) {
	for i := range sample.Time(count) {
		span := sample.Span{From: scope.Window.From + i*sample.Second, To: scope.Window.From + (i+1)*sample.Second}
		piece, run := r.causes(scope, span.To)
		pieces = append(pieces, snapshottest.Piece(piece.Group, span, run.Clip(span)))
	}
	return pieces
}

func TestABacklogsPiecesDoNotQueueForTheirAlert(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Complete, 1, promptly)

		r.any().disk.Slow(200 * time.Millisecond)
		defer r.any().disk.Slow(0)
		var posted []uint64
		for _, piece := range r.lateSeconds(scope, 25) {
			posted = append(posted, f.post(records.Up{Pieces: []records.Piece{piece}, Marks: []records.Mark{snapshottest.Marked(piece, 2).Mark}}))
		}
		r.await("the acknowledgements", 3*time.Second, func() bool {
			return !slices.ContainsFunc(posted, func(n uint64) bool { return !f.isSaved(n) })
		})
		f.wait(time.Minute)
		if changed := r.badSamples(scope, f.verdict(scope).Revision); changed != len(posted) {
			r.Errorf("the last revision has %d of %d late samples", changed, len(posted))
		}
	})
}

func TestAFinalRecordIsNotRevisedWithEveryLateMessage(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		pieces[1].Data, pieces[1].Gaps = nil, []records.Gap{{Span: pieces[1].Span, Reason: records.SourceDropped}}
		f.ship(1, pieces...)
		f.awaitVerdict(scope, records.Partial, 1, promptly)
		for _, piece := range r.lateSeconds(scope, 20) {
			f.ship(2, piece)
			time.Sleep(time.Second)
		}
		f.stays(scope, 4)
		if changed := r.badSamples(scope, 4); changed != 20 {
			r.Errorf("the last revision has %d of 20 late samples", changed)
		}
	})
}

func TestACheckSaysWhetherASpanMustComeAgain(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		check := func(p records.Piece) records.Up {
			return records.Up{Check: &records.Check{Group: p.Group, Span: p.Span, Digest: snapshottest.Marked(p, 1).Mark.Digest}}
		}
		differs := func(p records.Piece) {
			n := f.post(check(p))
			f.awaitDown("a refusal", func(d *records.Down) bool { return slices.Contains(d.Differs, n) })
			if f.isSaved(n) {
				r.Errorf("a check both passed and failed")
			}
		}
		first, _ := r.causes(scope)
		second, _ := r.causes(scope, scope.Window.To)
		differs(first)
		f.ship(1, first)
		f.send(check(first))
		differs(second)
		f.ship(2, second)
		f.send(check(second))
		differs(first)
	})
}

func TestACheckRenewsTheNotesOfASpanThatHasTheSameSamples(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		piece, _ := r.causes(scope)
		piece.Gaps = []records.Gap{records.Note(sample.Span{From: piece.Span.To - sample.Millisecond, To: piece.Span.To}, records.Sparse)}
		f.ship(1, piece)
		for i, notes := range [][]records.Gap{piece.Gaps, nil} {
			mark := snapshottest.Marked(piece, uint64(2+i)).Mark
			f.send(records.Up{Check: &records.Check{Group: piece.Group, Span: piece.Span, Digest: mark.Digest}, Notes: notes, Marks: []records.Mark{mark}})
			match := must.Get(assemble.Compare(r.any().Stored(), scope.Groups()[0].Place, piece.Span, mark.Digest))
			if !match.Same || match.Noted != (notes != nil) {
				r.Errorf("after a check with %d notes, its samples are the same: %t, and noted: %t", len(notes), match.Same, match.Noted)
			}
		}
	})
}

func TestAnAlteredPieceIsAskedForAgain(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces[1:]...)
		altered, _ := r.causes(scope, scope.Window.To)
		n := f.post(records.Up{Pieces: []records.Piece{altered}, Marks: []records.Mark{snapshottest.Marked(pieces[0], 1).Mark}})
		f.awaitDown("a refusal", func(d *records.Down) bool { return slices.Contains(d.Differs, n) })
		f.awaitVerdict(scope, records.Partial, 1, 2*grace)
		if p := r.picture(r.any(), scope, 1); reasons(p) != "digest_mismatch" || f.isSaved(n) {
			r.Errorf("the record lacks %+v", p.Missing)
		}
		f.ship(1, pieces[0])
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestAFinalGapOpensAgain(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces[1:]...)
		for i, open := range []bool{false, true, false} {
			gaps := []records.Gap{{Span: scope.Window, Reason: records.SourceSilent, Open: open}}
			f.ship(uint64(i+1), records.Piece{Group: pieces[0].Group, Span: scope.Window, Gaps: gaps})
			f.awaitVerdict(scope, records.Partial, i+1, time.Minute)
			if m := r.picture(r.any(), scope, i+1).Missing; m[0].Open != open {
				r.Errorf("revision %d lacks %+v", i+1, m)
			}
		}
		f.ship(4, pieces[0])
		f.awaitVerdict(scope, records.Complete, 4, promptly)
	})
}

func TestTheFarmsLastWordOnAGapCounts(t *testing.T) {
	type word struct {
		reason  records.Reason
		open    bool
		edition uint64
		// overtaken has it arrive after the next word. reconnects sends it on a new connection.
		overtaken, reconnects bool
	}
	const stale, last = records.DiskFailed, records.SourceSilent
	for name, words := range map[string][]word{
		"a reason that comes back":     {{reason: last, open: true}, {reason: stale, open: true}, {reason: last, open: true}},
		"in an earlier edition":        {{reason: stale, open: true, edition: 2}, {reason: last, open: true, edition: 1}},
		"final, in an earlier edition": {{reason: stale, open: true, edition: 2}, {reason: last, edition: 1}},
		"having overtaken another":     {{reason: stale, open: true, overtaken: true}, {reason: last, open: true}},
		"having overtaken a final one": {{reason: stale, overtaken: true}, {reason: last, open: true}},
		"on a new connection":          {{reason: stale, open: true, edition: 2}, {reason: last, open: true, reconnects: true}},
		"another reason that is final": {{reason: stale}, {reason: last}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				f := r.marking(1)
				scope := f.judged(r.rule(oilRule), sample.Minute)
				pieces := r.pieces(scope, 1, always)
				f.ship(1, pieces[1:]...)
				var held [][]byte
				for _, w := range words {
					if w.reconnects {
						f = r.marking(1)
					}
					piece := records.Piece{Group: pieces[0].Group, Span: scope.Window, Gaps: []records.Gap{{Span: scope.Window, Reason: w.reason, Open: w.open}}}
					f.sent++
					up := records.Up{N: f.sent, Pieces: []records.Piece{piece}, Marks: []records.Mark{snapshottest.Marked(piece, w.edition).Mark}}
					held = append(held, records.Pack(up))
					if w.overtaken {
						continue
					}
					for _, message := range slices.Backward(held) {
						f.pipe.up <- message
						f.wait(2 * time.Minute)
					}
					held = nil
				}
				revisions := must.Get(r.any().Revisions(r.Context(), scope.Alert.ID()))
				if m := r.picture(r.any(), scope, len(revisions)).Missing; m[0].Reason != last || m[0].Open != words[len(words)-1].open {
					r.Errorf("the record lacks %+v", m)
				}
			})
		})
	}
}

func TestChangesOfReasonDoNotHoldBackSamples(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces[1:]...)
		flap := func(i int) {
			reason := []records.Reason{records.SourceSilent, records.EdgesAway}[i%2]
			gaps := []records.Gap{{Span: scope.Window, Reason: reason, Open: true}}
			f.ship(1, records.Piece{Group: pieces[0].Group, Span: scope.Window, Gaps: gaps})
		}
		for i := range 6 {
			flap(i)
			f.awaitVerdict(scope, records.Partial, i+1, 5*time.Minute)
		}
		flap(6)
		f.stays(scope, 6)

		half := sample.Span{From: scope.Window.From, To: scope.Alert.Time}
		f.ship(1, snapshottest.Whole(r.cat, scope.Groups()[0].Place, half))
		f.awaitVerdict(scope, records.Partial, 7, 2*grace)
		flap(7)
		f.awaitVerdict(scope, records.Partial, 8, 4*grace)
	})
}

func TestLateSamplesAndTheirSealsComeInEitherOrder(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(meanRule), r.marking(1)
		for i, sealFirst := range []bool{false, true} {
			scope := f.judged(rule, sample.Time(i+1)*10*sample.Minute)
			first := *scope.Alert
			f.ship(1, r.pieces(scope, 1, always)...)
			f.awaitVerdict(scope, records.Complete, 1, promptly)

			piece, run := r.causes(scope, scope.Alert.Time-sample.Second)
			r.judge(scope, 2, run)
			halves := []func(){func() { f.ship(2, piece) }, func() { f.raise(scope) }}
			if sealFirst {
				slices.Reverse(halves)
			}
			halves[0]()
			f.wait(grace / 2)
			halves[1]()
			f.awaitVerdict(scope, records.Complete, 2, promptly)
			for n, want := range []*records.Alert{&first, scope.Alert} {
				if got := r.picture(r.any(), scope, n+1).Alert; got.Value != want.Value || got.Seals[0].Sum != want.Seals[0].Sum {
					r.Errorf("revision %d was checked against %+v, want %+v", n+1, got, want)
				}
			}

			r.judge(scope, 3, run)
			f.raise(scope)
			f.stays(scope, 2)
		}
	})
}

func TestABacklogAndItsSealsMakeOneRevision(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(meanRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces[1:]...)
		gaps := []records.Gap{{Span: pieces[0].Span, Reason: records.SourceSilent, Open: true}}
		f.ship(1, records.Piece{Group: pieces[0].Group, Span: pieces[0].Span, Gaps: gaps})
		f.stays(scope, 1)

		backlog, run := r.causes(scope, scope.Alert.Time-sample.Second)
		f.ship(2, backlog)
		f.wait(grace / 2)
		r.judge(scope, 2, run)
		f.raise(scope)
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestTheValueMustFollowUnlessTheAlertIsWithdrawn(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		for i, text := range []string{oilRule, meanRule} {
			scope := f.judged(r.rule(text), sample.Time(i+1)*sample.Minute)
			right := scope.Alert.Value
			f.ship(1, r.pieces(scope, 1, always)...)
			f.awaitVerdict(scope, records.Complete, 1, promptly)

			scope.Alert.Value, scope.Alert.Rev = 99, scope.Alert.Rev+1
			f.raise(scope)
			f.wait(grace / 2)
			if v := f.verdict(scope); v.Revision != 1 {
				r.Errorf("within the grace, the verdict is %+v", v)
			}
			f.awaitVerdict(scope, records.Partial, 2, 2*grace)
			if p := r.picture(r.any(), scope, 2); reasons(p) != "value_mismatch" {
				r.Errorf("the record lacks %+v", p.Missing)
			}

			scope.Alert.Standing, scope.Alert.Rev = records.Withdrawn, scope.Alert.Rev+1
			f.raise(scope)
			f.awaitVerdict(scope, records.Complete, 3, promptly)
			p := r.picture(r.any(), scope, 3)
			if value, ok := p.Recomputed(); !ok || value != right || p.Alert.Value != 99 {
				r.Errorf("the record shows %v and %v, want 99 and %v", p.Alert.Value, value, right)
			}
		}

		silent := r.alert(r.rule("read gearbox oil temp | alert if silent for 5s | snapshot only power"), 1, 2, sample.Now()-sample.Minute)
		silent.Alert.Standing, silent.Alert.Value = records.Confirmed, 5
		f.raise(silent)
		f.ship(1, r.pieces(silent, 1, always)...)
		f.awaitVerdict(silent, records.Complete, 1, promptly)
	})
}

func TestAValueThatTheFarmCannotJudgeAgainDiffersForGood(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(meanRule), sample.Minute)
		scope.Alert.Value, scope.Alert.Seals[0].Rebuilt = 99, true
		scope.Alert.Rev++
		f.raise(scope)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Partial, 1, promptly)
		if p := r.picture(r.any(), scope, 1); reasons(p) != "value_mismatch" || p.Missing[0].Open {
			r.Errorf("the record lacks %+v", p.Missing)
		}
	})
}

func TestTheQuorumsReturnEarnsAnAlertNoMoreTime(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
		pending := *scope.Alert
		pending.Snapshot, pending.Standing = "", records.Provisional
		messenger := r.farm(1)
		messenger.dial(r.any())
		messenger.send(records.Up{Hello: &records.Hello{Messenger: true}})
		messenger.send(records.Up{Alerts: []records.Alert{pending}})
		time.Sleep(4 * time.Minute)
		r.connected(1).raise(scope)
		time.Sleep(time.Minute)
		if a := must.Get(r.any().Alert(r.Context(), pending.ID())); a.ShownState() != api.Partial {
			r.Errorf("five minutes on, the alert is %s", a.ShownState())
		}
	})
}

func TestAFarmWithNoQuorumGetsARecordByTheDeadline(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(meanRule), 1, 1, sample.Now()/sample.Second*sample.Second)
		_, run := r.causes(scope)
		r.judge(scope, 1, run)
		pending := *scope.Alert
		pending.Snapshot, pending.Seals, pending.Standing, pending.DataFrom = "", nil, records.Provisional, pending.Time-sample.Second
		pending.RuleSum = r.any().Config().Rules[0].Sum()
		messengers := []*farm{r.farm(1), r.farm(1)}
		for _, m := range messengers {
			m.dial(r.any())
			m.send(records.Up{Alerts: []records.Alert{pending}}) // It has overtaken the hello.
			m.send(records.Up{Hello: &records.Hello{Messenger: true}})
		}
		time.Sleep(5 * time.Minute)
		a := must.Get(r.any().Alert(r.Context(), pending.ID()))
		before := r.picture(r.any(), scope, 1).Missing
		if a.ShownState() != api.Partial || a.Snapshot != "" || !slices.ContainsFunc(before, func(m assemble.Missing) bool { return m.Reason == assemble.NoQuorum }) {
			r.Fatalf("the alert is %+v, and lacks %+v", a, before)
		}
		if fleet := must.Get(r.any().Fleet(r.Context())); len(fleet.Farms) > 0 {
			r.Errorf("messengers make the farm look connected: %+v", fleet.Farms)
		}

		f := r.marking(1)
		messengers[0].dial(r.any())
		messengers[0].send(records.Up{Hello: &records.Hello{Messenger: true}})
		scope.Alert.Raised = sample.Now() // Its task finds it again when the quorum is back.
		f.raise(scope)
		messengers[1].send(records.Up{Alerts: []records.Alert{pending}})
		f.stays(scope, 1)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Complete, 2, promptly)
		if a := must.Get(r.any().Alert(r.Context(), pending.ID())); a.Raised != pending.Raised {
			r.Errorf("it was first raised at %v, and now says %v", pending.Raised, a.Raised)
		}
		if after := r.picture(r.any(), scope, 1).Missing; !slices.Equal(before, after) {
			r.Errorf("the first revision lacked %+v, and now lacks %+v", before, after)
		}
	})
}

func TestAStepThatTheFarmWillSealAgainIsNeitherWrongNorChecked(t *testing.T) {
	for want, seal := range map[string]records.Seal{"marker_not_arrived": {Outdated: true}, "edges_away": {Rebuilt: true, Open: true}} {
		t.Run(want, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				f := r.marking(1)
				scope := f.judged(r.rule(meanRule), sample.Minute)
				right := scope.Alert.Seals
				seal.Through, scope.Alert.Rev = right[0].Through, scope.Alert.Rev+1
				scope.Alert.Seals = []records.Seal{seal}
				f.raise(scope)
				f.ship(1, r.pieces(scope, 1, always)...)
				f.awaitVerdict(scope, records.Partial, 1, time.Minute)
				if p := r.picture(r.any(), scope, 1); reasons(p) != want || !p.Missing[0].Open {
					r.Errorf("the record lacks %+v, want %s", p.Missing, want)
				}
				scope.Alert.Seals, scope.Alert.Rev = right, scope.Alert.Rev+1
				f.raise(scope)
				f.awaitVerdict(scope, records.Complete, 2, promptly)
			})
		})
	}
}

func TestAValueWhoseInputIsOnlyOutOfReachMayYetAgree(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(meanRule), sample.Minute)
		scope.Alert.Value, scope.Alert.Seals[0].Rebuilt, scope.Alert.Seals[0].Open = 99, true, true
		scope.Alert.Rev++
		f.raise(scope)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Partial, 1, time.Minute)
		for _, m := range r.picture(r.any(), scope, 1).Missing {
			if !m.Open {
				r.Errorf("the record lacks %+v for good", m)
			}
		}
	})
}

func TestAFarmThatConnectsIsToldOfTheSeamsBesideItsGaps(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, now := r.connected(1), sample.Now()
		span, gap := sample.Span{From: now - 9*sample.Second, To: now}, sample.Span{From: now - sample.Second, To: now}
		piece := records.Piece{Group: sample.Group{Turbine: 1}, Span: span, Gaps: []records.Gap{
			{Span: gap, Reason: records.SourceSilent, Open: true},
			records.NoteOn(1, 1, sample.Span{From: gap.From - sample.Millisecond, To: gap.From}, records.Silent),
		}}
		for _, step := range []struct {
			piece records.Piece
			seams int
		}{{piece, 1}, {records.Piece{Group: piece.Group, Span: gap}, 0}} {
			f.send(records.Up{Pieces: []records.Piece{step.piece}})
			f.wait(time.Second)
			if welcome := f.connect(r.any(), records.Hello{Wanted: sample.Spans{span}}); len(welcome.Seams) != step.seams {
				r.Errorf("it is told of %+v, want %d", welcome.Seams, step.seams)
			}
		}
	})
}

func TestAnEndThatOnlyAPartedEdgeHasToldIsHandedBack(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		f.raise(scope)
		ended := *scope.Alert
		ended.Cleared = ended.Time + sample.Second
		f.send(records.Up{Alerts: []records.Alert{ended}})
		handsBack := func(d *records.Down) bool { return len(d.Pending) == 1 && d.Pending[0].Cleared == ended.Cleared }
		f.wait(20 * time.Second)
		f.awaitDown("the end", handsBack)

		scope.Alert.Rev += 2 // The ledger has taken the end, and its task has taken that back.
		f.raise(scope)
		f.wait(time.Second)
		f.forget()
		f.wait(time.Minute)
		isPending := slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Pending != nil })
		if got, err := r.any().Alert(r.Context(), ended.ID()); err != nil || got.Cleared != 0 || isPending {
			r.Errorf("it is %+v (%v), and still handed back: %v", got, err, isPending)
		}
	})
}
