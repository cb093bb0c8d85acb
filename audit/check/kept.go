package check

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// checkKept wants each acknowledged sample in the last revision of every record that it belongs
// in (promise 10), and no message refused (promise 4). It gives a finding for each run of messages.
func (j *judge) checkKept() {
	lost := map[*record.Message]string{}
	for _, a := range j.recorded() {
		for _, r := range a.revisions() {
			if r.isLast {
				j.noteLost(r, lost)
			}
		}
	}
	for _, g := range j.Gateways {
		if g.Protocol == record.OPCUA {
			j.checkRead(g.Turbine)
		}
		for _, run := range runs(g.Messages, func(m *record.Message) bool { return lost[m] != "" }) {
			j.find(10, "acknowledged-but-lost", g.Turbine, "turbine %d, %s: %s; %s", g.Turbine, j.extent(run), j.journey(run[0]), lost[run[0]])
		}
		for _, run := range runs(g.Messages, func(m *record.Message) bool { return m.Refusal != "" }) {
			j.find(4, "refused", g.Turbine, "turbine %d, %s: %s", g.Turbine, j.extent(run), j.journey(run[0]))
		}
	}
}

// unread returns the stretches of a turbine's ticks that the farm has not kept.
func (j *judge) unread(turbine int) [][]*sentSample {
	return runs(j.sent[sensor{turbine, story.Rotor, 1}], func(s *sentSample) bool { return !s.kept() })
}

// checkRead wants nothing of an OPC UA server left unread, unless it was cut off or several edges
// failed together: docs/turbines.md lets one fail with no loss (promise 4).
func (j *judge) checkRead(turbine int) {
	const toConnect = 10 * record.Second
	for _, gap := range j.unread(turbine) {
		from, to := gap[0].time()-j.gateways[turbine].Skew, gap[len(gap)-1].time()-j.gateways[turbine].Skew
		isExcused := slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
			stopsReading := f.Type == record.GatewayCut && f.Turbine == turbine || f.Type != record.Starve && j.awayWith(f) > 1
			return stopsReading && f.From-withinTrueTime <= to && from <= f.To+toConnect
		})
		if !isExcused && to > j.Start+toConnect && from < j.End-toConnect {
			j.find(4, "unread", turbine, "turbine %d, from %s to %s: %s", turbine, j.clock(from), j.clock(to), j.journey(gap[0].message))
		}
	}
}

// noteLost notes, for each acknowledged message that a record lacks part of, what the record says.
func (j *judge) noteLost(r *revision, lost map[*record.Message]string) {
	for _, stream := range j.dueStreams(r.alert) {
		present := r.sourceTimes(stream)
		for _, s := range j.dueSamples(r, stream) {
			if !s.taken() || present[s.time()] || lost[s.message] != "" {
				continue
			}
			words := fmt.Sprintf("revision %d of alert %s lacks its %s", r.Revision, r.Alert, s.Kind)
			if m := r.listingAt(stream, max(s.time(), r.after+1)); m != nil {
				words += ", and lists " + j.entry(m)
			}
			if s.downloaded {
				words += "; another download has it"
			}
			lost[s.message] = words
		}
	}
}

// runs returns the stretches of neighbouring messages, or answers, that pass a test.
func runs[T any](messages []T, test func(T) bool) [][]T {
	var all [][]T
	for i, m := range messages {
		switch {
		case !test(m):
		case i > 0 && test(messages[i-1]):
			all[len(all)-1] = append(all[len(all)-1], m)
		default:
			all = append(all, []T{m})
		}
	}
	return all
}

func (j *judge) extent(run []*record.Message) string {
	return fmt.Sprintf("%d messages from %s to %s", len(run), j.clock(run[0].Time), j.clock(run[len(run)-1].Time))
}
