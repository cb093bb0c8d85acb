//go:build linux

package install_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

// It asks without a pause, so as to see the first moment at which the new edge says so.
func TestAnEdgeThatSaysItIsReadyOutlivesTheFounder(t *testing.T) {
	s := newSite(t)
	founder, second := s.add("e1", 1), s.add("e2", 1)
	s.start(founder, second)
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, second.api.Address()+"/readyz", nil))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if answer, err := http.DefaultClient.Do(request); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the second edge was never ready")
		}
	}
	founder.stop()
	replacement, _ := s.replace("e1")
	s.start(replacement)
	s.ready(replacement, second)
}
