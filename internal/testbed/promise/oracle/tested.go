package oracle

import "github.com/windsnap/windsnap/api"

// Tested returns what the rule's tests see of one instance of its last step, or of a sensor if it has none.
func (r *Run) Tested(key api.Key) []Point { return r.stream(len(r.Steps), key).points }
