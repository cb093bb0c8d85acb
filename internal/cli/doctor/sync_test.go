package doctor

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTimingASyncLeavesNothingBehind(t *testing.T) {
	dir := t.TempDir()
	took, err := timeSync(dir)
	if left, _ := os.ReadDir(dir); err != nil || took <= 0 || len(left) > 0 {
		t.Errorf("it took %v, said %v, and left %v", took, err, left)
	}
	if _, err := timeSync(filepath.Join(dir, "missing")); err == nil {
		t.Error("a folder that can't be written passed")
	}
}

func TestSlowSyncsAreFound(t *testing.T) {
	for took, want := range map[time.Duration]Level{10 * time.Millisecond: Good, 200 * time.Millisecond: Warning, 3 * time.Second: Failure} {
		var got Finding
		d := &doctor{Options: Options{Report: func(f Finding) { got = f }}}
		d.judgeSync(took)
		if got.Level != want || (got.Fix == "") != (want == Good) {
			t.Errorf("%v: %+v", took, got)
		}
	}
}
