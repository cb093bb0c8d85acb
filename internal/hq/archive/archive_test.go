package archive

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func set(keys ...string) (pairs []Pair) {
	for _, k := range keys {
		pairs = append(pairs, Pair{Key: []byte(k), Value: []byte("v" + k)})
	}
	return pairs
}

func TestKeys(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n, other := c.nodes[0], c.nodes[2]
		want := func(walk func(Range, func(k, v []byte) bool) error, r Range, keys ...string) {
			c.Helper()
			var got []string
			c.must(other.Barrier(c.Context()))
			c.must(walk(r, func(k, _ []byte) bool { got = append(got, string(k)); return true }))
			if !slices.Equal(got, keys) {
				c.Errorf("got %q, want %q", got, keys)
			}
		}
		c.must(n.try(&Batch{Set: set("a", "b\xff", "b\xff1", "c"), Pieces: []FarmPiece{piece(1, 0)}}))
		want(other.Scan, Range{}, "a", "b\xff", "b\xff1", "c")
		want(other.ScanBack, Prefix([]byte("b\xff")), "b\xff1", "b\xff")
		want(other.Scan, Range{From: []byte("c"), To: []byte("a")})
		for _, failing := range []Condition{{Key: []byte("a"), Absent: true}, {Key: []byte("a"), Value: []byte("x")}, {Key: []byte("z")}} {
			if err := n.try(&Batch{If: []Condition{failing}, Set: set("no"), Pieces: []FarmPiece{piece(1, 1)}}); !errors.Is(err, ErrConflict) {
				c.Errorf("%+v: %v", failing, err)
			}
		}
		c.must(n.try(&Batch{
			If:    []Condition{{Key: []byte("a"), Value: []byte("va")}, {Key: []byte("z"), Absent: true}},
			Clear: []Range{{From: []byte("b")}}, Delete: [][]byte{[]byte("a")}, Set: set("d"), Note: []byte("note"),
		}))
		want(other.Scan, Range{}, "d")
		c.must(holds(c.Context(), other.Archive, 1, 0, 1))
		if told := other.told; len(told) != 2 || string(told[1].Batch.Note) != "note" || told[0].Index >= told[1].Index {
			c.Errorf("OnApply saw %+v", told)
		}
		if n.try(&Batch{Note: make([]byte, MaxBatch)}) == nil || n.try(&Batch{Pieces: []FarmPiece{{}}}) == nil {
			c.Error("took an oversized batch or an empty span")
		}
	})
}

func TestPiecesBySpan(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n, g := c.nodes[0], sample.Group{Turbine: 1}
		outage := FarmPiece{Farm: 1, Summary: []byte("s"), Piece: records.Piece{Group: g, Span: seconds(0, 9000),
			Gaps: []records.Gap{{Span: seconds(0, 8000), Reason: records.CopiesLost, Open: true}}}}
		elsewhere := piece(1, 5)
		elsewhere.Farm = 2
		c.must(n.try(&Batch{Pieces: []FarmPiece{piece(1, 6), outage, piece(1, 4), piece(1, 7), piece(200, 5), elsewhere}}))
		c.must(n.try(&Batch{Pieces: []FarmPiece{piece(1, 5), piece(1, 6), piece(1, 5)}}))

		got, err := n.Pieces(c.Context(), 1, g, seconds(5, 7))
		if want := []records.Piece{piece(1, 6).Piece, outage.Piece, piece(1, 5).Piece}; err != nil || !reflect.DeepEqual(got, want) {
			c.Errorf("got %d pieces, %v", len(got), err)
		}
		heads, err := n.Heads(1, g, seconds(5, 7))
		if err != nil || heads[0].Bytes != len(got[0].Data) || string(heads[1].Summary) != "s" {
			c.Errorf("heads %+v, %v", heads, err)
		}
		have, err := n.Holdings(1, sample.Spans{seconds(5, 7), seconds(7990, 8010)})
		if want := []records.Have{
			{Group: g, Spans: sample.Spans{seconds(5, 7), seconds(8000, 8010)}},
			{Group: sample.Group{Turbine: 200}, Spans: sample.Spans{seconds(5, 6)}},
		}; err != nil || !reflect.DeepEqual(have.Have, want) {
			c.Errorf("have %+v, %v", have, err)
		}
	})
}

