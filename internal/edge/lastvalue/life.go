package lastvalue

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Periodic samples and heartbeats show that their gateway is alive, and their source behind it if they name one.
// A value goes by its own source's signs where that has any, and else by its gateway's.

// life is one origin's.
type life struct {
	Origin
	following
	kinds   uint64  // As stored Follow notices have them.
	replays notices // Each with its latest arrival.
	sent    signs   // By the times of samples, changes too.
	heard   signs   // By when the farm heard them.
	// beats is sent without the changes. It is remembered for as long as a value may hold.
	beats signs
	// appeared is when the farm first heard one of those, or zero.
	appeared sample.Time
	words    signs // A subscription's changes, of any kind.
	// These are its breaks.
	hangUps, unread notices
	clients         notices // Its Joined and Left notices.
}

// Lives has those of one group's origins. The zero Lives has none.
type Lives struct {
	list []*life
	turn uint64 // It counts all that they are told, but for signs that carry on the last run.
}

// of returns an origin's life, which it adds if need be.
func (all *Lives) of(o Origin) *life {
	at, have := slices.BinarySearchFunc(all.list, o, func(l *life, o Origin) int {
		return cmp.Or(cmp.Compare(l.Gateway, o.Gateway), cmp.Compare(l.Source, o.Source))
	})
	if !have {
		all.list = slices.Insert(all.list, at, &life{Origin: o})
	}
	return all.list[at]
}

func (all *Lives) gatewayOf(c *Change) *life { return all.of(Origin{Gateway: c.Gateway}) }

// livesOf returns the life of a change's source, if it has one, and that of its gateway.
func (all *Lives) livesOf(c *Change) []*life {
	if c.Source == 0 || c.isWill() {
		return []*life{all.gatewayOf(c)}
	}
	return []*life{all.of(c.Origin), all.gatewayOf(c)}
}

// Sign is a time in which an origin was alive.
type Sign struct {
	Origin
	Sent sample.Span
	// Heard is when the farm heard that: its timely part, and the arrival of the rest.
	Heard [2]sample.Span
	// IsChange says that it is only one of the group's own changes.
	IsChange bool
	// IsWord says that it stands for a subscription's changes of any kind.
	IsWord bool
}

// AddSign takes signs in any order.
func (all *Lives) AddSign(sign Sign) {
	for _, l := range [...]*life{all.of(sign.Origin), all.of(Origin{Gateway: sign.Gateway})} {
		l.sent.add(sign.Sent)
		l.heard.add(sign.Heard[0])
		l.heard.add(sign.Heard[1])
		if !sign.IsChange && !sign.IsWord {
			if !l.beats.goOnWith(sign.Sent) {
				all.turn++
			}
			l.beats.add(sign.Sent)
			l.appear(max(sign.Sent.From, sign.Heard[0].Hull(sign.Heard[1]).From))
		}
	}
	if sign.IsWord {
		all.of(sign.Origin).words.add(sign.Sent)
	}
}

func (l *life) appear(at sample.Time) { l.appeared = min(cmp.Or(l.appeared, at), at) }

// Add takes a notice of a kind from Follow on.
func (all *Lives) Add(n Notice) {
	all.turn++
	of := n.Origin
	if n.Kind == HungUp || n.Kind == Joined || n.Kind == Left {
		of.Source = 0
	}
	switch l := all.of(of); n.Kind {
	case Follow:
		l.follows.add(n.Time)
		l.kinds |= uint64(n.Value)
	case Unfollow:
		l.unfollows.add(n)
		l.beats.add(sample.Span{From: n.Time - 1, To: n.Time}) // It ends a pause as a sign would.
	case Replay:
		l.addReplay(n)
	case HungUp:
		l.hangUps.addBreak(n)
	case Joined, Left:
		l.clients.add(n)
	case Unread:
		l.unread.addBreak(n)
	default:
		l.summed(n.Traits).add(sample.Span{From: n.From, To: n.Time})
		if n.Traits != Subscribed {
			l.appear(cmp.Or(n.Arrived, n.From)) // The carries of release 0.4.0 don't say.
		}
	}
}

