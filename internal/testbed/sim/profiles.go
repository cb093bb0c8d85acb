package sim

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// profile is how one kind of sensor behaves. A sensor reads
//
//	level + its share of spread + (once-a-turn swing + a tone of its own + noise) * strength
//
// rounded to the converter's step.
type profile struct {
	level    func(moment) float64
	spread   float64 // Sensors sit up to this far from the level.
	swing    float64 // Amplitude at the rotor's frequency.
	tone, hz float64 // Amplitude of each sensor's own tone, which is within 50% of hz.
	noise    float64 // Standard deviation.
	step     float64
	loaded   bool // Strength rises with load. Otherwise it is 1.
	flags    bool // Each sensor is a bit that seldom changes.
}

func steady(v float64) func(moment) float64 { return func(moment) float64 { return v } }

func byLoad(idle, gain float64) func(moment) float64 {
	return func(m moment) float64 { return idle + gain*m.load() }
}

// temp is a resistance thermometer on a 0.01 °C converter.
func temp(idle, gain, spread float64) profile {
	return profile{
		level:  func(m moment) float64 { return idle + gain*m.heat() + 0.3*(m.ambient()-12) },
		spread: spread, tone: 0.15, hz: 0.004, noise: 0.11, step: 0.01,
	}
}

// shake is a vibration probe on a 16-bit converter that spans -full to full.
func shake(tone, hz, noise, full float64) profile {
	return profile{level: steady(0), swing: tone / 4, tone: tone, hz: hz, noise: noise, step: full / (1 << 15), loaded: true}
}

func gauge(level func(moment) float64, spread, noise, step float64) profile {
	return profile{level: level, spread: spread, tone: 2 * noise, hz: 0.05, noise: noise, step: step}
}

func (p profile) swinging(swing float64) profile {
	p.swing = swing
	return p
}

func exact(level func(moment) float64) profile { return profile{level: level, step: 1} }

