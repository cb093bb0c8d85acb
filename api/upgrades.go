package api

// PackageFile is an upgrade package to add. Data is the whole file.
type PackageFile struct {
	Data []byte `json:"data"`
}

// Package is an upgrade package that headquarters has.
type Package struct {
	Release   string `json:"release"`
	Processor string `json:"processor"`
	Bytes     int64  `json:"bytes"`
	Key       string `json:"key"` // The public key that has signed it.
	Added     Time   `json:"added"`
}

// UpgradeRequest starts an upgrade.
type UpgradeRequest struct {
	Release string `json:"release"`
	// Stages lists the farms that go together. Without it, all that lack the release go: one, then two, then four, and so on.
	Stages [][]int `json:"stages,omitempty"`
	// TrialSeconds is how long each edge must be well before the next has its turn, 60 if left out.
	TrialSeconds *int `json:"trial_s,omitempty"`
	// PauseSeconds is the time between two stages, 600 if left out.
	PauseSeconds *int `json:"pause_s,omitempty"`
}

// UpgradeFarms names the farms that go back, or are made final. Without any, all that run the latest upgrade's release go back, or all that are upgraded are made final.
type UpgradeFarms struct {
	Farms []int `json:"farms,omitempty"`
}

// Upgrades is what the farms run, and what they could.
type Upgrades struct {
	Packages []Package     `json:"packages"`
	Latest   *Upgrade      `json:"latest,omitempty"`
	Farms    []FarmUpgrade `json:"farms"`
}

// The states of an upgrade.
const (
	UpgradeRunning = "running"
	UpgradeStopped = "stopped"
	UpgradeDone    = "done"
)

// Upgrade is one release's way through some farms.
type Upgrade struct {
	Release string  `json:"release"`
	State   string  `json:"state"`         // "running", "stopped" or "done".
	Why     string  `json:"why,omitempty"` // It has stopped.
	Stages  [][]int `json:"stages"`
	Stage   int     `json:"stage"` // The last that has begun, from 1.
	// NextStage is when that begins, during a pause.
	NextStage Time   `json:"next_stage,omitempty"`
	Started   Time   `json:"started"`
	By        string `json:"by"`
}

// The states of a farm's upgrade.
const (
	FarmIdle      = "idle"
	FarmWaiting   = "waiting" // For its stage, or its link.
	FarmFetching  = "fetching"
	FarmSwitching = "switching"
	FarmUpgraded  = "upgraded"
	FarmFinal     = "final"
	FarmFailed    = "failed" // An edge has refused the package, or gone back by itself.
	FarmGoingBack = "going_back"
	FarmWentBack  = "went_back"
)

// FarmUpgrade is how far one farm has come.
type FarmUpgrade struct {
	Farm int `json:"farm"`
	// State is "idle", "waiting", "fetching", "switching", "upgraded", "final", "failed", "going_back" or "went_back".
	State  string `json:"state"`
	Detail string `json:"detail,omitempty"`
	// Releases are those that its edges run, oldest first, and Kept is the one that it can go back to.
	Releases []string      `json:"releases"`
	Kept     string        `json:"kept,omitempty"`
	Edges    []EdgeProgram `json:"edges"`
}

// EdgeProgram is what one edge runs. One that is out of its farm's reach has only a name.
type EdgeProgram struct {
	Name      string   `json:"name"`
	Release   string   `json:"release,omitempty"`
	Kept      string   `json:"kept,omitempty"`
	OnTrial   bool     `json:"on_trial,omitempty"`
	Processor string   `json:"processor,omitempty"`
	Keys      []string `json:"keys,omitempty"` // Those that it trusts.
}
