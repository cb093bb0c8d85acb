package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// The types of Record.
const (
	// Ready comes once, when every turbine's history has been acknowledged.
	Ready = "ready"
	// Added and Refused answer Gateways.Add.
	Added   = "event"
	Refused = "refused"
	// Sent is a batch that holds a scripted anomaly.
	Sent = "sent"
	// Rejected is a message of which the farm refused some samples for good.
	Rejected = "rejected"
	// Left is a field gateway that gives up on an edge. All after From goes to the next.
	Left = "left"
	// Progress comes every second, and at the end.
	Progress = "progress"
)

// Record is one line of the log that a checker reads.
type Record struct {
	Type string    `json:"type"`
	At   time.Time `json:"at"` // When it happened. For Sent, when the batch went to the publisher.

	Event *Event `json:"event,omitempty"` // With its time filled in.
	Error string `json:"error,omitempty"`

	Farm    int       `json:"farm,omitempty"`
	Turbine int       `json:"turbine,omitempty"`
	Gateway int       `json:"gateway,omitempty"` // Among the turbine's, from 0.
	Edge    string    `json:"edge,omitempty"`    // The address that it left.
	From    time.Time `json:"from,omitzero"`     // The batch's span, in true time.
	Through time.Time `json:"through,omitzero"`

	Samples int64 `json:"samples,omitempty"` // Sent so far.
	// Lag is the age of the oldest unacknowledged batch, and WorstLag the most that it has
	// been since Ready. A scripted outage doesn't count.
	Lag            float64           `json:"lag_s,omitempty"`
	WorstLag       float64           `json:"worst_lag_s,omitempty"`
	Acknowledged   map[int]time.Time `json:"acknowledged,omitempty"` // Farm time, by turbine: the least of its gateways'.
	DroppedBatches int               `json:"dropped_batches,omitempty"`
	// Gateways is filled in where a turbine has several.
	Gateways []GatewayProgress `json:"gateways,omitempty"`
}

// GatewayProgress is how far one of a turbine's gateways has come.
type GatewayProgress struct {
	Turbine      int       `json:"turbine"`
	Gateway      int       `json:"gateway"`
	Edge         string    `json:"edge,omitempty"` // The address in use.
	Acknowledged time.Time `json:"acknowledged,omitzero"`
}

// Options says what Gateways send, and where.
type Options struct {
	Model    *Model
	Farm     int
	Turbines []int // Nil for all of the farm.
	// Start is the true time after which samples are sent. It may be in the past. Zero is now.
	Start sample.Time
	// Publish is each gateway's options, apart from its turbine, incarnation and clock.
	Publish client.PublishOptions
	// Influx and MQTT are the edges' addresses for those protocols, in the order of Publish.Edges.
	Influx, MQTT []string
	// Twin has each field gateway send everything to two edges.
	Twin bool
	// Dawdle, if set, is called when a batch is due. The batch is made once it returns.
	Dawdle func()
	// Record, if set, takes the log. Calls don't overlap.
	Record func(Record)
}

// Gateways plays turbines of one farm in real time. They never slow down for the farm.
type Gateways struct {
	Options
	gateways []*gateway
	// making is shared while batches are made, so that Add can tell what is past.
	making    sync.RWMutex
	recording sync.Mutex
}

// NewGateways prepares each turbine's gateways.
func NewGateways(options Options) (*Gateways, error) {
	g := &Gateways{Options: options}
	farm := g.Model.cat.Farm(g.Farm)
	if farm == nil {
		return nil, fmt.Errorf("there is no farm %d", g.Farm)
	}
	if options.Turbines == nil {
		for _, t := range farm.Turbines {
			g.Turbines = append(g.Turbines, t.ID)
		}
	}
	if g.Start == 0 {
		g.Start = sample.Now()
	}
	if g.Model.wiring == Site && (len(g.Influx) == 0 || len(g.MQTT) == 0) {
		return nil, errors.New("this wiring needs the edges' addresses for line protocol and for MQTT")
	}
	if g.Twin && (g.Model.wiring != Site || len(g.Influx) < 2 || len(g.MQTT) < 2) {
		return nil, errors.New("only the site wiring's field gateways can send to two edges, and they need the addresses of two")
	}
	for _, id := range g.Turbines {
		t := g.Model.Turbine(g.Farm, id)
		if t == nil {
			return nil, fmt.Errorf("farm %d has no turbine %d", g.Farm, id)
		}
		for number := range wirings[g.Model.wiring] {
			g.gateways = append(g.gateways, newGateway(g, t, number))
		}
	}
	return g, nil
}

