package api

// ProblemHeader is on every answer of a machine that is not ready for work, and says why.
// What it answers is then all that it knows, and another machine may know more.
const ProblemHeader = "Windsnap-Problem"

// SeenHeader may come with a change of rules, catalogue, access, webhooks or retention, as "CONFIG.POLICY" of a Node.
// The change is refused if the version that it belongs to has moved on.
const SeenHeader = "Windsnap-Seen"

// BeforeHeader may come with a change, as a time in RFC 3339 by the machine's own clock, which is a Node's Now.
// The machine does not begin the change after that.
const BeforeHeader = "Windsnap-Before"

// Node says which machine answered, and to whom.
type Node struct {
	Role    string `json:"role"` // "hq" or "edge".
	Farm    int    `json:"farm,omitempty"`
	Name    string `json:"name"`
	Now     Time   `json:"now"`
	Config  int    `json:"config"`           // The version of rules, catalogue and access together.
	Catalog int    `json:"catalog"`          // Zero until a farm has first heard from headquarters.
	Policy  int    `json:"policy,omitempty"` // At headquarters, the version of webhooks and retention together.
	Faults  bool   `json:"faults,omitempty"`
	You     Caller `json:"you"`
}

// Fleet is the health of what one machine can see: at a farm, only that farm.
type Fleet struct {
	Now    Time `json:"now"`
	Config int  `json:"config"`
	// Problem says why the machine that answered is not ready for work.
	Problem string    `json:"problem,omitempty"`
	HQ      []Machine `json:"hq,omitempty"`
	Farms   []Farm    `json:"farms"`
	// Outages has the problems of the farms and machines, the worst first, with what to do about each.
	Outages []Outage `json:"outages,omitempty"`
	// Upgrade says in a sentence that the farms' latest upgrade is under way, or has stopped.
	Upgrade string `json:"upgrade,omitempty"`
	// BackedUp is the time of headquarters' last scheduled backup.
	BackedUp Time `json:"backed_up,omitzero"`
}

// The values of Farm.Alerting.
const (
	AlertingYes     = "yes"
	AlertingNo      = "no"
	AlertingUnknown = "unknown"
)

// Farm is the health of one farm and its link.
type Farm struct {
	ID       int    `json:"id"`
	Name     string `json:"name,omitempty"`
	Turbines int    `json:"turbines"`
	LinkUp   bool   `json:"link_up"`
	// Alerting says whether the farm hears sensors and judges them on time, so that a watched turbine's fault would raise an alert now.
	Alerting    string   `json:"alerting"`
	Problems    []string `json:"problems,omitempty"` // In plain words. Each machine has its own, too.
	SensorsSeen int      `json:"sensors_seen"`
	SensorsDue  int      `json:"sensors_due"` // All that the catalogue gives the farm.
	// NoRule says that no rule covers the farm, but for any on trial. Then nothing alerts there, whatever Alerting says.
	NoRule bool `json:"no_rule,omitempty"`
	// UncoveredTurbines are those that no rule covers, but for any on trial. Nothing rings for them, whatever Alerting says.
	UncoveredTurbines []int `json:"uncovered_turbines,omitempty"`
	// ShelvedTurbines are those whose rules are all shelved there now. Nothing rings for them either.
	ShelvedTurbines []int `json:"shelved_turbines,omitempty"`
	// BlindTurbines are those others that no rule which rings is testing now, as for want of data, or that are silent.
	// It is empty unless Alerting is yes. A turbine is watched if that is so, and it is in none of these three lists.
	BlindTurbines []int `json:"blind_turbines,omitempty"`
	// SilentTurbines have periodic sensors, and none of those has been heard lately.
	SilentTurbines []int `json:"silent_turbines,omitempty"`
	// Troubles is of the connections to the turbines that the farm reads itself.
	Troubles *Troubles `json:"connection_troubles,omitempty"`
	// Headroom is left out if some live edge has not said how busy it is.
	Headroom *Headroom `json:"headroom,omitempty"`
	// Behind is there from 5 s on.
	Behind *Behind `json:"behind,omitempty"`
	// LastContact is when a message last crossed the link. At headquarters, the
	// fields below are as old as that.
	LastContact  Time      `json:"last_contact,omitempty"`
	Config       int       `json:"config"`
	Epoch        uint64    `json:"epoch"`
	OpenCuts     int       `json:"open_cuts"`
	BacklogBytes int64     `json:"backlog_bytes"`
	Oldest       Time      `json:"oldest_unsent,omitempty"`
	LinkBits     float64   `json:"link_bits_per_s"`
	LogFrom      Time      `json:"log_from,omitempty"` // How far back a snapshot by hand can reach.
	Edges        []Machine `json:"edges"`
	// Links has each link that the farm's settings name. It is empty while none is up.
	Links []FarmLink `json:"links,omitempty"`
	// Counted says that OpenCuts, BacklogBytes, Oldest and the rules' lag are as they are now. Otherwise they may be too low,
	// since the farm has no leader to count them, or its reports are not reaching headquarters.
	Counted bool `json:"counted"`
	// ReceivedBytes is the payload that the answering headquarters machine has had from
	// the farm since it started.
	ReceivedBytes int64 `json:"received_bytes,omitempty"`
}

