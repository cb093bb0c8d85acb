//go:build known

package opcua

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

// One load of two is quiet, so none of the other's changes can go before the rest.
func TestKnownAChangeInAVeryLongBacklogRestatesNoOtherSensor(t *testing.T) { playLongBacklog(t, 1) }

// The server takes requests in turn. A rule of silence for 5 s rings for the sound nodes, while the slow one is being found.
func TestKnownTheSearchForASlowNodeSilencesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, s := sample.Now(), &bridged{nodes: 100, takes: 3 * time.Second, isSerial: true, mostSessions: 3, isSlow: func(node uint32) bool { return node == 7 }}
		line, d := s.connect(t)
		time.Sleep(time.Minute)
		s.check(t, line, d, began, 5*sample.Second, 7)
	})
}
