package lang

import (
	"slices"
	"strings"
)

const (
	longBaselines = "A rule looks back 30 days at most. For a baseline of about a month, write 'rolling mean 1 day | change over 29 days'. " +
		"To allow for the season, use 'compare with farm' or 'minus' the ambient temperature."
	acrossFarms = "A condition can't span farms: each farm decides its own alerts, also with its link down. " +
		"Use 'group by farm' for an alert from each, and 'snapshot ... from all farms' to see them together."
	timeOfDay = "A rule doesn't know the time of day. To quieten it for a while, shelve it."
	commands  = "A rule can't command a turbine: it only alerts, and the turbine's controller protects the machine. " +
		"Use 'message' to tell the operator what to do."
)

// refusals name what the language can't do, by the words that people use to ask for it.
var refusals = []struct{ words, reason string }{
	{"baseline yesterday week weeks month months year years weekly monthly daily seasonal historical history", longBaselines},
	{"fft spectrum spectra spectral harmonic harmonics fourier low-pass lowpass high-pass highpass envelope cepstrum",
		"A rule can't work out a spectrum. Use 'band 0.25 to 0.35 Hz' for the level of some frequencies, or 'rolling rms' for that of all. A snapshot's page shows its spectrum."},
	{"fleet fleet-wide", acrossFarms},
	{"stop shutdown shut curtail derate trip restart feather set command halt", commands},
	{"email e-mail sms text call phone page", "A rule doesn't choose who is told. An admin can send its alerts to mail, Slack or Teams, with 'windsnap webhooks add'. 'message' adds an instruction."},
	{"join let plus multiply multiplied divide divided ratio sqrt * + (",
		"A rule has no formulas, brackets or joins. To relate two sensors, use 'minus', 'difference from' or 'compare with' a sensor 'in %'."},
	{"predict forecast anomaly", "A rule can't predict or learn. Use 'rate of change over' a time to catch a trend early, or 'compare with farm' to find the odd one out."},
	{"night weekend weekends weekdays daytime o'clock", timeOfDay},
	{"absolute abs magnitude", "A rule has no absolute value. To test both signs, write 'outside -10 to 10'. 'difference from' a sensor is never negative."},
	{"curve percentile usual", "To allow for the wind, use 'rolling mean 10 min | compare with power curve in %'. To allow for load or weather, use 'compare with farm'."},
}

func refusalFor(word string) string {
	for _, r := range refusals {
		if slices.Contains(strings.Fields(r.words), word) {
			return r.reason
		}
	}
	return ""
}

// refuseByName is called where the rest of a step is not understood. It stops if
// that rest asks for something that the language leaves out on purpose.
func (s *step) refuseByName() {
	for i := s.at; i < len(s.tokens); i++ {
		t := s.tokens[i]
		if t.kind != word {
			continue
		}
		if i > 0 && s.tokens[i-1].kind == number && (t.text[0] == ':' || t.text == "am" || t.text == "pm") {
			s.stop(s.tokens[i-1].to(s.span()), noFix, "%s", timeOfDay)
		}
		if reason := refusalFor(t.text); reason != "" && len(s.names.similar(t.text)) == 0 || reason == commands && s.commanding(i) {
			s.stop(t.to(s.span()), noFix, "%s", reason)
		}
		if i > 0 && (t.text == "farms" || t.text == "farm") && s.head != "snapshot" && s.head != "only" && s.head != "except" &&
			(slices.Contains([]string{"all", "other", "another", "across", "any", "every"}, s.tokens[i-1].text) ||
				s.head == "only while" || s.head == "minus" || s.head == "difference from" || s.head == "compare with") {
			s.stop(t.to(s.span()), noFix, "%s", acrossFarms)
		}
	}
}

// commanding reports whether a word such as "stop" is a verb here, and no part of a sensor's name.
func (s *step) commanding(i int) bool { return s.head == "" || isTest(s) && i > 2 }
