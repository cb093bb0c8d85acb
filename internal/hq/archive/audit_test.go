package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// shift makes the machine fill its packs otherwise from here on, as one does that stores a piece which the others take for stored.
func (n *node) shift() {
	n.turn <- struct{}{}
	defer func() { <-n.turn }()
	extra := piece(2, 0)
	for _, b := range []*Batch{{Pieces: []FarmPiece{extra}}, {Drop: []Drop{{Farm: 1, Group: extra.Piece.Group, Span: always}}}} {
		n.c.must(n.apply(n.state.Applied, &command{Batch: b}, 0))
	}
}

// hasOnItsOwn checks that the machine needs no other for any piece.
func (n *node) hasOnItsOwn(from, to int) {
	n.c.Helper()
	n.c.eventually(time.Minute, n.name+" says that it has everything", func() bool {
		report := n.reportSelf(n.c.Context())
		return report.Works && report.Lacks == ""
	})
	for _, h := range must.Get(n.Heads(1, firstTurbine, always)) {
		key, _, size := parseRecord(n.packs.read(h.place), h.place.Pack, h.place.Offset)
		if size != h.place.Size || !slices.Equal(key, h.key) {
			n.c.Fatalf("%s says that it has everything, and lacks the piece of %v", n.name, h.Span)
		}
	}
	n.has(from, to)
}

func (n *node) lose(paths ...string) {
	n.crash(nil)
	for _, path := range paths {
		n.c.must(n.disk.RemoveAll(path))
	}
	n.c.startAll()
}

func TestMachinesWhoseOffsetsDifferStandInForEachOther(t *testing.T) {
	const count = 60
	for name, story := range map[string]func(c *cluster, odd *node){
		"a byte is damaged": func(c *cluster, odd *node) {
			for _, n := range c.nodes {
				for _, path := range n.files(packSuffix) {
					c.must(n.disk.Flip(path, 0.5))
				}
				n.has(0, count)
				n.hasOnItsOwn(0, count)
			}
		},
		"its packs are lost": func(_ *cluster, odd *node) {
			odd.lose(odd.files(packSuffix)...)
			odd.hasOnItsOwn(0, count)
		},
		"its index is lost, and then each other disk": func(c *cluster, odd *node) {
			odd.lose(odd.disk.PathJoin(testDir, indexDir))
			odd.hasOnItsOwn(0, count)
			for _, n := range c.nodes {
				if n != odd {
					n.destroy()
					c.startAll()
					c.settle()
					n.hasOnItsOwn(0, count)
				}
			}
		},
		"a backup's source lacks a pack": func(c *cluster, _ *node) {
			source, saved := c.nodes[0], memdisk.New()
			c.must(source.disk.Remove(source.files(packSuffix)[1]))
			must.Get(c.backup(saved))
			must.Get(c.backup(saved))
			c.must(c.restore(saved))
			c.startAll()
			c.settle()
			c.nodes[0].hasOnItsOwn(0, count)
		},
		"pieces are deleted": func(c *cluster, odd *node) {
			c.must(odd.try(&Batch{Drop: []Drop{{Farm: 1, Group: firstTurbine, Span: seconds(0, 40)}}}))
			time.Sleep(5 * time.Minute)
			odd.lose(odd.files(packSuffix)...)
			for _, n := range c.nodes {
				n.hasOnItsOwn(40, count)
			}
		},
	} {
		for odd := range 3 {
			t.Run(fmt.Sprint(name, " ", odd), func(t *testing.T) {
				running(t, 3, func(c *cluster) {
					c.nodes[0].fill(0, 5)
					c.settle()
					c.nodes[odd].shift()
					c.nodes[0].fill(5, count)
					c.settle()
					for _, n := range c.nodes {
						c.must(n.index.flush(c.Context()))
					}
					story(c, c.nodes[odd])
				})
			})
		}
	}
}

// forge puts other data in the first piece's place, under another hash and with good checksums.
func (n *node) forge() {
	h := must.Get(n.Heads(1, firstTurbine, always))[0]
	other := make([]byte, h.Bytes)
	key := slices.Concat(stemOf(h.key), pieceHash(gapsOf010(h.Gaps), other, 0))
	must.Get(n.packs.overwrite(h.place.Pack, []packWrite{{h.place, appendRecord(nil, h.place.Pack, h.place.Offset, key, other)}}))
}

func TestOtherDataInAPiecesPlaceIsNeverPassedOn(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.must(c.nodes[0].try(&Batch{Pieces: []FarmPiece{pieceWithGap(0), pieceWithGap(1)}}))
		c.settle()
		c.nodes[0].forge()
		saved := memdisk.New()
		must.Get(c.backup(saved))
		c.nodes[0].hasWithGaps(0, 1)
		time.Sleep(time.Minute)

		for _, n := range c.nodes {
			n.forge()
		}
		if _, err := c.backup(memdisk.New()); !errors.Is(err, ErrDamaged) {
			c.Errorf("a backup with no good copy: %v", err)
		}
		for _, n := range c.nodes {
			n.wantProblem(packsHurt) // The scrub finds it.
		}

		c.must(c.restore(saved))
		c.startAll()
		c.settle()
		c.nodes[0].hasWithGaps(0, 1)
	})
}

// Release 0.2.0 could leave every machine with one release's index and another's packs.
func TestAPieceIsKnownUnderEveryReleasesKey(t *testing.T) {
	const edition = 7
	for _, gaps := range [][]records.Gap{nil, {{Span: seconds(0, 1), Reason: records.SourceSilent, Doubted: true, Said: records.Turn{Connection: 1, Message: 2}}}} {
		p := piece(1, 0)
		p.Piece.Gaps = gaps
		p.Summary = (&assemble.Summary{Gaps: gaps, Mark: records.Mark{By: "edge", Edition: edition}}).Encode()
		hashes := [][]byte{
			pieceHash(gapsOf010(gaps), p.Piece.Data, 0),
			pieceHash(gapsOf020(gaps), p.Piece.Data, edition),
			pieceHash(gapsOf020(withoutTurns(gaps)), p.Piece.Data, edition),
			pieceHash(wholeGaps(gaps), p.Piece.Data, edition),
		}
		for _, hash := range hashes {
			running(t, 1, func(c *cluster) {
				n := c.nodes[0]
				c.must(n.try(&Batch{Pieces: []FarmPiece{p}, Editions: []uint64{edition}}))
				h := must.Get(n.Heads(1, firstTurbine, always))[0]
				row, _, err := getBytes(n.index.db, h.key)
				c.must(err)
				c.must(n.index.db.Delete(h.key, pebble.NoSync))
				c.must(n.index.db.Set(slices.Concat(stemOf(h.key), hash), row, pebble.NoSync))

				saved := memdisk.New()
				must.Get(c.backup(saved))
				must.Get(c.backup(saved))
				c.must(c.restore(saved))
				c.startAll()
				time.Sleep(10 * time.Minute)
				got := must.Get(n.Pieces(c.Context(), 1, firstTurbine, always))
				if problems := n.Status().Problems; len(got) != 1 || !slices.Equal(got[0].Data, p.Piece.Data) || len(problems) > 0 {
					c.Errorf("%d pieces, and the problems %v", len(got), problems)
				}
			})
		}
	}
}
