package archive

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// The hashes are those that the earlier releases' own code gives.
func TestAPieceHasTheKeyThatItsWritersReleaseGaveIt(t *testing.T) {
	for said, want := range map[records.Turn]string{{}: "daa8552d9d2ff649", {Connection: 1, Message: 2}: "4deff33746b7f889"} {
		gaps := []records.Gap{
			{Span: sample.Span{From: 1, To: 2}, Reason: "source_silent", Detail: "d", Open: true, Said: said},
			{Reason: "source_gone", Unknown: &records.Unknown{Sensor: 1, Span: sample.Span{From: 3, To: 4}}, Said: said},
		}
		key := (&Batch{Pieces: []FarmPiece{{Piece: records.Piece{Gaps: gaps, Data: []byte("data")}}}}).pieceKey(0)
		if got := hex.EncodeToString(key[len(key)-hashBytes:]); got != want {
			t.Errorf("with the turn %v, the hash is %s, want %s", said, got, want)
		}
	}
}

var firstTurbine = sample.Group{Turbine: 1}

func pieceWithGap(i int) FarmPiece {
	p := piece(1, i)
	p.Piece.Gaps = []records.Gap{{Span: sample.Span{From: p.Piece.Span.From, To: p.Piece.Span.From + 1}, Reason: records.SourceSilent}}
	return p
}

// rehash gives each piece the hash of release 0.2.0, in the index and the packs.
func (n *node) rehash() {
	for _, h := range must.Get(n.Heads(1, firstTurbine, always)) {
		data := must.Get(n.Load(n.c.Context(), h)).Data
		key := slices.Concat(stemOf(h.key), pieceHash(gapsOf020(h.Gaps), data, 0))
		if slices.Equal(key, h.key) {
			n.c.Fatal("the releases give the same key")
		}
		record := appendRecord(nil, h.place.Pack, h.place.Offset, key, data)
		n.turn <- struct{}{}
		row, _, err := getBytes(n.index.db, h.key)
		n.c.must(err)
		n.c.must(n.index.db.Delete(h.key, pebble.NoSync))
		n.c.must(n.index.db.Set(key, row, pebble.NoSync))
		n.c.must(n.packs.write(h.place, record))
		<-n.turn
	}
	n.c.must(n.index.flush(n.c.Context()))
}

func (n *node) hasWithGaps(seconds ...int) {
	n.c.Helper()
	n.c.must(n.Barrier(n.c.Context()))
	got, err := n.Pieces(n.c.Context(), 1, firstTurbine, always)
	n.c.must(err)
	if !slices.EqualFunc(got, seconds, func(p records.Piece, i int) bool { return reflect.DeepEqual(p, pieceWithGap(i).Piece) }) {
		n.c.Fatalf("%s has %d pieces, which are not those of the seconds %v", n.name, len(got), seconds)
	}
}

func TestMachinesWhoseHashesDifferStandInForEachOther(t *testing.T) {
	var all, kept []int
	var drops []Drop
	for i := range 30 {
		if all = append(all, i); i%5 == 0 {
			kept = append(kept, i)
		} else {
			drops = append(drops, Drop{Farm: 1, Group: firstTurbine, Span: seconds(i, i+1)})
		}
	}
	for name, story := range map[string]func(c *cluster, odd *node){
		"its packs are lost": func(c *cluster, odd *node) {
			odd.crash(nil)
			for _, path := range odd.files(packSuffix) {
				c.must(odd.disk.Remove(path))
			}
			c.startAll()
			c.settle()
			odd.hasWithGaps(all...)
		},
		"its index is lost, and then each other disk": func(c *cluster, odd *node) {
			odd.crash(nil)
			c.must(odd.disk.RemoveAll(odd.disk.PathJoin(testDir, indexDir)))
			c.startAll()
			c.settle()
			for _, n := range c.nodes {
				if n != odd {
					n.destroy()
					c.startAll()
					c.settle()
				}
			}
			for _, n := range c.nodes {
				n.hasWithGaps(all...)
			}
		},
		"sparse packs are emptied": func(c *cluster, odd *node) {
			c.must(odd.try(&Batch{Drop: drops}))
			time.Sleep(5 * time.Minute)
			first := must.Get((&caretaker{Archive: c.nodes[0].Archive}).rows())
			for _, n := range c.nodes {
				n.hasWithGaps(kept...)
				rows := must.Get((&caretaker{Archive: n.Archive}).rows())
				if !reflect.DeepEqual(rows, first) || len(rows) != 1 {
					c.Errorf("%s has the packs %v, and the first machine %v", n.name, rows, first)
				}
			}
		},
		"backups come from one machine and then another": func(c *cluster, _ *node) {
			saved := memdisk.New()
			must.Get(c.backup(saved))
			c.nodes[0].crash(nil)
			time.Sleep(time.Minute)
			must.Get(c.backup(saved))
			c.must(c.restore(saved))
			c.startAll()
			c.settle()
			c.nodes[0].hasWithGaps(all...)
		},
	} {
		for odd := range 3 {
			t.Run(fmt.Sprint(name, " ", odd), func(t *testing.T) {
				running(t, 3, func(c *cluster) {
					for _, i := range all {
						c.must(c.nodes[0].try(&Batch{Pieces: []FarmPiece{pieceWithGap(i)}}))
					}
					c.settle()
					c.nodes[odd].rehash()
					story(c, c.nodes[odd])
				})
			})
		}
	}
}
