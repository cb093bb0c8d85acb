package records

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Recital says what a farm runs, by content. Equal versions don't prove that: an earlier release
// drops what it doesn't know, and a headquarters that has gone back gives versions out again.
type Recital struct {
	Config, Catalog Print
	Rules           []Print
	Kinds           []catalog.Kind
	Access          []byte `cbor:",omitempty"` // From release 0.4.0 on.
	// The rest are from release 0.5.0 on. AccessVersion is that of the configuration which Access came with.
	AccessVersion int             `cbor:",omitempty"`
	InUse         []sample.KindID `cbor:",omitempty"`
	Wordings      []Wording       `cbor:",omitempty"`
	Seal          Signed          `cbor:",omitzero"`
}

// Signed proves to headquarters that it gave something out at some time.
type Signed struct {
	At    sample.Time
	Proof []byte
	Kinds []byte `cbor:",omitempty"` // In a configuration's, a second proof, for its catalogue's kinds and which are in use.
}

// Wording is what people have made of a rule. Origin is the version that last changed its condition.
type Wording struct {
	ID, Origin int
	Name, Text string
	Trial      bool `cbor:",omitempty"`
}

// Wordings returns those of every rule but tests.
func (c *Config) Wordings() (all []Wording) {
	for i := range c.Rules {
		if r := &c.Rules[i]; !r.Test {
			all = append(all, Wording{r.ID, r.origin(), r.Name, r.Text, r.Trial})
		}
	}
	return all
}

// Print is a version of something, and a digest of it. Only a rule has an ID.
type Print struct {
	_           struct{} `cbor:",toarray"`
	ID, Version int
	Digest      uint64
}

// Print returns the rule's.
func (r *Rule) Print() Print {
	runs := *r
	runs.Origin = 0 // A farm that dropped it before its upgrade still runs the same.
	return Print{ID: r.ID, Version: r.Version, Digest: xxhash.Sum64(Marshal(&runs))}
}

// Sum tells a rule from another with the same numbers, as a headquarters that has lost its archive gives out.
// It is never zero, and is stored, so it takes in only what every release keeps.
func (r *Rule) Sum() uint32 {
	text := fmt.Appendf(nil, "%q %q %d", r.Name, r.Text, r.Catalog)
	for _, read := range r.Plan.Read {
		text = fmt.Appendf(text, " %d", read.Kind)
	}
	return uint32(xxhash.Sum64(text)) | 1
}

// PrintOf returns a catalogue's.
func PrintOf(cat *catalog.Catalog) Print {
	return Print{Version: cat.Version, Digest: xxhash.Sum64(Marshal(cat))}
}

// Recite describes a configuration.
func (c *Config) Recite() *Recital {
	r := &Recital{Catalog: PrintOf(c.Catalog), Kinds: c.Catalog.Kinds, InUse: c.Catalog.InUse(), Access: c.Access, Wordings: c.Wordings(), Seal: c.Seal}
	for i := range c.Rules {
		r.Rules = append(r.Rules, c.Rules[i].Print())
	}
	r.Config = Print{Version: c.Version, Digest: xxhash.Sum64(append(Marshal([]any{r.Catalog, r.Rules}), c.Access...))}
	return r
}