var profiles = map[string]profile{
	"gearbox bearing temp":   temp(60, 20, 3),
	"gearbox oil temp":       temp(52, 16, 1.5),
	"gearbox oil pressure":   gauge(byLoad(2.8, 0.8), 0.2, 0.012, 0.001),
	"filter inlet pressure":  gauge(byLoad(4.6, 1), 0.2, 0.015, 0.001),
	"filter outlet pressure": gauge(byLoad(4, 0.9), 0.2, 0.015, 0.001),
	"oil particle count": exact(func(m moment) float64 {
		return float64((m.at + sample.Time(m.turbine>>8)) / (20 * sample.Minute) % 1_000_000)
	}),

	"gearbox vibration":      shake(2.4, 27, 0.45, 100),
	"generator vibration":    shake(1.8, 23, 0.35, 100),
	"main bearing vibration": shake(1, 7, 0.25, 100),
	"tower acceleration":     shake(0.025, 0.35, 0.007, 2),

	"main bearing temp": temp(28, 12, 2),
	"rotor speed":       gauge(moment.rpm, 0, 0.008, 0.001).swinging(0.03),
	"shaft torque":      gauge(func(m moment) float64 { return 9.55 * ratedKW * m.load() / m.rpm() }, 4, 2, 0.1).swinging(18),
	"brake temp":        temp(28, 8, 3),
	"brake pressure":    gauge(steady(160), 4, 0.08, 0.01),

	"generator speed":              gauge(func(m moment) float64 { return gearRatio * m.rpm() }, 0, 0.7, 0.1).swinging(3),
	"generator winding temp":       temp(68, 50, 4),
	"generator front bearing temp": temp(48, 18, 2.5),
	"generator rear bearing temp":  temp(45, 18, 2.5),
	"slip ring temp":               temp(36, 14, 2),
	"generator fan current":        gauge(steady(12), 1, 0.06, 0.01),
	"generator fan command":        exact(steady(1)),

	"pitch angle":           gauge(moment.pitch, 0.1, 0.01, 0.002).swinging(0.25),
	"pitch setpoint":        {level: moment.pitch, swing: 0.25, step: 0.002},
	"pitch motor current":   gauge(byLoad(3, 6), 1, 0.25, 0.02).swinging(9),
	"pitch battery voltage": gauge(steady(252), 5, 0.06, 0.01),

	"blade strain": {level: byLoad(350, 900), spread: 300, swing: 320, tone: 25, hz: 1.4, noise: 1.2, step: 5000.0 / (1 << 15)},
	"blade temp":   {level: moment.ambient, spread: 2, tone: 0.15, hz: 0.004, noise: 0.11, step: 0.01},

	"hydraulic pressure":     gauge(func(m moment) float64 { return 180 + 25*m.charge() }, 3, 0.1, 0.01),
	"hydraulic pump current": gauge(func(m moment) float64 { return 0.15 + 9*m.pumping() }, 0, 0.02, 0.01),

	"yaw error": gauge(func(m moment) float64 {
		return m.windDirection(m.at) - m.heading() + 7*wander(m.turbine+7, m.at, 3*sample.Second)
	}, 1, 0.4, 0.1),
	"nacelle direction": {level: moment.heading, spread: 2, noise: 0.02, step: 0.01},
	"cable twist":       {level: func(m moment) float64 { return m.heading() - 225 }, spread: 300, noise: 0.02, step: 0.01},
	"yaw command":       exact(moment.yawing),
	"yaw motor current": gauge(func(m moment) float64 { return 7 * m.yawing() }, 0.05, 0.03, 0.01),

	"converter temp":             temp(42, 28, 5),
	"converter module current":   gauge(byLoad(5, 280), 4, 1.1, 0.1),
	"converter module voltage":   gauge(steady(1100), 6, 1.2, 0.1),
	"dc link voltage":            gauge(byLoad(1096, 8), 3, 0.9, 0.1),
	"converter coolant pressure": gauge(func(m moment) float64 { return 2.4 + 0.15*m.heat() }, 0.15, 0.006, 0.001),
	"transformer temp":           temp(52, 40, 4),

	"grid voltage":   gauge(moment.gridVolts, 2, 0.25, 0.02),
	"grid current":   gauge(byLoad(10, 1670), 5, 1.2, 0.1),
	"grid frequency": {level: moment.gridHz, noise: 0.001, step: 0.0005},
	"power":          gauge(byLoad(0, ratedKW), 0, 1.5, 0.1).swinging(5),
	"reactive power": gauge(byLoad(20, 90), 15, 1.2, 0.1),

	"expected power": {level: byLoad(0, ratedKW), step: 0.1},
	"stop command":   exact(steady(0)),
	"turbine state":  exact(steady(catalog.StateProducing)),
	"status bit":     {flags: true, level: steady(0), step: 1},

	"wind speed":   {level: moment.wind, noise: 0.04, step: 0.01},
	"ambient temp": {level: moment.ambient, spread: 0.5, tone: 0.1, hz: 0.004, noise: 0.04, step: 0.01},
	"nacelle temp": temp(26, 12, 2),

	"tower strain":      {level: byLoad(100, 450), spread: 350, swing: 12, tone: 30, hz: 0.35, noise: 0.8, step: 3000.0 / (1 << 15)},
	"bolt load":         gauge(byLoad(620, 30), 45, 0.45, 1200.0/(1<<16)).swinging(1.5),
	"cabinet temp":      temp(30, 9, 6),
	"auxiliary current": gauge(byLoad(9, 2), 6, 0.08, 63.0/(1<<14)),
}

// profileOf gives a kind that the reference turbine lacks a plain signal within its range.
func profileOf(k *catalog.Kind) profile {
	if p, ok := profiles[k.Name]; ok {
		return p
	}
	width := k.Max - k.Min
	if width <= 0 {
		width = 100
	}
	switch k.Class {
	case catalog.Switch:
		return profiles["status bit"]
	case catalog.State:
		return profiles["turbine state"]
	case catalog.Counter:
		return profiles["oil particle count"]
	}
	return gauge(byLoad(k.Min+0.35*width, 0.15*width), 0.02*width, width/8000, width/(1<<16))
}
