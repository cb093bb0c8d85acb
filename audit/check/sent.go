package check

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// sensor names a stream as it was sent. Number zero stands for every sensor of the kind.
type sensor struct {
	turbine int
	kind    string
	number  int
}

type sentSample struct {
	record.Reading
	message    *record.Message
	downloaded bool
}

func (s *sentSample) time() record.Time { return s.message.Time }
func (s *sentSample) taken() bool       { return s.message.Taken != 0 }

// kept reports whether the farm must judge the sample: it was acknowledged, or the farm
// showed that it had it all the same.
func (s *sentSample) kept() bool { return s.taken() || s.downloaded }

func (j *judge) indexSent() {
	j.sent = map[sensor][]*sentSample{}
	for _, g := range j.Gateways {
		for _, m := range g.Messages {
			if m.Taken != 0 {
				j.result.TakenMessages++
			}
			for _, r := range m.Readings {
				name := sensor{g.Turbine, r.Kind, r.Sensor}
				j.sent[name] = append(j.sent[name], &sentSample{Reading: r, message: m})
			}
		}
	}
	for _, d := range j.Downloads {
		for _, stream := range d.Streams {
			sent := j.sentOn(stream.Name)
			for _, s := range stream.Samples {
				if i, found := search(sent, s.Source); found {
					sent[i].downloaded = true
				}
			}
		}
	}
}

// sentOn returns a stream's samples by rising time, or none for a derived stream.
func (j *judge) sentOn(s api.Stream) []*sentSample {
	if s.Step != 0 {
		return nil
	}
	kind := j.kindByID[s.Kind].Name
	if own := j.sent[sensor{s.Turbine, kind, s.Sensor}]; own != nil {
		return own
	}
	return j.sent[sensor{s.Turbine, kind, 0}]
}

// streamsOf lists a turbine's streams of one kind, if it sent that kind.
func (j *judge) streamsOf(turbine int, kind string) []api.Stream {
	var streams []api.Stream
	k := j.kinds[kind]
	for number := 1; number <= k.Count; number++ {
		s := api.Stream{Farm: 1, Key: api.Key{Turbine: turbine, Kind: k.ID, Sensor: number}}
		if j.sentOn(s) != nil {
			streams = append(streams, s)
		}
	}
	return streams
}

// members lists the streams that a rule reads for one key.
func (j *judge) members(rule record.Rule, key api.Key) []api.Stream {
	switch rule.Group {
	case record.ByTurbine:
		return j.streamsOf(key.Turbine, rule.Reads)
	case record.ByFarm:
		var all []api.Stream
		for _, g := range j.Gateways {
			all = append(all, j.streamsOf(g.Turbine, rule.Reads)...)
		}
		return all
	}
	return []api.Stream{{Farm: 1, Key: key}}
}

// search returns the place of the first sample at or after t, and whether it is at t.
func search(sent []*sentSample, t record.Time) (int, bool) {
	i := sort.Search(len(sent), func(i int) bool { return sent[i].time() >= t })
	return i, i < len(sent) && sent[i].time() == t
}

// within returns the samples later than after, up to and including through.
func within(sent []*sentSample, after, through record.Time) []*sentSample {
	from, _ := search(sent, after+1)
	to, _ := search(sent, through+1)
	return sent[from:max(from, to)]
}

// lastKept returns the latest kept sample at or before t, or nil.
func lastKept(sent []*sentSample, t record.Time) *sentSample {
	for _, s := range slices.Backward(within(sent, 0, t)) {
		if s.kept() {
			return s
		}
	}
	return nil
}

// journey tells what became of a message.
func (j *judge) journey(m *record.Message) string {
	if m.Twin != nil {
		return j.journeyOfCopy(m) + "; as for its twin, " + j.journeyOfCopy(m.Twin)
	}
	return j.journeyOfCopy(m)
}

func (j *judge) journeyOfCopy(m *record.Message) string {
	var steps []string
	for i, send := range m.Sends {
		isAtAnEnd := i == 0 || i >= len(m.Sends)-2
		if isAtAnEnd {
			steps = append(steps, strings.TrimSpace(j.clock(send.At)+" "+send.Edge))
		}
	}
	words := fmt.Sprintf("the message of %s had %d sends [%s]", j.clock(m.Time), len(m.Sends), strings.Join(steps, ", "))
	switch {
	case m.Taken != 0:
		return fmt.Sprintf("%s, and was taken at %s by %s", words, j.clock(m.Taken), m.TakenBy)
	case m.Refusal != "":
		return fmt.Sprintf("%s, and was refused by %s: %s", words, m.TakenBy, m.Refusal)
	}
	return words + ", and was never acknowledged"
}
