package notify

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func TestATeamsCardFitsAndSaysWhatItLeavesOut(t *testing.T) {
	for _, length := range []int{1000, 100_000} {
		body := teamsBody(slices.Repeat([]string{"Alert " + strings.Repeat("<", length)}, 21), "https://hq.example.com")
		if len(body) > 28_000 || !bytes.Contains(body, []byte("Alert ")) || !bytes.Contains(body, []byte(leftOut)) {
			t.Errorf("%d bytes: %.200s", len(body), body)
		}
	}
}
