package cli_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestOffsets(t *testing.T) {
	sh := newShell(t)
	sh.run("fleet,offset,17", "error:", "that farm's edges")
	t.Setenv("WINDSNAP_URL", webtest.Serve(t, sh.backend, web.Options{Farm: 1}).URL)
	sh.run("fleet,offset,17", "as they are sent")
	sh.run("fleet,offset,91,--set,1h", "error:", `no turbine "91"`)
	sh.run("fleet,offset,17,--set,2000000h", "error:", "100 years")
	measured := records.Clock{Turbine: 17, Sensors: []records.SensorID{records.SensorOf(0, 2)}, Offset: -8 * sample.Second}
	if err := sh.backend.SetClock(t.Context(), measured); err != nil {
		t.Fatal(err)
	}
	sh.run("fleet,offset,T17,--set,1h", "-8s", "the farm", "gearbox bearing temp 3", "1h0m0s", "all")
	sh.run("fleet,offset,17,--set,-90s", "-1m30s")
	sh.run("audit", "set the offset of turbine 17 to 1h0m0s")
}
