// Package record is what one audit saw: all that its clients sent, all that they got
// back, and the faults meanwhile. It holds observations only, so that a saved
// record can be judged again by a later checker.
package record

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/windsnap/windsnap/api"
)

// Time is nanoseconds since 1970, on the one clock that the audit and the cluster share.
// Zero means never.
type Time int64

// Lengths of time.
const (
	Millisecond = Time(time.Millisecond)
	Second      = Time(time.Second)
	// Tick is the spacing of every periodic sensor, and of a rolling step's outputs.
	Tick = 100 * Millisecond
)

// Now reads the clock.
func Now() Time { return Time(time.Now().UnixNano()) }

// SleepUntil returns at the given time, or with an error when ctx ends.
func SleepUntil(ctx context.Context, t Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(t - Now())):
	}
	return ctx.Err()
}

// Sleep is SleepUntil for a length of time. It reports whether ctx is still alive.
func Sleep(ctx context.Context, length Time) bool { return SleepUntil(ctx, Now()+length) == nil }

// Seconds converts a length of time.
func (t Time) Seconds() float64 { return time.Duration(t).Seconds() }

// UTC converts an instant.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Record is one run.
type Record struct {
	Seed  uint64
	Story string
	// Start is when the gateways began. End is when the audit took its last answers,
	// before it killed every machine.
	Start, End Time
	// Stall is the longest that the audit itself waited for a processor.
	Stall Time

	Kinds    []Kind
	Rules    []Rule
	Gateways []*Gateway
	Devices  []*Device
	Faults   []Fault

	Sightings  []Sighting
	Heartbeats []Heartbeat
	Acks       []Ack
	Downloads  []*Download
	// Lists has each headquarters machine's alerts at End, and AfterCrash the same once
	// every machine had been killed and all but one restarted.
	Lists, AfterCrash []List

	// These are set if the run asked for them.
	Features *Features         `json:",omitempty"`
	Events   []api.EventLog    `json:",omitempty"` // Each headquarters machine's.
	Settings *api.FarmSettings `json:",omitempty"` // Once the farm had had time for a change.
}

// Kind is a set of like sensors.
type Kind struct {
	ID        int
	Name      string
	Component string
	Count     int
	OnChange  bool
}

// The ways in which a rule merges its sensors.
const (
	ByTurbine = "turbine"
	ByFarm    = "farm"
)

// Rule is a rule's text, with its meaning spelt out so that no parser is trusted.
type Rule struct {
	ID         int
	Name, Text string
	Added      Time   // Just before the audit asked for it.
	Reads      string // A kind's name.
	Gate       string // A switch that must be on.
	Group      string
	Window     Time // Of a rolling mean.
	Limit      float64
	Below      bool
	Hold       Time
	Silent     Time // If set, the rule tests nothing else.
	Clear      Time
	Severity   string
	Saves      []string // Other kinds of the alert's turbine.
	Storm      bool
	Polled     bool // It reads the Devices.
	Records    bool // It takes a snapshot in place of each alert.
	// Unjudged is what its coverage lists at End.
	Unjudged []api.Span `json:",omitempty"`
}

// The protocols. Sparkplug's own choice is QoS 0, which has no acknowledgement.
const (
	Batch         = "batch"
	Line          = "line"
	JSON          = "mqtt-json"
	Sparkplug     = "sparkplug-qos0"
	SparkplugQoS1 = "sparkplug-qos1"
	OPCUA         = "opc-ua"
	Modbus        = "modbus"
)

// Gateway is one turbine's traffic.
type Gateway struct {
	Turbine  int
	Protocol string
	// NewestFirst says that it sends live data ahead of its backlog.
	NewestFirst bool
	// Skew is how far its clock is ahead.
	Skew     Time
	Messages []*Message // By rising time.
	// Births has when its Sparkplug node made each.
	Births []Time `json:",omitempty"`
}

// Message is the readings of one instant, and what became of them.
type Message struct {
	Time     Time // By the gateway's clock.
	Readings []Reading
	// Boot counts the gateway's restarts before it.
	Boot  int `json:",omitempty"`
	Sends []Send
	// Taken is when the gateway learnt that the farm had it, from the edge TakenBy.
	Taken   Time   `json:",omitempty"`
	TakenBy string `json:",omitempty"`
	Refusal string `json:",omitempty"`
	// Twin is the copy that was taken later or never, if the gateway sends to two edges.
	Twin *Message `json:",omitempty"`
}

// FirstSent is when either copy was first sent. One must have been.
func (m *Message) FirstSent() Time {
	if m.Twin != nil && len(m.Twin.Sends) > 0 {
		return min(m.Sends[0].At, m.Twin.Sends[0].At)
	}
	return m.Sends[0].At
}

// Send is one attempt. On the batch protocol the client library makes the attempts,
// so there is only the time at which it was given the message.
type Send struct {
	At   Time
	Edge string `json:",omitempty"`
}

// Device is one turbine's Modbus traffic. The edges choose when it samples, and date the samples themselves.
type Device struct {
	Turbine int
	Answers []Answer // By rising time.
}

// Answer is a device's answer to one poll. No two have the same value.
type Answer struct {
	At         Time
	Connection string
	Value      float64
}

// The qualities of a reading, as a download has them.
const (
	Bad       = 1
	Uncertain = 2
	Restated  = 4
)

// Reading is one sample.
type Reading struct {
	Kind    string
	Sensor  int `json:",omitempty"` // From 1. Zero gives the value to every sensor of the kind.
	Value   float64
	Quality uint8 `json:",omitempty"`
}

// The types of Fault.
const (
	Kill        = "kill"
	Pause       = "pause"
	CutOff      = "cut-off"
	Wipe        = "wipe"
	Starve      = "starve" // Frozen for most of each second.
	Crawl       = "crawl"  // Given only a small part of a core.
	SlowDisk    = "slow-disk"
	LinkDown    = "link-down"
	NoMarkers   = "no-markers"   // Of Turbine's Component, on every edge.
	NewSettings = "new-settings" // Each edge restarts for them, when the farm chooses.
	GatewayCut  = "gateway-cut-off"
	Silence     = "source-silent"
	Reboot      = "source-reboot" // A silence that also loses the gateway's buffer.
)

// Fault is something that the audit did to the system.
type Fault struct {
	Type      string
	Machines  []string `json:",omitempty"`
	Turbine   int      `json:",omitempty"`
	Component string   `json:",omitempty"`
	// Power says that a Kill was a loss of power, which drops unsynced writes.
	Power    bool    `json:",omitempty"`
	Cores    float64 `json:",omitempty"` // What a Crawl leaves each machine.
	From, To Time    // To is zero for a machine that never returns.
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	err = json.NewEncoder(packed).Encode(r)
	return errors.Join(err, packed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	r := &Record{}
	if err := json.NewDecoder(unpacked).Decode(r); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return r, nil
}
