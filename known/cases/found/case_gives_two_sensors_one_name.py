"""A case has two alerts of one turbine. Between them, one import adds a bearing to the set B1;B2, and another takes B1 out,
as docs/catalogue.md allows. B2 is always at 62 degrees, and B3 at 83. control: B1 stays.

Right: no name in the export's trends stands for two sensors. Takes 20 s.
"""
from rollout_rig import *
import csv, io, zipfile

sheet = lambda tags: "name,component,count,unit,hz,min,max,tags\nbearing temp,gearbox,%d,°C,10,-50,200,%s\n" % (len(tags), ";".join(tags))
usual, now = {"B1": 41, "B2": 62, "B3": 83}, int(time.time()) // 600 * 600
c = Site(edges=1, turbines=1, sensors=sheet(["B1", "B2"]))
c.rule("read bearing temps | alert if above 100", "Warm")
for i, tags in enumerate([["B1", "B2"], ["B1"] * control + ["B2", "B3"]]):
    if i:
        c.must("POST", "/catalog/import", {"sensors": b64(sheet(["B1", "B2", "B3"]))})
        c.must("POST", "/catalog/import", {"sensors": b64(sheet(tags))})
    c.settle()
    time.sleep(2)
    with open(c.path("a.csv"), "w") as f:
        f.write("time,turbine,%s\n" % ",".join(tags) + "".join("%s,1,%s\n" % (iso(now - 600 * (300 - 144 * i - j)), ",".join(str(usual[t]) for t in tags)) for j in range(144)))
    c.run("hq-1", "trends", "import", "a.csv", check=True)
    h = http.client.HTTPSConnection("127.0.0.1", c.influx[c.edges[0]], context=c.tls, timeout=5)
    for v in [60] * 5 + [110] * 5 + [60] * 25:
        h.request("POST", "/api/v2/write", "scada,turbine=1 %s %d\n" % (",".join("%s=%d" % (t, v) for t in tags), time.time_ns()), {"Authorization": "Token " + c.gateway_token})
        h.getresponse().read()
        time.sleep(0.1)
    wait(lambda: len(c.alerts()) > i, 20) or broken("no alert")
case = c.must("POST", "/cases", {"title": "Bearing", "add": [a["id"] for a in c.alerts()]})["id"]
z = zipfile.ZipFile(io.BytesIO(c.call("GET", "/cases/%s/export?days=5" % case, raw=True, timeout=60)[1]))
text = z.read("trends/turbine1.csv").decode()
if os.environ.get("SHOW"):
    open(os.environ["SHOW"], "wb").write(z.read("case.html"))
means, at = collections.defaultdict(set), collections.Counter()
for r in csv.DictReader(io.StringIO(text)):
    if r["imported"] == "true":
        means[r["sensor"]].add(float(r["mean"]))
        at[r["sensor"], r.get("time") or r.get("time (UTC)")] += 1
print(text.splitlines()[0], *[l for l in text.splitlines() if iso(now - 600 * 100)[:-1] in l], sep="\n")
finish(all(len(m) == 1 for m in means.values()), "the trends have %s; %d times have two rows of one name" % (dict(means), sum(n > 1 for n in at.values())))
