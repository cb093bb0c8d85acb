package keep

import "github.com/windsnap/windsnap/internal/sample"

// Restarts returns the latest times in which this edge's log was closed.
func (k *Keeper) Restarts() sample.Spans { return k.log.Stops() }
