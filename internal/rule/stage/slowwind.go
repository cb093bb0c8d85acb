package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// slowWind is the power curve's reference for a turbine whose wind samples each last for much of the window.
// Each is then a mean of its own. A curve bends, so the power at a blend of two is not the blend of their powers.
type slowWind struct {
	spells []windSpell // Those that reach into the window, oldest first.
}

// windSpell is some ticks with one wind, from one on. It lasts until the next.
type windSpell struct {
	from        sample.Time
	wind, power float64
}

func (s windSpell) isOutside() bool { return known(s.wind) && !known(s.power) }

func (s *slowWind) add(t sample.Time, wind, power float64) {
	if n := len(s.spells); n == 0 || math.Float64bits(s.spells[n-1].wind) != math.Float64bits(wind) {
		s.spells = append(s.spells, windSpell{t, wind, power})
	}
}

// mean is that of the power at each tick of a window with a known wind. It is unknown if the curve lacks any of those.
func (s *slowWind) mean(t, window sample.Time) float64 {
	first := t - window + plan.Tick
	for len(s.spells) > 1 && s.spells[1].from <= first {
		s.spells = s.spells[1:]
	}
	var sum, ticks float64
	for i, spell := range s.spells {
		end := t + plan.Tick
		if i+1 < len(s.spells) {
			end = s.spells[i+1].from
		}
		if n := float64((end - max(spell.from, first)) / plan.Tick); known(spell.wind) {
			sum, ticks = sum+float64(n*spell.power), ticks+n
		}
	}
	return finite(sum / ticks)
}
