package catalog

import (
	"regexp"
	"slices"
)

var gridVoltage = role{"grid voltage", regexp.MustCompile(`\b(grid|mains|line|phase|busbar) (\w+ )?volt(age)?s?\b|^voltages? (l[123]|[abcuvw])\b`)}

var (
	voltageUnit = regexp.MustCompile(`(?i)^(|([km]|kilo)?v(olts?)?[ _(]*(ac|rms|eff)?\)?|p\.?u\.?|%.*)$`)
	// aboutVoltage finds the names of what is told of a voltage, and is not its size.
	aboutVoltage = role{"", regexp.MustCompile(`^[^:]*\b((un|im)balance|asymmetry|thd|harmonics?|distortion|flicker|angles?|set ?points?|ref(erence)?|limits?|nominal|rated|deviation|(negative|zero) sequence|neutral|frequency|dips?|faults?|alarms?|status)\b`)}
)

// IsGridVoltage goes by the kind's names, aliases and unit.
func (k *Kind) IsGridVoltage() bool {
	return k.Class == Analog && voltageUnit.MatchString(k.Unit) && gridVoltage.isPlayedBy(k) && !aboutVoltage.isPlayedBy(&Kind{Name: k.Name})
}

// IsPower reports whether the kind is the active power that snapshots save by default.
func (k *Kind) IsPower() bool {
	return slices.ContainsFunc(roles, func(r role) bool { return r.what == "power" && r.isPlayedBy(k) })
}
