package replay_test

import (
	"io"
	"strings"
	"testing"
)

func TestAMarkForNoValueNeitherClearsNorRaises(t *testing.T) {
	var out strings.Builder
	job := newJob("read gearbox oil temp | alert if above 95", strings.NewReader("time,gearbox oil temp\n0,120\n1,-9999\n2,120\n3,60\n4,3276.7\n5,60\n"), &out, io.Discard)
	job.JSON = true
	if err := job.Run(t.Context()); err != nil || strings.Count(out.String(), `"raised"`) != 1 {
		t.Errorf("got %s%v", &out, err)
	}
}
