"""The Go client draws its incarnation from all 32 bits, so one start in 4,096 gets one of the farm's (docs/ingest.md: "Leave those from 0xfff00000 to the farm").
This sets such a one, with a clock that is 40 s slow. Needs Go and WINDSNAP_SOURCE. Takes 40 s.

Right: Publish refuses it, or the record says what it does for any other. `control`: the incarnation is 7.
"""
from wire_lib import *
c = Cluster(turbines=1, edges=1, before=with_certificate)
start = go_gateway(c, '''
func main() {
	o := options()
	o.Incarnation, o.Clock = uint32(must(strconv.Atoi(how))), func() time.Time { return time.Now().Round(0).Add(-40 * time.Second) }
	p := must(client.Publish(context.Background(), o))
	oil := must(p.Sensors("oil temp"))
	for now := time.Now().Truncate(time.Second); now.Before(at(20)); now = now.Add(100 * time.Millisecond) {
		time.Sleep(time.Until(now))
		must(0, p.Add(oil, now.Add(-40*time.Second), 60))
		must(0, p.Flush(now.Add(-40*time.Second)))
	}
	p.Close(context.Background())
}''')
k = int(time.time())
if start(k, str(7 if CONTROL else 0xfff12345)).wait(60):
    finish(True, "refused")
a = take(c, 1, k + 10, k + 16, "oil temp")
status = c.get("/alerts/%s/snapshot" % a["id"])
words = {t["timing"] for t in status.get("timings") or []} or {status.get("timing")}
say(status.get("timings"))
finish(words == {"measured"}, "a %s record calls the times %s; numbered by windsnap: %s" % (a["state"], sorted(words), status.get("numbered_by_windsnap")))