// summed returns the signs that Lived notices with some traits sum up.
func (l *life) summed(traits Traits) *signs {
	if traits == Subscribed {
		return &l.words
	}
	return &l.beats
}

// lived returns those notices, for the runs that a function picks.
func (l *life) lived(pick func(signs) sample.Spans) (list []Notice) {
	for _, traits := range [...]Traits{0, Subscribed} {
		if signs := *l.summed(traits); len(signs) > 0 {
			for _, run := range pick(signs) {
				list = append(list, Notice{Kind: Lived, Origin: l.Origin, Traits: traits, From: run.From, Time: run.To, Arrived: l.appeared})
			}
		}
	}
	return list
}

func (l *life) addReplay(n Notice) {
	if before := l.replays.through(n.Time); len(before) > 0 && before[len(before)-1].Time == n.Time {
		last := &before[len(before)-1]
		last.Arrived = max(last.Arrived, n.Arrived)
		return
	}
	l.replays.add(Notice{Kind: Replay, Origin: n.Origin, From: n.Time, Time: n.Time, Arrived: n.Arrived})
}

// replayOf returns a Replay notice that voids a Doubt, or nil. History that came before a death says nothing of what followed.
func (all *Lives) replayOf(doubt *Notice) *Notice {
	near := all.of(Origin{Gateway: doubt.Gateway}).replays.through(doubt.Time + AliveGap).after(doubt.Time - AliveGap - 1)
	for i := range near {
		// The carries of release 0.2.0 don't say when one arrived.
		if replay := &near[i]; replay.Arrived >= doubt.Time || replay.Arrived == 0 {
			return replay
		}
	}
	return nil
}

// watching returns the life that a change goes by at a time, or nil.
func (all *Lives) watching(c *Change, t sample.Time, asHeard bool) *life {
	for _, l := range all.livesOf(c) {
		if l.followed(c, asHeard).Covers(sample.Span{From: t - 1, To: t}) {
			return l
		}
	}
	return nil
}

// Watching returns the origin by whose signs of life a change goes at a time, if there is one.
func (all *Lives) Watching(c *Change, t sample.Time) (Origin, bool) {
	if l := all.watching(c, t, false); l != nil {
		return l.Origin, true
	}
	return Origin{}, false
}

// unseen returns the parts of a span in which the signs that a change goes by have stopped.
func (all *Lives) unseen(c *Change, held sample.Span, asHeard bool) (gaps sample.Spans) {
	for _, l := range all.livesOf(c) {
		signs := l.sent
		if asHeard {
			signs = l.heard
		}
		gaps = gaps.Union(l.followed(c, asHeard).Clip(held).Minus(signs.alive(held)))
	}
	return gaps
}

// quiet returns the parts of a span in which a subscription that sends nothing but changes has sent none for over AliveGap.
func (all *Lives) quiet(c *Change, held sample.Span, asHeard bool) sample.Spans {
	if c.Traits&Subscribed == 0 {
		return nil
	}
	l := all.of(c.Origin)
	spoke := l.words
	if asHeard {
		spoke = l.heard
	}
	return sample.Spans(spoke).Holes(held.Clip(since(c.Dated + AliveGap))).Minus(l.followed(c, asHeard))
}

func (all *Lives) judgeQuiet(v *Verdict, c *Change, held sample.Span) {
	for _, span := range all.quiet(c, held, false) {
		last, words := c.Dated, all.of(c.Origin).words
		if n := words.endedBefore(span.From + 1); n > 0 {
			last = max(last, words[n-1].To-AliveGap)
		}
		v.addUnsure(span, records.SourceQuiet, last)
	}
}

// firstPause returns the first after a time in the signs that a change goes by, or never. It ends no earlier than they were followed.
func (all *Lives) firstPause(c *Change, after sample.Time) sample.Span {
	first := never
	for _, l := range all.livesOf(c) {
		pause := l.beats.firstPause(after)
		if pause.To = max(pause.To, l.follows.first(0)); pause.To != sample.Forever && pause.From < first.From {
			first = pause
		}
	}
	return first
}

// Followed counts the origins whose changes after a time will depend on their signs of life.
func (all *Lives) Followed(t sample.Time) (count int) {
	for _, l := range all.list {
		if l.isCurrent(t) {
			count++
		}
	}
	return count
}

