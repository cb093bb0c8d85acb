package cli_test

import "testing"

func TestTry(t *testing.T) {
	sh := newShell(t)
	const try = "rules,try,read gearbox bearing temp | alert if above 95,--farm,1"
	sh.run(try+",--last,10m", "would have raised 2 alerts", "turbine 1", "turbine 2", "100%", "96 °C")
	sh.run(try+",--last,2d", "farm 1's trends", "extremes of each ten minutes")
	sh.run(try+",--last,400d", "error:", "a year of trends at most")
	sh.run(try+",--last,soon", "error:", "such as 10m")
	sh.run("rules,try,read gearbox bearing temp | alert if,--farm,1", "error:")
}