func TestEachMachineInTurnIsLostForGood(t *testing.T) {
	running(t, 3, func(c *cluster) {
		for i, n := range c.nodes {
			c.nodes[(i+1)%3].fill(100*i, 100*i+50)
			n.destroy()
			c.nodes[(i+1)%3].fill(100*i+50, 100*i+100)
			c.startAll()
			if _, _, err := n.Get([]byte("count")); !errors.Is(err, ErrNotReady) {
				c.Errorf("an empty machine answered: %v", err)
			}
			n.has(0, 100*i+100)
			c.settle()
		}
	})
}

func TestReplacementSaysWhatItLacks(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n := c.nodes[0]
		n.fill(0, 200)
		n.destroy()
		for _, other := range c.nodes[1:] {
			c.world.Set(other.addr, n.addr, memnet.Conditions{Bits: 200e3})
		}
		c.startAll()
		c.must(n.Barrier(c.Context()))
		if s := n.Status(); s.MissingBytes == 0 || len(s.Problems) == 0 {
			c.Errorf("as soon as it answers: %+v", s)
		}
		c.eventually(time.Minute, "nothing is missing", func() bool { return len(n.Status().Problems) == 0 })
		if !n.sound() {
			c.Error("it reports no problem, and lacks a pack")
		}
	})
}

func TestDamagedPack(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n := c.nodes[1]
		n.fill(0, 60)
		packs := n.files(packSuffix)
		c.must(n.disk.Flip(packs[0], 0.5))
		c.must(n.disk.Remove(packs[1]))
		n.has(0, 60)
		c.eventually(10*time.Second, "reading led to repair", n.sound)

		// The scrub needs no read, and no machine with a whole pack.
		for i, n := range c.nodes {
			c.must(n.disk.Flip(packs[2], 0.3*float64(i)))
		}
		c.settle()

		for _, n := range c.nodes {
			c.must(n.disk.Flip(packs[0], 0.5))
		}
		if err := holds(c.Context(), n.Archive, 1, 0, 60); !errors.Is(err, ErrDamaged) {
			c.Errorf("with every copy damaged: %v", err)
		}
		n.wantProblem(packsHurt)
	})
}

func TestDamagedIndex(t *testing.T) {
	for _, machines := range []int{1, 3} {
		running(t, machines, func(c *cluster) {
			n := c.nodes[0]
			n.fill(0, 200)
			n.crash(nil)
			// A crash during a flush can leave a table that is empty and not yet part of the index.
			tables := slices.DeleteFunc(n.files(".sst"), func(table string) bool {
				info, err := n.disk.Stat(table)
				c.must(err)
				return info.Size() == 0
			})
			if len(tables) == 0 {
				c.Fatal("the index has no table to damage")
			}
			for _, table := range tables {
				c.must(n.disk.Flip(table, 0.1))
			}
			if err := n.open(); machines == 1 {
				if err == nil {
					n.wantProblem("restore from a backup")
				}
				return
			}
			c.eventually(time.Hour, "the index is replaced", func() bool { return holds(c.Context(), n.Archive, 1, 0, 200) == nil })
			n.fill(200, 201)
		})
	}
}

func TestDeletingGivesSpaceBack(t *testing.T) {
	running(t, 3, func(c *cluster) {
		for i := range 200 {
			b := &Batch{Pieces: []FarmPiece{piece(1, i)}}
			if i%10 == 0 { // These stay, in every pack.
				b.Pieces = append(b.Pieces, piece(2, i/10))
			}
			c.must(c.nodes[0].try(b))
		}
		c.must(c.nodes[0].try(&Batch{Drop: []Drop{{Farm: 1, Group: sample.Group{Turbine: 1}, Span: always}}}))
		for _, n := range c.nodes {
			c.eventually(5*time.Minute, "the packs shrink", func() bool {
				_, size := n.disk.Files(testDir + "/" + packsDir)
				return size < 2*n.Status().PieceBytes
			})
			c.must(holds(c.Context(), n.Archive, 1, 0, 0))
			c.must(holds(c.Context(), n.Archive, 2, 0, 20))
		}
	})
}

