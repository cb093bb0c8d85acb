package check

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// sourceReasons say that the samples never reached an edge. In these stories, no other
// reason can be true for good.
var sourceReasons = []string{"source_silent", "source_dropped", "source_restarted", "sequence_gap"}

// lossReasons say that the farm has lost samples. In these stories, that is never true.
var lossReasons = []string{"copies_lost", "hold_full", "outbox_full", "disk_failed", "history_expired"}

// checkMissing wants a record to list exactly what it lacks, with true reasons (promise 4).
func (j *judge) checkMissing(r *revision) {
	isWhole := len(r.Picture.Missing) == 0
	switch {
	case r.isComplete() && !isWhole:
		j.fault(4, "false-complete", r, "it lists %s", j.entry(&r.Picture.Missing[0]))
	case !r.isComplete() && isWhole:
		j.fault(4, "needless-partial", r, "it lists nothing as missing")
	}
	for _, stream := range j.dueStreams(r.alert) {
		switch {
		case j.devices[stream.Turbine] != nil:
			j.checkPolledRecord(r)
		case j.kindByID[stream.Kind].OnChange:
			j.checkChangesAccounted(r, stream)
		default:
			j.checkTicksAccounted(r, stream)
		}
	}
	for i := range r.Picture.Missing {
		j.checkEntry(r, &r.Picture.Missing[i])
	}
}

func (j *judge) entry(m *api.Missing) string {
	state := "final"
	if m.Open {
		state = "open"
	}
	return fmt.Sprintf("%s over (%s, %s] as %s, %s (%q)",
		j.streamName(m.Stream), j.clock(record.Time(m.After)), j.clock(record.Time(m.Through)), m.Reason, state, m.Detail)
}

func (j *judge) unlisted(r *revision, format string, args ...any) {
	sort := "unlisted-gap"
	if r.isComplete() {
		sort = "false-complete"
	}
	j.fault(4, sort, r, format, args...)
}

// checkTicksAccounted wants each sample that a periodic sensor was due to take to be there or listed.
func (j *judge) checkTicksAccounted(r *revision, stream api.Stream) {
	sent := j.sentOn(stream)
	present := r.sourceTimes(stream)
	for t := sent[0].time(); t <= r.through; t += record.Tick {
		if t > r.after && !present[t] && r.listingAt(stream, t) == nil {
			j.unlisted(r, "%s lacks its sample of %s, and no span says so%s", j.streamName(stream), j.clock(t), j.trigger(stream.Turbine, t))
			return
		}
	}
}

// checkChangesAccounted wants the same of each change, and of the value in force as the window began.
func (j *judge) checkChangesAccounted(r *revision, stream api.Stream) {
	present := r.sourceTimes(stream)
	saved := record.Time(r.Picture.Alert.Saved)
	for _, s := range j.dueSamples(r, stream) {
		isUnknowable := !r.isLast && j.absenceIsHidden(stream.Turbine, s.Kind) && s.message.Taken > saved-allowed
		if s.taken() && !present[s.time()] && !isUnknowable && r.listingAt(stream, max(s.time(), r.after+1)) == nil {
			j.unlisted(r, "%s lacks its value of %s, and no span says so; %s", j.streamName(stream), j.clock(s.time()), j.journey(s.message))
			return
		}
	}
}

// dueSamples returns the samples sent that belong in a record.
func (j *judge) dueSamples(r *revision, stream api.Stream) []*sentSample {
	sent := j.sentOn(stream)
	after := r.after
	inForce := lastKept(sent, r.after+1)
	// No value is in force while the source is silent.
	if j.kindByID[stream.Kind].OnChange && inForce != nil && !j.sourceHadHole(stream.Turbine, r.after, r.after+1) {
		after = inForce.time() - 1
	}
	return within(sent, after, r.through)
}

// checkEntry checks one span that a record lists.
func (j *judge) checkEntry(r *revision, m *api.Missing) {
	after, through := record.Time(m.After), record.Time(m.Through)
	if m.Detail == "" {
		j.fault(4, "no-reason", r, "it lists %s", j.entry(m))
	}
	for _, s := range r.streams[m.Stream] {
		if after < s.Time() && s.Time() <= through && s.Quality&record.Restated == 0 {
			j.fault(4, "listed-but-present", r, "it has the sample of %s, and lists %s", j.clock(s.Time()), j.entry(m))
			break
		}
	}
	if m.Open && !r.isLast {
		j.checkOpenReason(r, m)
		return
	}
	sent := within(j.sentOn(m.Stream), after, through)
	taken := slices.IndexFunc(sent, func(s *sentSample) bool {
		return s.taken() && (r.isLast || s.message.Taken < record.Time(r.Picture.Alert.Saved))
	})
	switch {
	case m.Reason == "cause_missing" && j.lacksSentSamples(r):
	case !slices.Contains(sourceReasons, m.Reason) && !j.wasDown(m):
		j.fault(4, "false-reason", r, "it lists %s, though a copy survived, no budget ran out and the link came back", j.entry(m))
	case taken >= 0:
		j.fault(4, "source-blamed", r, "it lists %s, but %s", j.entry(m), j.journey(sent[taken].message))
	case r.isLast && !j.sourceHadHole(m.Stream.Turbine, after, through) && !j.awaitedBirth(m):
		j.fault(4, "needless-partial", r, "it lists %s, and the source sent all that was due then", j.entry(m))
	}
}

