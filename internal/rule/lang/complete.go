package lang

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
)

// Completion is what could be typed at a place in a rule. An item replaces the
// bytes from Start to its End.
type Completion struct {
	Start int    `json:"start"`
	Items []Item `json:"items"`
}

// Item is one suggestion.
type Item struct {
	Text   string `json:"text"`
	Detail string `json:"detail,omitempty"` // For sensors: how many, and their unit.
	End    int    `json:"end"`              // At the cursor, or after the rest of the name that the cursor stands in.
}

const mostItems = 30

var (
	stepStarts = []string{"only while", "only within", "only farm", "except farm", "group by", "take", "count above", "count below", "band", "rolling", "change over",
		"rate of change over", "minus", "difference from", "compare with", "warn if", "alert if", "critical if", recordHead, everyHead, "clear", "snapshot", "message"}
	wordStart = regexp.MustCompile(`[^\s,]+`)
)

// Complete suggests steps, words and names for the text before a cursor, in bytes.
func (v *Vocabulary) Complete(text string, cursor int) Completion {
	cursor = max(0, min(cursor, len(text)))
	none := Completion{Start: cursor}
	if cursor > 4*MaxLength {
		return none
	}
	start := strings.LastIndexAny(text[:cursor], "|\n") + 1
	typed := text[start:cursor]
	line := text[strings.LastIndexByte(text[:cursor], '\n')+1 : cursor]
	if strings.Contains(line, "#") || strings.Count(plainDoubleQuotes.Replace(line), `"`)%2 == 1 {
		return none
	}
	// A name has several words, so the longest ending of the step that begins one is taken.
	x := v.newIndex()
	starts := mapped(wordStart.FindAllStringIndex(typed, -1), func(at []int) int { return at[0] })
	if typed == "" || strings.HasSuffix(typed, " ") || strings.HasSuffix(typed, ",") {
		starts = append(starts, len(typed))
	}
	for _, at := range starts[max(0, len(starts)-longestName):] {
		before := strings.Fields(strings.ToLower(strings.ReplaceAll(typed[:at], ",", " , ")))
		if items := matching(x.offers(before, strings.TrimSpace(text[:start]) == ""), typed[at:]); len(items) > 0 {
			for i := range items {
				items[i].End = x.endOf(items[i], text, start+at, cursor)
			}
			return Completion{Start: start + at, Items: items}
		}
	}
	return none
}

var (
	restOfWord = regexp.MustCompile(`^[^\s,|]*`)
	nextWord   = regexp.MustCompile(`^ *\pL[^\s,|]*`)
)

// endOf returns the end of the text that an item replaces. That takes in the words after
// the cursor that it would repeat, or that belong to the name that it replaces.
func (x *index) endOf(item Item, text string, start, cursor int) int {
	end := cursor
	if cursor > start && text[cursor-1] != ' ' {
		end += len(restOfWord.FindString(text[cursor:]))
	}
	own, after := stems(item.Text), end
	for at := end; at-after < catalog.MaxName; {
		length := len(nextWord.FindString(text[at:]))
		if length == 0 {
			break
		}
		at += length
		words := stems(text[after:at])
		repeats := len(words) <= len(own) && slices.Equal(words, own[len(own)-len(words):])
		if repeats || item.Detail != "" && cursor > start && len(x.find(text[start:at]).sensors) > 0 {
			end = at
		}
	}
	return end
}

var plainDoubleQuotes = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`)

// offers lists what may follow the words of a step.
func (x *index) offers(before []string, firstStep bool) []Item {
	plain := func(list ...string) []Item { return mapped(list, func(s string) Item { return Item{Text: s} }) }
	if len(before) == 0 && firstStep {
		return plain("read")
	} else if len(before) == 0 {
		return plain(stepStarts...)
	}
	s := &step{tokens: mapped(before, func(w string) token { return token{kind: word, text: w} })}
	head, last := s.pick(stepWords), before[len(before)-1]
	opening := s.done() || last == "," || last == "and"
	switch {
	case head == "read" && opening:
		return append(x.items(), plain("all sensors")...)
	case head == "only while" && (opening || last == "not"), head == "only within" && last == "after":
		return append(plain(mapped(x.knownStates(whole(x.inUse)), writtenState)...), x.items()...)
	case head == "only while" && len(x.find(strings.Join(before[s.at:], " ")).sensors) > 0:
		return plain("above", "below", "between", "is on", "is one of", "is not", "bit")
	case head == "snapshot" && last == "from":
		return plain(append(slices.Clone(scopeWords.names), "farms")...)
	case head == "snapshot" && (opening || last == "only"):
		return append(x.items(), plain("everything")...)
	case severities[head] != 0 && last == "if":
		return plain(append(slices.Clone(checkWords.names), "it is", "it is one of", "it is not", "it changes", "bit")...)
	case !s.done():
		return nil
	case head == "minus", head == "difference from":
		return x.items()
	case head == "compare with":
		return slices.Concat(plain(peerWords.names...), plain(curveWords.names...), x.items())
	}
	return plain(map[string][]string{
		"group by": groupWords.names, "take": takeWords.names, "rolling": rollingWords.names, "count": sideWords.names,
		"clear": clearWords.names, "only": placeWords.names, "except": placeWords.names,
	}[head]...)
}

// items lists the catalogue's names, then its sets of like sensors and components, then its tags.
func (x *index) items() []Item {
	var names, sets, tags []Item
	sizes, kinds := map[string]int{}, map[string]int{}
	for _, id := range x.inUse {
		k := &x.cat.Kinds[id]
		names = append(names, Item{Text: written(k.Name), Detail: strings.TrimSuffix(fmt.Sprintf("%d on a turbine, %s", k.Count, k.Unit), ", ")})
		for _, set := range []string{setName(k), k.Component} {
			if kinds[set]++; kinds[set] == 2 {
				sets = append(sets, Item{Text: set})
			}
		}
		for _, alias := range k.Aliases {
			tags = append(tags, Item{Text: written(alias), Detail: k.Name})
		}
		for i, tag := range k.Tags {
			tags = append(tags, Item{Text: written(tag), Detail: k.SensorName(i)})
		}
	}
	sets = slices.DeleteFunc(sets, func(set Item) bool {
		m := x.find(set.Text)
		sizes[set.Text] = x.perTurbine(m.sensors)
		return m.ambiguous || len(m.sensors) < 2
	})
	for i := range sets {
		sets[i].Detail = fmt.Sprintf("%d on a turbine", sizes[sets[i].Text])
	}
	return slices.Concat(names, sets, tags)
}

// matching keeps the items that begin with typed, then those in which each of its words begins one.
func matching(items []Item, typed string) []Item {
	prefix, words := strings.ToLower(typed), strings.Fields(strings.ToLower(typed))
	var first, second []Item
	seen := map[string]bool{}
	for _, item := range items {
		text := strings.ToLower(item.Text)
		switch {
		case seen[item.Text]:
		case strings.HasPrefix(text, prefix):
			first = append(first, item)
		case item.Detail != "" && !strings.HasSuffix(typed, " ") && !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(" "+text, " "+w) }):
			second = append(second, item)
		}
		seen[item.Text] = true
	}
	slices.SortStableFunc(second, func(a, b Item) int { return cmp.Compare(len(a.Text), len(b.Text)) })
	all := append(first, second...)
	return all[:min(len(all), mostItems)]
}
