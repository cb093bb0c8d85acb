"""A Go gateway has the components gearbox and rotor. An import takes out rotor speed, the rotor's only sensor, which the gateway doesn't even send. The oil overheats 10 s later.
Needs Go and WINDSNAP_SOURCE. Takes 50 s.

Right (docs/catalogue.md: sensors can be "removed while rules run"): the alert is raised, or the import is refused, or the program gets an error. `control`: the import takes out power.
"""
from wire_lib import *
c = Cluster(turbines=1, before=with_certificate)
start = go_gateway(c, '''
func main() {
	o := options()
	o.Components = []string{"gearbox", "rotor"}
	p := must(client.Publish(context.Background(), o))
	oil := must(p.Sensors("oil temp"))
	for now := time.Now().Truncate(time.Second); now.Before(at(30)); now = now.Add(100 * time.Millisecond) {
		time.Sleep(time.Until(now))
		v := 60.0
		if in(now, 10, 13) {
			v = 120
		}
		must(0, p.Add(oil, now, v))
		must(0, p.Flush(now))
	}
	fmt.Printf("no call failed, and nothing was acknowledged for %.0f s", time.Since(p.Status().Acknowledged).Seconds())
}''')
c.rule(HOT)
c.settle()
k = int(time.time()) + 8
gateway = start(k)
until(k)
say(c.catalog(re.sub("(?m)^%s,.*\n" % ("power" if CONTROL else "rotor speed"), "", SENSORS), 1))
said = gateway.communicate(timeout=60)[0]
finish(c.alerts() or gateway.returncode, "%d of 1 alerts; %s" % (len(c.alerts()), said))
