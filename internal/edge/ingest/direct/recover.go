package direct

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/spool"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A process writes what the farm lacks of the messages that the last one left in the spool.

// recoveryPatience is how long it waits for the other edges' statuses and logs. Without those, it writes samples that they may have.
const recoveryPatience = 2 * time.Second

// After a power cut, an edge's copy of the ledger may lack the last import until it has caught up.
var errLaterCatalog = errors.New("it was read by a later catalogue")

// openSpool returns what the last process left, and a function to call once the readers have ended.
func (all *Readers) openSpool(ctx context.Context) (left []*spool.Left, closeSpool func()) {
	all.spool, left = spool.Open(all.FS, all.Spool, all.Inputs.Log)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	running.Go(func() { all.spool.Run(ctx) })
	return left, func() {
		cancel()
		running.Wait()
	}
}

// recover goes on until a stream's samples are on two disks, or ctx ends.
func (all *Readers) recover(ctx context.Context, left *spool.Left) {
	for began := time.Now(); !all.haveAllAnswered() && time.Since(began) < recoveryPatience && chans.Sleep(ctx, lookEvery); {
	}
	runs, err := runsOf(all.Table(), left)
	for ; errors.Is(err, errLaterCatalog); runs, err = runsOf(all.Table(), left) {
		if !chans.Sleep(ctx, time.Second) {
			return
		}
	}
	if err != nil {
		all.Inputs.Log.Error("can't read some of what the last process had read from a turbine", "err", err)
	}
	for _, run := range runs {
		for all.makeUp(ctx, run) != nil {
			if !chans.Sleep(ctx, time.Second) {
				return
			}
		}
	}
	left.Release(left.Messages[len(left.Messages)-1].Number)
}

func (all *Readers) haveAllAnswered() bool {
	table := all.Table()
	all.mu.Lock()
	defer all.mu.Unlock()
	return !slices.ContainsFunc(table.Edges(), func(edge string) bool {
		return edge != table.Self && (all.peers[edge] == nil || all.peers[edge].asked == 0)
	})
}

// run is messages that one connection gave with none missing, under one catalogue.
type run struct {
	*Device
	messages []*held
}

// runsOf gives each message by the catalogue of its time, which its edge may not have heard of.
func runsOf(table *route.Table, left *spool.Left) (runs []run, problem error) {
	var head spooledDevice
	if err := records.Unmarshal(left.Head, &head); err != nil {
		return nil, err
	}
	var last *received
	var then *catalog.Catalog
	var read, fitted *fitting
	for _, spooled := range left.Messages {
		m, err := unspool(spooled.Body, head.Sensors)
		if err != nil {
			problem = err
			continue
		}
		if head.Protocol == catalog.Modbus {
			m.MeasureAhead()
		}
		if m.catalog > uint32(table.Catalog.Version) {
			return nil, errLaterCatalog
		}
		if cat := catalogAt(table, m.read); cat != then {
			then, last = cat, nil
			read, fitted = head.fitTo(*table, cat)
		}
		if m.fitting = read; read == nil {
			continue
		}
		m.refit(fitted)
		if m.number = spooled.Number; last == nil || m.number != last.number+1 || m.connected != last.connected {
			runs = append(runs, run{Device: fitted.device})
		}
		own := &runs[len(runs)-1]
		own.messages, last = append(own.messages, &held{received: m, isReported: true}), m
	}
	return runs, problem
}

// fitTo returns the fitting of a stream's messages, and that of a catalogue. A sensor's place is where its name still stands for what it read.
func (head *spooledDevice) fitTo(table route.Table, cat *catalog.Catalog) (read, fitted *fitting) {
	turbine, d := cat.Farm(table.Farm).Turbine(head.Turbine), new(Device)
	if table.Catalog = cat; turbine != nil {
		*d = deviceOf(&table, turbine, head.Protocol)
	}
	if len(d.Sensors) == 0 {
		return nil, nil
	}
	read, fitted = &fitting{device: d}, &fitting{device: d}
	if d.digest() == head.Digest {
		return read, read
	}
	fitted.places, fitted.sensors = slices.Repeat([]int32{-1}, head.Sensors), len(d.Sensors)
	names, free := cat.Names(), d.places()
	for was, s := range head.Named[:min(len(head.Named), head.Sensors)] {
		found, isKnown := names.Lookup(turbine, s.Name)
		id := records.SensorOf(found.Kind, uint16(found.Index))
		if place, isFree := free[id]; isKnown && isFree && d.source(int(place)) == s.Source {
			delete(free, id)
			fitted.places[was] = place
		}
	}
	fitted.unread = SetOf(len(d.Sensors), func(i int) bool {
		_, isFree := free[d.Sensors[i].id()]
		return isFree
	})
	read.next.Store(fitted)
	return read, fitted
}

func catalogAt(table *route.Table, t sample.Time) *catalog.Catalog {
	for _, f := range table.Former {
		if t <= f.Through {
			return f.Catalog
		}
	}
	return table.Catalog
}

// makeUp returns once the farm has a run's samples on two disks. Each value that it changes is in doubt from the run's end.
func (all *Readers) makeUp(ctx context.Context, run run) error {
	r := newReader(ctx, all, run.Device)
	defer r.hangUp()
	v := r.rivals(sample.Now())
	if r.held = slices.DeleteFunc(slices.Clone(run.messages), v.haveKept); len(r.held) == 0 {
		return nil
	}
	last := r.held[len(r.held)-1]
	r.version.Store(last.catalog)
	r.isPast = true
	for _, m := range r.held {
		r.noteMade(ctx, m)
	}
	leave := r.roomToCompare(ctx, 0, len(r.held))
	b, compared := r.newBatch(ctx, last), r.compare(ctx, 0, len(r.held), r.every.Has, false)
	for i := range compared {
		c := &compared[i]
		c.lacking = slices.DeleteFunc(c.lacking, func(reading Reading) bool { return reading.Initial && c.restates })
		if !r.isPeriodic[i] && len(c.lacking) > 0 {
			c.lacking = append(c.lacking, Reading{Sensor: int32(i), Lost: true, isLast: true})
		}
	}
	b.addUnvouched(r.held, compared)
	b.addPeriodic(r.held, compared)
	wait := b.start()
	leave()
	err := wait()
	if b.unsettles {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.unsettled[run.ID] = sample.Now()
	}
	return err
}
