package samples

import (
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// Each download or export may fill ownBytes with samples. Those that need more share serve.MaxDecoded.
	ownBytes = 64 << 20
	// Reading a group takes decodedBytes for each of its samples, and an export tableBytes more for each of one stream's.
	decodedBytes, tableBytes = 12, 100
	// A sample of a group that is read in parts is copied more often, and may have a time of its own.
	columnBytes = 36
)

// reserve sets memory aside for a request that works through some streams a group at a time, and takes extra bytes for
// each sample of one stream. It returns a share of the processors that works on no more groups at once than fit.
func (s *Server) reserve(c *serve.Call, pic *assemble.Picture, streams []assemble.StreamID, extra int64) (cores fair.Share, release func(), err error) {
	largest := largestGroup(pic, streams, extra)
	cores = s.Share(c)
	cores.Ahead = int(max(1, ownBytes/largest))
	if largest <= ownBytes {
		return cores, func() {}, nil
	}
	size := min(largest, serve.MaxDecoded)
	if !s.Decoded.TryAcquire(size) {
		return cores, nil, serve.TooMany("long downloads and exports")
	}
	return cores, func() { s.Decoded.Release(size) }, nil
}

// largestGroup returns the most bytes that any one group of some streams takes.
func largestGroup(pic *assemble.Picture, streams []assemble.StreamID, extra int64) int64 {
	picked := map[assemble.Place]bool{}
	for _, id := range streams {
		if id.Step == 0 {
			picked[id.Place()] = true
		}
	}
	largest := int64(1)
	for _, g := range pic.Groups() {
		if !picked[g.Place] {
			continue
		}
		sensors, each := pic.AtOnce(g.Place), int64(decodedBytes)
		if sensors < pic.Catalog.Kinds[g.Kind].Count {
			each = columnBytes
		}
		largest = max(largest, pic.Rows(g.Place)*(int64(sensors)*each+extra))
	}
	return largest
}
