package catalog

import (
	"regexp"
	"strings"
)

var (
	degreesUnit   = regexp.MustCompile(`(?i)^([°º˚]|degs?\.?|degrees?|grad) ?(n|t|true)?$`)
	compassName   = regexp.MustCompile(`(?i)wind ?dir|(nacelle|yaw) ?pos|nacelle ?dir`)
	directionName = regexp.MustCompile(`(?i)direction|\bdir\b|heading|azimuth|vane|yaw ?(error|angle|misalignment)`)
)

// LooksLikeDirection reports whether a kind's values seem to go round a circle, whatever
// its class says. That is so in degrees with a range of one turn or, with no range, by its name.
func (k *Kind) LooksLikeDirection() bool {
	name, inDegrees := strings.ReplaceAll(k.Name, "_", " "), degreesUnit.MatchString(k.Unit)
	named := inDegrees && directionName.MatchString(name) || (inDegrees || k.Unit == "") && compassName.MatchString(name)
	if k.Min == k.Max {
		return named
	}
	width := k.Max - k.Min
	oneTurn := width >= 359 && width <= 361
	return oneTurn && (inDegrees || named)
}

// InRadians reports whether a kind's unit is one that no direction may have.
func (k *Kind) InRadians() bool { return strings.HasPrefix(Fold(k.Unit), "rad") }

// MayBeSigned reports whether nothing says if a direction runs from 0 to 360 or from -180 to 180.
func (k *Kind) MayBeSigned() bool {
	return k.Class == Direction && k.Min == k.Max && !compassName.MatchString(strings.ReplaceAll(k.Name, "_", " "))
}
