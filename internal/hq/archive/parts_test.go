package archive

import (
	"errors"
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

type shelf map[PartName][]byte

func (s shelf) Has(name PartName) bool                { return s[name] != nil }
func (s shelf) Take(name PartName, data []byte) error { s[name] = data; return nil }

func (c *cluster) restoreParts(from shelf, parts Parts) error {
	for _, n := range c.nodes {
		n.destroy()
	}
	_, err := RestoreParts(c.Context(), c.nodes[0].disk, parts, func(name PartName) ([]byte, error) {
		if from[name] == nil {
			return nil, ErrDamaged
		}
		return from[name], nil
	}, testDir)
	c.nodes[0].disk = c.nodes[0].disk.Crash(nil)
	return err
}

func TestBackupsInPartsShareWhatHasNotChanged(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n, kept := c.nodes[0], shelf{}
		n.fill(0, 100)
		var b Batch
		for i := range 1000 {
			b.Set = append(b.Set, Pair{Key: fmt.Append(nil, "record ", i), Value: make([]byte, 12<<10)})
		}
		c.must(n.try(&b))
		first := must.Get(n.GiveParts(c.Context(), kept))
		had := len(kept)
		n.fill(100, 101)
		second := must.Get(c.nodes[1].GiveParts(c.Context(), kept))
		if len(first.Index) < 8 || len(first.Packs) < 4 || len(kept) > had+4 {
			c.Errorf("after %d runs and %d packs, one more piece took %d parts", len(first.Index), len(first.Packs), len(kept)-had)
		}
		for more, parts := range []Parts{first, second} {
			c.must(c.restoreParts(kept, parts))
			c.startAll()
			c.settle()
			n.has(0, 100+more)
		}
	})
}

// Both histories fill the same places of the same packs.
func TestPartsOfAnotherHistoryAreNotTakenForOurs(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n, kept := c.nodes[0], shelf{}
		n.fill(0, 10)
		image := n.disk.Crash(nil)
		for i := 10; i < 60; i++ {
			other := piece(1, i)
			other.Farm = 2
			c.must(n.try(&Batch{Pieces: []FarmPiece{other}}))
		}
		must.Get(n.GiveParts(c.Context(), kept))
		n.destroy()
		n.disk = image
		c.startAll()
		n.fill(10, 60)
		c.must(c.restoreParts(kept, must.Get(n.GiveParts(c.Context(), kept))))
		c.startAll()
		n.has(0, 60)
	})
}

func TestAPackThatOneMachineLacksIsBackedUpFromAnother(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n, kept := c.nodes[0], shelf{}
		n.fill(0, 100)
		c.settle()
		c.must(n.disk.Remove(n.files(packSuffix)[0]))
		parts := must.Get(n.GiveParts(c.Context(), kept))
		c.must(c.restoreParts(kept, parts))
		delete(kept, parts.Names()[len(parts.Index)])
		if err := c.restoreParts(kept, parts); !errors.Is(err, ErrDamaged) {
			c.Errorf("without one pack: %v", err)
		}
		delete(kept, parts.Index[0])
		if err := c.restoreParts(kept, parts); err == nil || errors.Is(err, ErrDamaged) || n.open() == nil {
			c.Errorf("without part of the index: %v", err)
		}
	})
}
