package records

import "github.com/windsnap/windsnap/internal/sample"

// FarmSettings is one version of the settings that headquarters keeps for a farm. With the zero value, edges keep what they have.
type FarmSettings struct {
	// At is when it was made. That tells versions apart, since a restore may give a number twice.
	At      sample.Time `cbor:",omitempty"`
	Version int         `cbor:",omitempty"`
	// Text is a settings.Farm. It may have secrets.
	Text string `cbor:",omitempty"`
	// Proven says that all the farm's live edges have run it. An edge that then fails with it does so alone.
	Proven bool `cbor:",omitempty"`
}

// Brief leaves out the text.
func (s FarmSettings) Brief() FarmSettings {
	s.Text = ""
	return s
}

// SentSettings replaces the settings in a farm's ledger. Within a connection, the latest Sent wins.
type SentSettings struct {
	Sent     sample.Time
	Settings FarmSettings
}

// SettingsAdvice ends each of an edge's problems that is about its settings.
const SettingsAdvice = ` See "windsnap settings show" at headquarters.`

// SettingsHealth names by their At the versions that an edge has kept, is trying, and has last undone.
type SettingsHealth struct {
	Kept, Trying, Undone sample.Time `cbor:",omitempty"`
	Why                  string      `cbor:",omitempty"`
}
