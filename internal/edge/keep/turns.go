package keep

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/log"
)

// longestTurn ends that of a read which is waiting for the disk, and needs no processor.
const longestTurn = 100 * time.Millisecond

// readLog waits for a turn if the query says so. After a failover, hundreds of channels and tasks read their past.
// If all did at once, live samples would wait for a processor behind them, come late, and have to be read again too.
func (k *Keeper) readLog(q log.Query) log.Found {
	if q.InTurn {
		leave, _ := k.reading.TakeFor(context.Background(), turns.RankNow(q.Hurried), longestTurn)
		defer leave()
	}
	return k.log.Read(q)
}
