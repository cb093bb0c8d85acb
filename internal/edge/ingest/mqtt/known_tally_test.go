//go:build known

package mqtt

import "testing"

func TestKnownAFullBooksTallyEnds(t *testing.T) { waitInAllNodes(t, true) }
