package datadir

// The names. The package's comment has their formats.
const (
	Credentials = "credentials"
	SetupToken  = "setup-token.hash"
	Trends      = "trends"
	Archive     = "archive"
	Ledger      = "ledger"
	Log         = "log"
	Spool       = "spool" // What has been read from turbines, until the farm has it.
	Notices     = "notices"
	Programs    = "programs" // That have come over the link.
	Diary       = "diary"
	Shelves     = "shelves"       // Of a ledger that has been dropped, until the next one has them.
	Accounts    = "accounts"      // That headquarters sent while the ledger could not take them.
	Settings    = "settings.json" // The farm's, as an edge runs them.
	Messages    = "messages"      // The end of an edge's own log, for support bundles.
	// WholeLog says that nothing but its ledger is lost, until the next one has started.
	WholeLog = "whole-log"
	// HandedOver says that a machine was retired after the others had been shown to have its data.
	HandedOver = "handed-over"

	// These are of release 0.1.0.
	OldSamples = "samples"
	OldPending = "pending-alerts"
	OldShown   = "shown-alerts"
)

// All lists every name.
func All() []string {
	return append(Alerts(), Credentials, SetupToken, Trends, Archive, Ledger, Log, Spool, Programs, Diary, Shelves, Accounts, Settings, Messages, WholeLog, HandedOver, OldSamples)
}

// Alerts lists the files with alerts that the farm's ledger lacks.
func Alerts() []string { return []string{Notices, OldPending, OldShown} }
