package sim

import "github.com/windsnap/windsnap/internal/sample"

const (
	ratedKW   = 2000
	ratedWind = 11.5
	gearRatio = 105
)

// site holds the keys of what a turbine shares with the fleet, with its farm and with nobody.
type site struct{ grid, farm, turbine uint64 }

// moment is a turbine at one instant. Its methods are the causes that sensors follow.
type moment struct {
	site
	at sample.Time
}

// breeze is the wind without its gusts: 7 to 9.5 m/s over a farm, and a little more
// or less at each turbine.
func (m moment) breeze() float64 {
	return (8.25 + 1.25*wander(m.farm+1, m.at, 20*sample.Minute)) * (1 + 0.05*signed(m.turbine))
}

// rotorWind is the wind that the rotor feels, which averages out the smallest eddies.
func (m moment) rotorWind() float64 {
	return m.breeze() + 0.4*wander(m.farm+2, m.at, 70*sample.Second) +
		1.2*wander(m.turbine+1, m.at, 23*sample.Second) + 0.6*wander(m.turbine+2, m.at, 5300*sample.Millisecond)
}

func (m moment) wind() float64 {
	return m.rotorWind() + 0.5*wander(m.turbine+3, m.at, 1100*sample.Millisecond) +
		0.25*wander(m.turbine+4, m.at, 230*sample.Millisecond)
}

func powerCurve(wind float64) float64 {
	x := min(1, wind/ratedWind)
	return x * x * x
}

// load is output as a share of rated power.
func (m moment) load() float64 { return powerCurve(m.rotorWind()) }

// heat is the load as heavy parts feel it, minutes at a time.
func (m moment) heat() float64 {
	return powerCurve(m.breeze()) + 0.06*wander(m.turbine+5, m.at, 4*sample.Minute)
}

func (m moment) rpm() float64 { return min(16, 3.2+1.2*m.rotorWind()) }

func (m moment) pitch() float64 { return 0.5 + 1.6*max(0, m.rotorWind()-8.5) }

func (m moment) ambient() float64 { return 12 + 5*wander(m.farm+3, m.at, 6*sample.Hour) }

// azimuth is the rotor's angle. It turns at about 13 rpm and gains on that in a gust.
func (m moment) azimuth() uint64 {
	const step = 0.22 * perHz
	gain := int64(0.4 * wander(m.turbine+1, m.at, 23*sample.Second) * (1 << 62))
	return uint64(m.at)*uint64(int64(step+0.5*float64(m.turbine>>40))) + uint64(gain)<<2
}

func (m moment) gridVolts() float64 {
	return 690 + 5*wander(m.farm+4, m.at, 40*sample.Second) + 1.5*wander(m.farm+5, m.at, 900*sample.Millisecond)
}

func (m moment) gridHz() float64 {
	return 50 + 0.04*wander(m.grid, m.at, sample.Minute) + 0.008*wander(m.grid+1, m.at, 4*sample.Second)
}

// cycle returns how far the turbine is into a duty cycle of its own.
func (m moment) cycle(period sample.Time) sample.Time {
	return (m.at + sample.Time(m.turbine>>24)) % period
}

const (
	yawEvery, yawFor   = 3 * sample.Minute, 8 * sample.Second
	pumpEvery, pumpFor = 5 * sample.Minute, 15 * sample.Second
)

func (m moment) windDirection(at sample.Time) float64 {
	return 225 + 30*signed(m.farm) + 25*wander(m.farm+6, at, 50*sample.Minute) + 3*wander(m.turbine+6, at, 2*sample.Minute)
}

func (m moment) yawing() float64 { return oneIf(m.cycle(yawEvery) < yawFor) }

// heading turns to face the wind at the start of each yaw cycle, and then holds.
func (m moment) heading() float64 {
	into := m.cycle(yawEvery)
	from, to := m.windDirection(m.at-into-yawEvery), m.windDirection(m.at-into)
	return from + (to-from)*min(1, float64(into)/float64(yawFor))
}

func (m moment) pumping() float64 { return oneIf(m.cycle(pumpEvery) < pumpFor) }

// charge is the hydraulic accumulator's, from 0 to 1: pumped up, then leaking away.
func (m moment) charge() float64 {
	into := m.cycle(pumpEvery)
	return min(float64(into)/float64(pumpFor), float64(pumpEvery-into)/float64(pumpEvery-pumpFor))
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
