// Package directtest runs a direct.Protocol with no farm behind it.
package directtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

// Device returns the one that a sensor sheet gives, on a turbine with an address and a certificate.
func Device(sensors, address, certificate string) *direct.Device {
	layout := fmt.Sprintf("farm,turbine,address,certificate\n1,1,%s,%s", address, certificate)
	cat := must.Get(catalog.Import(nil, strings.NewReader(sensors), strings.NewReader(layout)))
	return direct.Devices(&route.Table{Farm: 1, Catalog: cat})[0]
}

// Got is what one connection has given so far.
type Got struct {
	Readings      map[string][]direct.Reading // By sensor.
	Lacks         []direct.Cause
	Warnings      string
	Interruptions int
	Err           error // With which it ended.
}

// Last describes the last reading of each of some sensors: its value, and any quality.
func (g *Got) Last(sensors ...string) string {
	var words []string
	for _, name := range sensors {
		word := "none"
		for _, r := range g.Readings[name] {
			word = fmt.Sprint(r.Value) + map[sample.Quality]string{sample.Bad: "(bad)", sample.Uncertain: "(uncertain)"}[r.Quality]
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// Line is a direct.Line that keeps it all.
type Line struct {
	t      testing.TB
	device *direct.Device
	mu     sync.Mutex
	got    Got
}

// Connect runs one connection until the test ends.
func Connect(t testing.TB, protocol direct.Protocol, d *direct.Device) *Line {
	l := &Line{t: t, device: d, got: Got{Readings: map[string][]direct.Reading{}}}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		err := protocol(ctx, d, l)
		l.Look(func(g *Got) { g.Err = err })
	})
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return l
}

// Look holds the connection up while it calls a function.
func (l *Line) Look(at func(*Got)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at(&l.got)
}

// Await fails the test if the connection ends, or two minutes pass, before something is so.
func (l *Line) Await(what string, isSo func(*Got) bool) {
	l.t.Helper()
	for deadline, done := time.Now().Add(2*time.Minute), false; !done; time.Sleep(10 * time.Millisecond) {
		l.Look(func(g *Got) {
			if done = isSo(g); !done && (g.Err != nil || time.Now().After(deadline)) {
				l.t.Fatalf("waited for %s, and got %.2000s", what, fmt.Sprint(g.Err, g.Warnings, g.Readings))
			}
		})
	}
}

// Deliver implements direct.Line.
func (l *Line) Deliver(m direct.Message) {
	if m.Logged != nil {
		m.Logged.Store(true)
	}
	l.Look(func(g *Got) {
		for _, r := range m.Readings {
			name := l.device.Sensors[r.Sensor].Name
			g.Readings[name] = append(g.Readings[name], r)
		}
		if m.Lacks != "" && !slices.Contains(g.Lacks, m.Lacks) {
			g.Lacks = append(g.Lacks, m.Lacks)
		}
	})
}

// Receiving implements direct.Line.
func (*Line) Receiving() {}

// Room implements direct.Line.
func (*Line) Room() []direct.Reading { return nil }

// Interrupted implements direct.Line.
func (l *Line) Interrupted(error) { l.Look(func(g *Got) { g.Interruptions++ }) }

// Warn implements direct.Line.
func (l *Line) Warn(warnings []string) {
	l.Look(func(g *Got) { g.Warnings = strings.Join(warnings, "\n") })
}

// Started implements direct.Line.
func (l *Line) Started(sample.Time) {}
