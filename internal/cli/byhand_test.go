package cli_test

import (
	"regexp"
	"testing"
)

func TestSnapshotByHand(t *testing.T) {
	sh := newShell(t)
	sh.run("snapshot,take,--turbine,T4,--dry-run", "Farm 1, turbine 4: 1,000 sensors", "this was a dry run")
	sh.run("snapshot,list", "There is no snapshot by hand")
	taken := sh.run("snapshot,take,--turbine,4,--sensors,power,--at,10 min ago,--after,0,--note,a knock", "1 sensor (power)", "for 30 s", "collecting")
	id := regexp.MustCompile(`f1-hand-\w+`).FindString(taken)
	sh.run("snapshot,more,"+id, "error: say what to add")
	sh.run("snapshot,more,"+id+",--before,5", "error: --before is a length of time")
	sh.run("snapshot,more,"+id+",--before,5m", "1 sensor (power)", "for 5 min")
	sh.run("snapshot,list", id, "farm 1, turbine 4", "a knock")
	sh.run("snapshot,list,--limit,1", "There are older snapshots")
	sh.run("snapshot,status,"+id, "30s before and 0s after", "a knock")
	sh.run("alerts,list", "No alert matches")
}
