package api

// FarmSettings is what headquarters keeps of a farm's settings, and how far its edges have got with that.
type FarmSettings struct {
	Farm int `json:"farm"`
	// Version is in force, and Text is that version's. With 0, each edge goes by its own file alone.
	Version int    `json:"version"`
	Text    string `json:"text"`
	// Latest is higher than Version if the last change has been undone.
	Latest int `json:"latest"`
	// Edges is as the farm last reported, which is old unless LinkUp.
	Edges  []EdgeSettings `json:"edges"`
	LinkUp bool           `json:"link_up"`
	// History has the last 100 versions, newest first.
	History []SettingsVersion `json:"history"`
}

// The states of an EdgeSettings.
const (
	SettingsCurrent = "current"
	SettingsWaiting = "waiting" // For the link, or for its turn to restart.
	SettingsTrying  = "trying"
	SettingsUndone  = "undone"
	SettingsDown    = "down"
)

// EdgeSettings says how one edge stands to the version in force.
type EdgeSettings struct {
	Name string `json:"name"`
	// State is current, waiting, trying, undone or down.
	State string `json:"state"`
	// Version is the one that it has kept.
	Version  int      `json:"version"`
	Problems []string `json:"problems,omitempty"`
}

// SettingsVersion is one change of a farm's settings.
type SettingsVersion struct {
	Version int    `json:"version"`
	At      Time   `json:"at"`
	By      string `json:"by"`
	Note    string `json:"note,omitempty"`
	// Text is TOML. Each secret has a stand-in, which a SettingsRequest for the same farm may repeat.
	Text string `json:"text"`
	// Undone says on which edge it failed, and how.
	Undone string `json:"undone,omitempty"`
}

// SettingsRequest replaces all that headquarters keeps of a farm's settings.
type SettingsRequest struct {
	Text *string `json:"text"`
	Note string  `json:"note,omitempty"`
	// Latest, if given, is the FarmSettings.Latest that the sender saw. The request is refused if there has been a change since.
	Latest *int `json:"latest,omitempty"`
	// Confirm goes ahead with a budget that would erase samples. Without it, that is refused as "needs_confirm".
	Confirm bool `json:"confirm,omitempty"`
}

// BundleMissing is the file of a support bundle that lists what the bundle lacks. A whole one has none.
const BundleMissing = "missing.txt"
