"""A Go gateway adds and flushes one sample of each sensor every 100 ms, as the manual does. Its clock has no NTP. It has drifted to 1.99 s fast, and gains 0.25 ms a second.
As it passes 2 s, the oil overheats for 1.7 s. Power rises steadily by 10 kW a second. Needs Go and WINDSNAP_SOURCE. Takes 100 s.

Right (promises 6 and 8): `above 95 for 1s` rings, a rule on ramps of over 20 kW/s does not, and samples that were 100 ms apart stay about so. `ntp`: it is 1.9 s fast, and is put right. `control`: the clock stays 1.9 s fast.
"""
from wire_lib import *
c = Cluster(turbines=1, sensors="name,unit,hz\noil temp,°C,10\npower,kW,10\n", before=with_certificate)
start = go_gateway(c, '''
func main() {
	o := options()
	stamp := func(t time.Time) time.Time {
		if how == "control" {
			return t.Round(0).Add(1900 * time.Millisecond)
		}
		if how == "ntp" && t.Before(at(0.05)) {
			return t.Round(0).Add(1900 * time.Millisecond)
		} else if how == "ntp" {
			return t.Round(0)
		}
		return t.Round(0).Add(2*time.Second + t.Sub(k)/4000)
	}
	o.Clock = func() time.Time { return stamp(time.Now()) }
	p := must(client.Publish(context.Background(), o))
	oil, power, hot := must(p.Sensors("oil temp")), must(p.Sensors("power")), 0
	for now := time.Now().Truncate(time.Second); now.Before(at(48)); now = now.Add(100 * time.Millisecond) {
		time.Sleep(time.Until(now))
		v := 60.0
		if hot < 18 && (p.Status().Offset != 0 || how == "control" && now.After(k)) {
			v, hot = 120, hot+1
		}
		must(0, p.Add(oil, stamp(now), v))
		must(0, p.Add(power, stamp(now), 1000+10*now.Sub(k).Seconds()))
		must(0, p.Flush(stamp(now)))
	}
	fmt.Print(hot, " hot samples; Close gave ", p.Close(context.Background()))
}''')
c.rule("read oil temp | critical if above 95 for 1s", "lasting")
c.rule(HOT, "any")
c.rule("read power | rate of change over 1s | alert if above 20 kW/s", "false ramp")
c.settle()
say(start(int(time.time()) + 42, (sys.argv + [""])[1]).communicate(timeout=120)[0])
alerts = {a["rule_name"]: a for a in c.saved(1, 20)}
hot = [int(r["source_ns"]) + int(r["offset_ns"]) for r in c.samples(alerts["any"]) if r["value"] == 120]
status = c.get("/alerts/%s/snapshot" % alerts["any"]["id"])
say([(n, a["value"], a["standing"], a["state"], a.get("timing")) for n, a in alerts.items()], len(status.get("clocks") or []), status.get("timings"))
finish(set(alerts) == {"any", "lasting"}, "alerts %s of ['any', 'lasting']; a %s record has %d samples of 1.7 s within %d ns" % (sorted(alerts), alerts["any"]["state"], len(hot), max(hot) - min(hot)))
