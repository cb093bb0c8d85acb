"""A Go gateway sends oil temp and power at 10 Hz. Its network is down for 20 s, in which the oil overheats for 3 s.
After that fault, and before the gateway is back, an import changes only `on change` of oil temp. Needs Go and WINDSNAP_SOURCE. Takes 80 s.

Right (promise 10; docs/gateways.md: the client "follows an import that changes only whether a sensor reports on change"): the alert is raised.
`control`: there is no import.
"""
from wire_lib import *
c = Cluster(turbines=1, before=with_certificate)
start = go_gateway(c, '''
func main() {
	o := options()
	o.Dial = down(0, 20)
	p := must(client.Publish(context.Background(), o))
	oil, power := must(p.Sensors("oil temp")), must(p.Sensors("power"))
	for now := time.Now().Truncate(time.Second); now.Before(at(45)); now = now.Add(100 * time.Millisecond) {
		time.Sleep(time.Until(now))
		v := 60.0
		if in(now, 3, 6) || in(now, 30, 33) {
			v = 120
		}
		must(0, p.Add(oil, now, v))
		must(0, p.Add(power, now, 1000))
		must(0, p.Flush(now))
	}
	fmt.Print("Close gave ", p.Close(context.Background()), ", DroppedBatches is ", p.Status().DroppedBatches)
}''')
rule = c.rule(HOT)
c.settle()
k = int(time.time()) + 12
gateway = start(k)
until(k + 12)
if not CONTROL:
    say(c.catalog(SENSORS.replace("gearbox,1,°C,10,-50,200,,", "gearbox,1,°C,10,-50,200,,yes"), 1))
said = gateway.communicate(timeout=90)[0]
time.sleep(8)
times = [round(ts(a["time"]) - k) for a in c.alerts()]
say(c.get("/rules/%d" % rule)["coverage"])
finish(times == [3, 30], "alerts at %s s of [3, 30]; %s" % (times, said))
