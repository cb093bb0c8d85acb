package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// StateName is the word for one value of a state or an alarm code. Values may share a word.
type StateName struct {
	Value int    `json:"value"`
	Name  string `json:"name"`
}

const mostStates = 4096

var standardStates = []StateName{
	{StateStopped, "stopped"}, {StateProducing, "producing"}, {StateCurtailed, "curtailed"},
	{StateService, "in service mode"}, {StateFault, "faulted"},
}

// StateNames returns the kind's own words or, for a state that has none, the standard ones.
func (k *Kind) StateNames() []StateName {
	if k.Class == State && len(k.States) == 0 {
		return standardStates
	}
	return k.States
}

// IsCode reports whether the kind's numbers only name things, so that nothing lies between two of them.
func (k *Kind) IsCode() bool { return k.Class == State || k.Class != Switch && len(k.States) > 0 }

// HasEvents reports whether each change of its sensors goes in the event log.
func (k *Kind) HasEvents() bool { return k.Class == Switch || k.IsCode() }

// WordFor returns the kind's word for a value, or "".
func (k *Kind) WordFor(v float64) string {
	names := k.StateNames()
	if at, found := slices.BinarySearchFunc(names, v, func(s StateName, v float64) int { return cmp.Compare(float64(s.Value), v) }); found {
		return names[at].Name
	}
	return ""
}

// states reads a cell such as "0=stopped; 7=producing; 8=producing".
func (s *sheet) states() []StateName {
	var out []StateName
	for _, item := range splitAt(s.text("states"), ";") {
		number, name, _ := strings.Cut(strings.ReplaceAll(item, ":", "="), "=")
		value, err := strconv.Atoi(strings.TrimSpace(number))
		if err != nil || strings.Contains(name, "=") {
			s.fault("states", "%.40q is not a number and its word: write 0=stopped; 7=producing", item)
			return nil
		}
		out = append(out, StateName{value, Fold(name)})
	}
	slices.SortStableFunc(out, func(a, b StateName) int { return cmp.Compare(a.Value, b.Value) })
	return out
}

func statesCell(states []StateName) string {
	var items []string
	for _, s := range states {
		items = append(items, fmt.Sprintf("%d=%s", s.Value, s.Name))
	}
	// A spreadsheet takes a cell that begins with a minus sign for a formula.
	if len(items) > 0 && items[0][0] == '-' {
		return ";" + strings.Join(items, ";")
	}
	return strings.Join(items, ";")
}

func (k *Kind) stateFaults() (out []string) {
	if len(k.States) > mostStates {
		return []string{fmt.Sprintf("a sensor has words for %d values at most", mostStates)}
	}
	for i, s := range k.States {
		out = append(out, textFault("state's word", s.Name))
		if _, err := strconv.ParseFloat(s.Name, 64); err == nil || strings.ContainsAny(s.Name, ";=:") {
			out = append(out, fmt.Sprintf("the state's word %q is a number, or holds one of ; = and :", s.Name))
		}
		if i > 0 && s.Value <= k.States[i-1].Value {
			out = append(out, fmt.Sprintf("the state %d must be listed once, in rising order", s.Value))
		}
	}
	return out
}
