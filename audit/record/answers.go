package record

import (
	"strings"

	"github.com/windsnap/windsnap/api"
)

// Alert has the fields of the API's alert that the promises speak of.
type Alert struct {
	ID string `json:"id"`
	api.Key
	Rule     int       `json:"rule"`
	Severity string    `json:"severity"`
	Value    api.Float `json:"value"`
	Time     api.Time  `json:"time"`
	Raised   api.Time  `json:"raised"`
	Active   bool      `json:"active,omitempty"`
	Ack      api.Ack   `json:"ack,omitzero"`
	Snapshot string    `json:"snapshot,omitempty"`
	State    string    `json:"state"`
	Revision int       `json:"revision,omitempty"`

	Standing       string `json:"standing,omitempty"`
	StandingReason string `json:"standing_reason,omitempty"`
	// Without lists the input that it was judged without.
	Without RawJSON `json:"without,omitempty"`
}

// RawJSON is a value as the API wrote it. Unlike a slice, it lets alerts be compared with ==.
type RawJSON string

// MarshalJSON writes the value unchanged.
func (r RawJSON) MarshalJSON() ([]byte, error) { return []byte(r), nil }

// UnmarshalJSON keeps any value but an empty list.
func (r *RawJSON) UnmarshalJSON(data []byte) error {
	if text := string(data); text != "null" && text != "[]" {
		*r = RawJSON(text)
	}
	return nil
}

// Saved reports whether the alert is shown as having a record.
func (a *Alert) Saved() bool { return a.State == api.Partial || a.State == api.Complete }

// Confirmed reports whether the alert is shown as neither provisional nor withdrawn.
func (a *Alert) Confirmed() bool { return a.Standing != api.Provisional && a.Standing != api.Withdrawn }

// IsHQ tells a headquarters machine from an edge, by its name.
func IsHQ(machine string) bool { return strings.HasPrefix(machine, "hq-") }

// Sighting is a machine's feed showing an alert in a new way.
type Sighting struct {
	At      Time
	Machine string
	Alert   Alert
}

// Heartbeat is a message with no events on a machine's feed.
type Heartbeat struct {
	At      Time // As the machine gave it.
	Machine string
	Problem string `json:",omitempty"`
}

// Ack is an operator's acknowledgement that a machine said it had applied.
type Ack struct {
	At      Time
	Machine string
	Alert   string
}

// List is a machine's answer to a search for all alerts.
type List struct {
	Machine string
	Alerts  []Alert
}

// Download is one revision of one alert's record.
type Download struct {
	Alert    string
	Revision int
	// Narrowed says that only the alert's own sensor was asked for.
	Narrowed bool `json:",omitempty"`
	// Error is the last refusal, if it could never be read.
	Error   string `json:",omitempty"`
	Picture api.Picture
	Streams []Stream
	// Digest covers the samples, the state and what is missing. DigestAfterCrash is that
	// of a second download, or the words of its refusal.
	Digest, DigestAfterCrash string
}

// Stream is one stream of a download.
type Stream struct {
	Name    api.Stream
	Samples []Sample
}

// Sample is one downloaded value. Its names in JSON are short, since a record has millions.
type Sample struct {
	Incarnation uint32      `json:"i,omitempty"`
	Seq         uint64      `json:"n"`
	Source      Time        `json:"t"`
	Offset      Time        `json:"o,omitempty"`
	Value       api.Float   `json:"v"`
	Quality     uint8       `json:"q,omitempty"`
	Consumed    []api.Range `json:"c,omitempty"`
}

// Time is the sample's farm time.
func (s *Sample) Time() Time { return s.Source + s.Offset }
