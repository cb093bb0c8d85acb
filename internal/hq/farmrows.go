package hq

import (
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/hq/index"
)

// rowsPerTurn take about 2 ms to read.
const rowsPerTurn = 128

// fleetLists are those of which every session wants its own farm's part.
type fleetLists struct{ active, open, pending, endPending *index.SharedList }

func newFleetLists() fleetLists {
	return fleetLists{index.Share(index.Active), index.Share(index.Open), index.Share(index.Pending), index.Share(index.EndPending)}
}

// eachRow visits the farm's rows in a list, oldest first. It takes turns, since a crowd of farms may be returning.
func (s *session) eachRow(list *index.SharedList, visit func(*index.Row)) error {
	ids, err := list.Of(s.hq.archive, s.farm)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(ids, rowsPerTurn) {
		if err := s.hq.cpu.Do(s.ctx, fair.Claim{Group: "lists", Member: strconv.Itoa(s.farm)}, func() error {
			rows, err := index.GetRows(s.hq.archive, some)
			for _, row := range rows {
				visit(row.Value)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