// MayBridge reports whether a sign that is heard from some time on could close a pause that began before another.
func (all *Lives) MayBridge(heard, before sample.Time) bool {
	return slices.ContainsFunc(all.list, func(l *life) bool {
		n := l.heard.endedBefore(heard)
		return n < len(l.heard) && l.heard[n].To-AliveGap < before
	})
}

// Alive returns each origin's signs up to a time, joined into one list for comparing.
func (all *Lives) Alive(through sample.Time) (spans sample.Spans) {
	for _, l := range all.list {
		spans = append(spans, l.sent.alive(sample.Span{To: through})...)
	}
	return append(spans, all.Beats(through)...)
}

// Beats is Alive for the signs that can bear on all later times.
func (all *Lives) Beats(through sample.Time) (spans sample.Spans) {
	for _, l := range all.list {
		spans = slices.Concat(spans, l.beats.alive(sample.Span{To: through}), l.words.alive(sample.Span{To: through}))
	}
	return spans
}

// InForce returns the notices that say all that those up to a time, and the signs, do of later times. It takes the sensors' own.
func (all *Lives) InForce(t sample.Time, sensors []Notice) (inForce []Notice) {
	for _, l := range all.list {
		rest := l.from(t)
		if len(rest.follows) > 0 {
			inForce = append(inForce, Notice{Kind: Follow, Origin: l.Origin, From: rest.follows[0], Time: rest.follows[0], Value: float64(l.kinds)})
		}
		inForce = append(inForce, rest.unfollows.through(t)...)
		hangUps, clients := l.thinnedEnds(t)
		inForce = slices.Concat(inForce, hangUps.through(t), clients.through(t), l.unread.thinned(t).through(t))
		if len(l.replays) > 0 {
			inForce = append(inForce, l.replays[max(0, len(l.replays.through(t))-1)])
		}
		inForce = append(inForce, l.lived(func(s signs) sample.Spans { return s.thinned(t).alive(sample.Span{To: t + AliveGap}) })...)
	}
	for i := range sensors {
		if replay := all.replayOf(&sensors[i]); replay != nil && sensors[i].Kind == Doubt {
			inForce = append(inForce, *replay)
		}
	}
	return inForce
}

// Bridge returns notices that no origin paused in a span. It is for one whose signs the farm no longer has.
func (all *Lives) Bridge(span sample.Span) (lived []Notice) {
	for _, l := range all.list {
		lived = append(lived, l.lived(func(signs) sample.Spans { return sample.Spans{span} })...)
	}
	return lived
}

// DropSources drops those that had long been silent at a time, unless a value is theirs. A gateway may name ever new ones.
func (all *Lives) DropSources(t sample.Time, hasValue func(Origin) bool) {
	all.turn++
	t -= 2 * FollowEvery
	all.list = slices.DeleteFunc(all.list, func(l *life) bool {
		isOld := l.beats.endedBefore(t) == len(l.beats) && l.words.endedBefore(t) == len(l.words) && l.follows.first(t) == sample.Forever
		return l.Source != 0 && isOld && !hasValue(l.Origin)
	})
}

// ForgetSigns drops what it can of the signs from before a time.
func (all *Lives) ForgetSigns(t sample.Time) {
	for _, l := range all.list {
		l.sent.forget(t)
		l.heard.forget(t)
		had := len(l.beats)
		if l.beats, l.words = l.beats.thinned(t), l.words.thinned(t); len(l.beats) != had {
			all.turn++
		}
	}
}

// followsKept is how much longer Follow notices are kept. A backlog's changes go by those from before its outage.
const followsKept = 5 * FollowEvery

// Forget also drops notices. It keeps the Replays that could void a Doubt from some time on.
func (all *Lives) Forget(t, oldestDoubt sample.Time) {
	all.turn++
	for _, l := range all.list {
		l.following, l.unread = l.from(t-followsKept), l.unread.thinned(t)
		l.hangUps, l.clients = l.thinnedEnds(t)
		l.replays = l.replays[max(0, len(l.replays.through(oldestDoubt-AliveGap))-1):]
	}
	all.ForgetSigns(t)
}
