package lang

import (
	"slices"
	"strings"
)

// vocabulary is the phrases that may stand in one place, each with its meaning.
type vocabulary struct {
	names    []string // The meanings, which are also the tidy spellings.
	phrases  []string
	meanings map[string]string
}

const longestPhrase = 4 // Words.

// words makes a vocabulary. Each entry is a tidy spelling and its synonyms, parted by |.
func words(entries ...string) vocabulary {
	v := vocabulary{meanings: map[string]string{}}
	for _, entry := range entries {
		phrases := strings.Split(entry, "|")
		v.names, v.phrases = append(v.names, phrases[0]), append(v.phrases, phrases...)
		for _, p := range phrases {
			v.meanings[p] = phrases[0]
		}
	}
	return v
}

func (v vocabulary) has(phrase string) bool { return v.meanings[phrase] != "" }

const messageEntry = "message|msg|say|note"

var (
	stepWords = words(
		"read|reads|watch|monitor|get|select",
		"only while|only when|only if|while|when|where",
		"only within",
		"only|only on|only for|only at|only in",
		"except|except for|except on|exclude|excluding|but not|skip",
		"group by|grouped by|groupby|group per|group|per|by|for each|for every",
		"take|take the|takes",
		"count",
		"rolling|moving|running|sliding",
		"change over|change|changes|delta",
		"rate of change over|rate of change|rate|slope",
		"minus|subtract|subtracts",
		"difference from|difference|difference to|difference with|diff from|diff",
		"compare with|compare|compare to|compares with|compared with|compared to|compare against|versus|vs",
		"band|bandpass|band-pass|band pass",
		"bit",
		"warn|warning|warns|warnings|raise a warning",
		"alert|alarm|notify|alerts|alarms|notifies|raise an alert|raise an alarm",
		"critical|critical alert|critical alarm|critical alerts|critical alarms",
		"record if|record when|record whenever|record while|records if|records when",
		"at most every|at most once every|at most once a|at most once an|at most once per|no more than once every",
		"clear|clears|reset",
		"snapshot|snapshots|save|saves|capture|record",
		messageEntry,
	)
	messageWords = words(messageEntry)
	groupWords   = words("turbine|turbines|wtg|machine", "feeder|feeders|string", "farm|farms|wind farm|site|park")
	takeWords    = words("highest|max|maximum|largest|biggest|hottest", "lowest|min|minimum|smallest|coldest",
		"average|mean|avg", "total|sum", "spread|range|max minus min|highest minus lowest", "count")
	rollingWords = words("mean|average|avg", "max|maximum|highest", "min|minimum|lowest", "rms|root mean square", "peak",
		"std dev|stddev|stdev|std|std-dev|std. dev.|sd|standard deviation|std deviation")
	peerWords    = words("farm|whole farm|rest of farm|rest of the farm|other turbines", "neighbours|neighbors|neighbour|neighbor")
	curveWords   = words("power curve|power curves")
	afterWords   = words("after|of|from|following")
	percentWords = words("in %|in percent|in per cent|as %|as percent|as a percentage|%")
	sideEntries  = []string{
		"above|over|>|more than|greater than|higher than|exceeds|exceed|exceeding|hotter than|bigger than",
		"below|under|<|less than|lower than|fewer than|colder than|smaller than",
	}
	sideWords  = words(sideEntries...)
	checkWords = words(append(slices.Clone(sideEntries), "outside|outside of|not between|not within|out of", "between",
		"stuck|frozen|unchanged|flat|hasn't changed|hasn’t changed|has not changed|doesn't change|doesn’t change|does not change|not changing", "silent|missing|quiet|no data|offline|not reporting")...)
	gateWords      = words(append(slices.Clone(sideEntries), "between|within|from", "outside|outside of")...)
	inclusiveWords = words("above|>=|at least|at or above|above or equal to", "below|<=|at most|at or below|below or equal to")
	stateWords     = words("producing|generating|in production", "curtailed|derated",
		"in service mode|service mode|in maintenance|in maintenance mode", "stopped|at standstill", "faulted|in fault|tripped")
	changeWords = words("changes|change|changed|has changed|changes value")
	// codeWords stand before codes, with or without "is".
	codeWords = words("is|equals|equal to|equal|=|= =|becomes|turns", "one of|any of",
		"not|isn't|isn’t|! =|other than|not equal to", "not one of|none of|not any of")
	eitherWayWords = words("either way|in either direction|both ways")
	clearWords     = words(append(slices.Clone(sideEntries), "after", "manually|manual|by hand")...)
	scopeWords     = words("this turbine|turbine|same turbine", "neighbours|neighbors|neighbour|neighbor",
		"feeder|this feeder|whole feeder|same feeder", "whole farm|this farm|farm|entire farm|same farm|all turbines",
		"all farms|every farm|fleet|whole fleet")
	placeWords = words("farms|farm|site|sites|wind farm", "turbines|turbine|wtg", "feeders|feeder", "models|model|turbine model|turbine models")
	allWords   = words("all sensors|everything|every sensor|all streams|all signals")
	holdWords  = words("for", "times")
	joinWords  = words("and", "for")
	fromWords  = words("from")
	noWords    = words()

	// pipeStandIns are what people type between two steps in place of a pipe.
	pipeStandIns = []string{",", ";", "and", "then", "l", "i", "/", "\\", "!", "-", ">"}
	// testFillers add nothing at the start of a test.
	testFillers = []string{"the", "its"}
	// linkingVerbs add nothing before a comparison.
	linkingVerbs = []string{"it", "it's", "it’s", "is", "are", "value", "goes", "go", "gets", "rises", "falls", "drops", "stays", "back"}
	// awayFrom gives the side that a linking verb leads away from.
	awayFrom = map[string]string{"rises": "below", "falls": "above", "drops": "above"}
)

// nearest returns the candidate that typed is most likely a slip for, or "".
func nearest(typed string, candidates []string) string {
	n := len([]rune(typed))
	best, least := "", 1+min(3, (n+1)/4)
	for _, c := range candidates {
		if len(c) > 2 && max(len(c)-len(typed), len(typed)-len(c)) <= 4 {
			if d := distance([]rune(typed), []rune(c)); d < least {
				best, least = c, d
			}
		}
	}
	return best
}

// distance counts the letters to add, drop, replace or swap to turn a into b.
func distance(a, b []rune) int {
	older, last, row := make([]int, len(b)+1), make([]int, len(b)+1), make([]int, len(b)+1)
	for j := range last {
		last[j] = j
	}
	for i := range a {
		row[0] = i + 1
		for j := range b {
			row[j+1] = min(last[j+1], row[j], last[j]) + 1
			if a[i] == b[j] {
				row[j+1] = last[j]
			} else if i > 0 && j > 0 && a[i] == b[j-1] && a[i-1] == b[j] {
				row[j+1] = min(row[j+1], older[j-1]+1)
			}
		}
		older, last, row = last, row, older
	}
	return last[len(b)]
}
