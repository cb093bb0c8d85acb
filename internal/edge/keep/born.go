package keep

import "github.com/windsnap/windsnap/internal/sample"

// Born is when this edge's log was begun.
func (k *Keeper) Born() sample.Time { return k.log.Born() }