// FarmLink is the health of one of a farm's links. The figures are zero while it is down.
type FarmLink struct {
	Name      string  `json:"name"`
	Up        bool    `json:"up"`
	Metered   bool    `json:"metered,omitempty"`
	Bits      float64 `json:"bits_per_s"`
	RoundTrip float64 `json:"round_trip_s"`
}

// Machine is the health of one machine. The figures are for edges only.
type Machine struct {
	Name         string   `json:"name"`
	State        string   `json:"state"`             // "live", "joining" or "down".
	Release      string   `json:"release,omitempty"` // Releases before 0.4.0 don't say.
	Leader       bool     `json:"leader,omitempty"`
	Since        Time     `json:"since,omitempty"`
	ClockOffset  float64  `json:"clock_offset_s"`
	HorizonLag   float64  `json:"horizon_lag_s"` // How far its slowest rule is behind the clock.
	MemoryBytes  int64    `json:"memory_bytes"`  // Samples in memory.
	HoldBytes    int64    `json:"hold_bytes"`    // Its sample log, which normally fills its budget.
	HoldBudget   int64    `json:"hold_budget"`
	OutboxBytes  int64    `json:"outbox_bytes"` // Kept beyond that, for unsent snapshots and slow rules.
	OutboxBudget int64    `json:"outbox_budget"`
	SensorsSeen  int      `json:"sensors_seen"`
	SensorsDue   int      `json:"sensors_due"`
	Spare        *float64 `json:"spare,omitempty"` // The part of its processors that it has not used in the last minute.
	Problems     []string `json:"problems,omitempty"`
}

// The types of Fault.
const (
	FaultStallRule       = "stall_rule"       // Rule's tasks on this edge.
	FaultStallChannels   = "stall_channels"   // Those of this edge's source stages for Component.
	FaultSuppressMarkers = "suppress_markers" // On the channels of Turbine's Component.
	FaultSlowDisk        = "slow_disk"        // Each sync takes DelaySeconds longer.
)

// Fault is injected into one edge machine whose settings allow it.
type Fault struct {
	Type         string  `json:"type"`
	Seconds      float64 `json:"seconds"` // How long it lasts.
	Rule         int     `json:"rule,omitempty"`
	Turbine      int     `json:"turbine,omitempty"`
	Component    string  `json:"component,omitempty"`
	DelaySeconds float64 `json:"delay_s,omitempty"`
}

// CatalogImport holds the text of a site's spreadsheets. One that is left out
// keeps that half of the catalogue as it is.
type CatalogImport struct {
	Sensors []byte `json:"sensors,omitempty"` // Base64 in JSON, since files come in any encoding.
	Layout  []byte `json:"layout,omitempty"`
	DryRun  bool   `json:"dry_run,omitempty"`
}

// CatalogChange is the result of changing the catalogue.
type CatalogChange struct {
	Changed  bool     `json:"changed"` // False if the catalogue was so already.
	Version  int      `json:"version"`
	Farms    int      `json:"farms"`
	Turbines int      `json:"turbines"`
	Sensors  int      `json:"sensors"`
	Rules    int      `json:"rules"` // Checked again.
	Notes    []string `json:"notes,omitempty"`
}

// Retention says how long headquarters keeps snapshots that are not on hold, and trends.
type Retention struct {
	Days int `json:"days"` // Zero keeps them for ever.
	// TrendDays is the same for trends. A change that leaves it out keeps it as it is.
	TrendDays *int `json:"trend_days,omitempty"`
}
