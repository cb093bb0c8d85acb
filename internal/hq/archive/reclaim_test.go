package archive

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAClearedRangeGivesItsRoomBackWithNoMoreWrites(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		for _, key := range []string{"a", "file1", "file2", "file3", "z"} {
			value := make([]byte, 500_000)
			must.Get(rand.Read(value))
			c.must(n.try(&Batch{Set: []Pair{{Key: []byte(key), Value: value}}}))
		}
		c.must(n.index.flush(c.Context()))
		n.disk.SetFree(20 << 20)
		c.must(n.try(&Batch{Clear: []Range{Prefix([]byte("file"))}}))
		c.eventually(time.Minute, "the room is back", func() bool {
			_, size := n.disk.Files(n.cfg.Dir + "/" + indexDir)
			return size < 1_200_000
		})
	})
}

func TestAFileIsRefusedUnlessItLeavesRoomForSamples(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		_, reserve := n.space()
		n.disk.SetFree(reserve + 30<<20)
		for bulk, want := range map[int]error{10 << 20: nil, 20 << 20: ErrFull} {
			if err := n.try(&Batch{Set: []Pair{{Key: []byte("part")}}, Bulk: bulk}); !errors.Is(err, want) {
				c.Errorf("of %d bytes: %v", bulk, err)
			}
		}
	})
}
