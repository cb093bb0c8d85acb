package model

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Policy is headquarters' own settings, which don't go to the farms.
type Policy struct {
	Version       int
	Webhooks      []Webhook
	RetentionDays int // Zero keeps snapshots for ever.
}

// Webhook is an address to which headquarters sends events, as in api.Webhook.
type Webhook struct {
	ID, URL, Secret string
	Events          []string
	// Key signs deliveries. Without one, the bytes of Secret do.
	Key      []byte        `cbor:",omitempty"`
	Format   string        `cbor:",omitempty"` // Empty means api.FormatJSON.
	Farms    []int         `cbor:",omitempty"`
	Rules    []int         `cbor:",omitempty"`
	Severity plan.Severity `cbor:",omitempty"`
	From     string        `cbor:",omitempty"`
	To       []string      `cbor:",omitempty"`
}
