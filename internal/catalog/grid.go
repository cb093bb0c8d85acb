package catalog

import (
	"regexp"
	"slices"
)

var gridVoltage = role{"grid voltage", regexp.MustCompile(`\b(grid|mains|line|phase|busbar) (\w+ )?volt(age)?s?\b|^voltages? (l[123]|[abcuvw])\b`)}

// IsGridVoltage goes by the kind's names and aliases.
func (k *Kind) IsGridVoltage() bool { return gridVoltage.isPlayedBy(k) }

// IsPower reports whether the kind is the active power that snapshots save by default.
func (k *Kind) IsPower() bool {
	return slices.ContainsFunc(roles, func(r role) bool { return r.what == "power" && r.isPlayedBy(k) })
}