// wasDown reports whether a span is rightly listed as farm_down: most edges were killed, at most 6 s after it began, and had only just returned, or yet to acknowledge anything, as it ended.
func (j *judge) wasDown(m *api.Missing) bool {
	const longestStart = 10 * record.Second // Edges that hear each other are listening by then, whatever they acknowledge.
	return m.Reason == "farm_down" && slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		if !isOfEdges(f) || f.Type != record.Kill || 2*len(f.Machines) <= story.Edges || record.Time(m.After) < f.From-6*record.Second {
			return false
		}
		return f.To == 0 || record.Time(m.Through) <= max(f.To+afterSeveral, min(j.upAgain(f), f.To+longestStart))
	})
}

// awaitedBirth reports whether docs/gateways.md lets a Sparkplug switch be unknown in a span, though all was sent in the end.
// Either it had a change that was not yet sent, which a birth then showed, or both of two bridges had lost their connections.
func (j *judge) awaitedBirth(m *api.Missing) bool {
	protocol := j.protocol(m.Stream.Turbine)
	if protocol != record.Sparkplug && protocol != record.SparkplugQoS1 || !j.kindByID[m.Stream.Kind].OnChange {
		return false
	}
	after, through := record.Time(m.After), record.Time(m.Through)
	g := j.gateways[m.Stream.Turbine]
	wasOvertaken := func(s *sentSample) bool {
		overtakes := func(birth record.Time) bool { return s.time()-g.Skew <= birth && birth <= s.message.Taken }
		return s.taken() && after <= s.message.FirstSent() && through <= s.message.Taken && slices.ContainsFunc(g.Births, overtakes)
	}
	return slices.ContainsFunc(within(j.sentOn(m.Stream), 0, through+1+max(g.Skew, 0)), wasOvertaken) || j.lostBothBridges(m)
}

// lostBothBridges reports whether each of a Sparkplug node's two had lost its connection by a span's end, and may not have had a birth by its start.
func (j *judge) lostBothBridges(m *api.Missing) bool {
	g := j.gateways[m.Stream.Turbine]
	if j.protocol(m.Stream.Turbine) != record.SparkplugQoS1 || g.Messages[0].Twin == nil {
		return false
	}
	isNear := func(from, to record.Time) bool {
		const untilReborn = 10 * record.Second // An edge asks every 5 s.
		return from <= record.Time(m.Through) && (to == 0 || record.Time(m.After) <= to+untilReborn)
	}
	var moves [][]record.Send
	for _, both := range g.Messages {
		for _, sent := range []*record.Message{both, both.Twin} {
			if sent != nil && len(sent.Sends) > 1 && isNear(sent.Sends[0].At, sent.Taken) {
				moves = append(moves, sent.Sends)
			}
		}
	}
	isOthers := func(move []record.Send) bool { // The two have no edge in common.
		return !slices.ContainsFunc(move, func(s record.Send) bool { return s.Edge == moves[0][0].Edge || s.Edge == moves[0][1].Edge })
	}
	return slices.ContainsFunc(moves, isOthers) || slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return f.Type == record.GatewayCut && f.Turbine == g.Turbine && isNear(f.From, f.To)
	})
}

// checkOpenReason checks a span that a later revision may fill. Its reason is only what the farm
// knew so far, but must not speak of a fault that had not happened.
func (j *judge) checkOpenReason(r *revision, m *api.Missing) {
	var mostAway int
	for _, f := range j.Faults {
		isMeanwhile := f.From < record.Time(r.Picture.Alert.Saved) && (f.To == 0 || record.Time(m.After) < f.To+afterSeveral)
		if isMeanwhile {
			mostAway = max(mostAway, j.awayWith(f))
		}
	}
	switch {
	case slices.Contains(lossReasons, m.Reason):
		j.fault(4, "false-reason", r, "it lists %s, though a copy survived and no budget ran out", j.entry(m))
	case m.Reason == "farm_down" && !j.wasDown(m), m.Reason == "edges_away" && mostAway < 2, m.Reason == "no_quorum" && 2*mostAway < story.Edges:
		j.fault(4, "false-reason", r, "it lists %s, and at most %d edges had been away at once", j.entry(m), mostAway)
	}
}

// lacksSentSamples reports whether a record lists any sample that was sent.
func (j *judge) lacksSentSamples(r *revision) bool {
	return slices.ContainsFunc(r.Picture.Missing, func(m api.Missing) bool {
		return len(within(j.sentOn(m.Stream), record.Time(m.After), record.Time(m.Through))) > 0
	})
}

// sourceHadHole reports whether a turbine was silent in a span, or had a message in it that
// the farm never took. With turbine zero, any turbine counts. A device has one if a poll fits
// the span, and checkPause asks whether an edge made that poll.
func (j *judge) sourceHadHole(turbine int, after, through record.Time) bool {
	if j.devices[turbine] != nil {
		return through > after
	}
	for _, g := range j.Gateways {
		if turbine != 0 && g.Turbine != turbine {
			continue
		}
		var lastTaken record.Time
		for _, m := range g.Messages {
			if m.Taken == 0 {
				continue
			}
			if m.Time-lastTaken > record.Tick && lastTaken < through && after < m.Time {
				return true
			}
			lastTaken = m.Time
		}
	}
	return false
}