// Run sends until ctx ends, and then gives what was sent 2 s to be acknowledged.
func (g *Gateways) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, gateway := range g.gateways {
		group.Go(func() error { return gateway.run(ctx) })
	}
	var worst float64
	ticker := time.NewTicker(time.Duration(BatchEvery))
	defer ticker.Stop()
	for ticks, ready := 1, false; ctx.Err() == nil; ticks++ {
		select {
		case <-ctx.Done():
			continue
		case <-ticker.C:
		}
		r, started := g.progress()
		if !ready && started && r.Lag < 0.5 {
			ready = true
			g.record(Record{Type: Ready})
		}
		if ready {
			worst = max(worst, r.Lag)
		}
		if r.WorstLag = worst; ticks%10 == 0 {
			g.record(r)
		}
	}
	err := group.Wait()
	r, _ := g.progress()
	r.Lag, r.WorstLag = 0, worst
	g.record(r)
	return err
}

// progress also reports whether every live gateway has had something acknowledged.
func (g *Gateways) progress() (r Record, started bool) {
	r, started = Record{Type: Progress, Farm: g.Farm, Acknowledged: map[int]time.Time{}}, true
	now := sample.Now()
	for _, gateway := range g.gateways {
		r.Samples += gateway.samples.Load()
		status := gateway.status()
		r.DroppedBatches += status.droppedBatches
		if least, ok := r.Acknowledged[gateway.ID]; !ok || status.acknowledged.Before(least) {
			r.Acknowledged[gateway.ID] = status.acknowledged
		}
		if g.Model.wiring != OneGateway {
			r.Gateways = append(r.Gateways, GatewayProgress{gateway.ID, gateway.number, status.edge, status.acknowledged})
		}
		if since := gateway.liveSince(now); since <= now {
			started = started && !status.delivered.IsZero()
			oldest := max(since, g.Start)
			if !status.delivered.IsZero() {
				oldest = max(oldest, sample.At(status.delivered)+BatchEvery)
			}
			r.Lag = max(r.Lag, (now - oldest).Seconds())
		}
	}
	maps.DeleteFunc(r.Acknowledged, func(_ int, through time.Time) bool { return through.IsZero() })
	return r, started
}

// Add extends the script while running, and returns the event with its time filled in.
// With no time, it starts now. One that would change samples already made is refused.
func (g *Gateways) Add(e Event) (Event, error) {
	g.making.Lock()
	if e.At == 0 {
		e.At = sample.Now() + 1
	}
	var err error
	for _, gateway := range g.gateways {
		if e.Farm == g.Farm && (e.Turbine == 0 || e.Turbine == gateway.ID) && e.At <= gateway.made {
			err = fmt.Errorf("%s event: turbine %d has already sent that time", e.Type, gateway.ID)
		}
	}
	if err == nil {
		err = g.Model.Add(e)
	}
	g.making.Unlock()
	if err != nil {
		g.record(Record{Type: Refused, Event: &e, Error: err.Error()})
	} else {
		g.record(Record{Type: Added, Event: &e})
	}
	return e, err
}

func (g *Gateways) record(r Record) {
	if r.At.IsZero() {
		r.At = time.Now().UTC()
	}
	if g.Record != nil {
		g.recording.Lock()
		defer g.recording.Unlock()
		g.Record(r)
	}
}

// ParseTurbines reads a list such as "1-45,50", for a farm of some size. It gives nil for "".
func ParseTurbines(list string, size int) ([]int, error) {
	var ids []int
	for part := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' }) {
		from, to, _ := strings.Cut(part, "-")
		lo, _ := strconv.Atoi(from)
		hi, _ := strconv.Atoi(cmp.Or(to, from))
		if lo < 1 || hi < lo || hi > size {
			return nil, fmt.Errorf("%q is not a turbine, or a range of turbines, from 1 to %d", part, size)
		}
		for id := lo; id <= hi; id++ {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}
