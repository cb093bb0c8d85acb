package index

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// SilentAfter is how old the record of a link or a machine can be before that counts as down.
const SilentAfter = 12 * sample.Second

// Farm is the state of a farm's link, and its latest status.
type Farm struct {
	Session     uint64 // Rises with each connection.
	Up          bool
	LastContact sample.Time
	// Behind says that the farm may have alerts which have not crossed: it has said so, or has not yet said otherwise.
	Behind  bool `cbor:",omitempty"`
	Config  int
	Health  records.Health
	Shelves map[string]model.ShelfCopy `cbor:",omitempty"`
	// Refounded says that it has had another ledger before.
	Refounded bool `cbor:",omitempty"`
	// CaughtUp is when it last owed no alert, by its own clock, and Heard when its last ledger did.
	CaughtUp, Heard sample.Time `cbor:",omitempty"`
	// LostDisks and Outlasted are for records.Relay.
	LostDisks, Outlasted sample.Spans `cbor:",omitempty"`
	// PutBack is the last time of which it has lost its logs to disk images, as Logs have shown.
	PutBack sample.Span         `cbor:",omitzero"`
	Logs    map[string]KnownLog `cbor:",omitempty"`
	// Lost is a version that the farm ran and headquarters lacks, and LostAt when it last said so.
	Lost   int         `cbor:",omitempty"`
	LostAt sample.Time `cbor:",omitempty"`
	// IdleRules are those that it ran then, and that the catalogue here can't run.
	IdleRules []int `cbor:",omitempty"`
	// Catalog is headquarters' version of that when the two last agreed. Any that headquarters has lost since descends from it.
	Catalog int `cbor:",omitempty"`
	// HealthAt is when Health came, and Release is that of the farm's last hello.
	HealthAt sample.Time `cbor:",omitempty"`
	Release  int         `cbor:",omitempty"`
	// Compared is the floor under which headquarters has last made sure that it has all the farm's kinds.
	Compared int `cbor:",omitempty"`
	// Recounted is the time of the last restore whose losses the farm knows of.
	Recounted sample.Time `cbor:",omitempty"`
	// Mended is when the farm last made headquarters give out new versions. Clash says why it gets no configuration.
	Mended sample.Time `cbor:",omitempty"`
	Clash  string      `cbor:",omitempty"`
}

// LinkUp is false too if the machine that held the connection has died.
func (f *Farm) LinkUp(now sample.Time) bool {
	return f != nil && f.Up && now-f.LastContact < SilentAfter
}

// KnownLog is what headquarters has heard of one edge's log.
type KnownLog struct {
	Born, Synced sample.Time
	// Undone is the last stop in which the log had in truth been at work.
	Undone sample.Span `cbor:",omitzero"`
}