func TestDeletingGivesSpaceBackOnAFullDisk(t *testing.T) {
	running(t, 3, func(c *cluster) {
		for i := range 100 {
			b := &Batch{Pieces: []FarmPiece{piece(1, i)}}
			if i%10 == 0 { // These stay, in every pack.
				b.Pieces = append(b.Pieces, piece(2, i/10))
			}
			c.must(c.nodes[0].try(b))
		}
		for _, n := range c.nodes {
			c.must(n.Barrier(c.Context()))
			n.disk.SetFree(20 << 20)
		}
		c.must(c.nodes[0].try(&Batch{Drop: []Drop{{Farm: 1, Group: sample.Group{Turbine: 1}, Span: always}}}))
		for _, n := range c.nodes {
			c.eventually(5*time.Minute, "the packs shrink", func() bool {
				_, size := n.disk.Files(testDir + "/" + packsDir)
				return size < 2*n.Status().PieceBytes
			})
			c.must(holds(c.Context(), n.Archive, 2, 0, 10))
		}
	})
}

func TestFullDisk(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		n.fill(0, 40)
		n.disk.SetFree(200 << 20)
		if err := n.try(&Batch{Pieces: []FarmPiece{piece(1, 40)}}); !errors.Is(err, ErrFull) {
			c.Errorf("got %v", err)
		}
		n.wantProblem("the disk is full")
		c.must(n.try(&Batch{Drop: []Drop{{Farm: 1, Group: sample.Group{Turbine: 1}, Span: seconds(0, 10)}}}))
		n.disk.SetFree(0)
		if n.try(&Batch{Delete: [][]byte{[]byte("x")}}) == nil {
			c.Error("acknowledged a batch that could not be written")
		}
		n.has(10, 40)
		n.disk.SetFree(memdisk.Capacity)
		n.fill(40, 80)
		n.crash(nil)
		c.startAll()
		n.has(10, 80)
	})
}

func TestFullLeaderGivesWay(t *testing.T) {
	running(t, 3, func(c *cluster) {
		i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.Leader() == n.name })
		full, other := c.nodes[i], c.nodes[(i+1)%3]
		full.disk.SetFree(1 << 20)
		c.eventually(20*time.Second, "another leads", func() bool { return other.Leader() != "" && other.Leader() != full.name })
		other.fill(0, 100)
		full.disk.SetFree(memdisk.Capacity)
		full.has(0, 100)
	})
}

func TestFailedFsyncLosesNothing(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n := c.nodes[2]
		n.fill(0, 5)
		n.disk.Break(true)
		c.nodes[0].fill(5, 100)
		n.wantProblem("input/output error")
		n.crash(nil)
		c.startAll()
		c.settle()
		n.has(0, 100)
	})
}

func FuzzSift(f *testing.F) {
	first := appendRecord(nil, 1, 0, []byte("key"), []byte("data"))
	f.Add(appendRecord(bytes.Clone(first), 1, len(first), []byte("k"), []byte("more")))
	f.Fuzz(func(t *testing.T, b []byte) {
		good, bad := sift(b, place{Pack: 1, Size: len(b)})
		total := 0
		for _, p := range append(good, bad...) {
			total += p.Size
		}
		if total != len(b) {
			t.Errorf("%d of %d bytes accounted for", total, len(b))
		}
	})
}

func FuzzReadDump(f *testing.F) {
	f.Add(records.Marshal(chunk{Pairs: []Pair{{Key: stateKey(), Value: records.Marshal(state{Version: formatVersion})}}, Last: true}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var c chunk
		var dump bytes.Buffer
		if records.Unmarshal(body, &c) == nil && writeChunk(&dump, &c) == nil {
			body = dump.Bytes()
		}
		var seen contents
		if readDump(bytes.NewReader(body), &seen, func(*chunk, []byte) error { return nil }) == nil && seen.state.Version != formatVersion {
			t.Error("took a dump of another version")
		}
	})
}
