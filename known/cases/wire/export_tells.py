"""Farm 2 has another maker's model, with its power curve in the layout sheet. An alert of farm 1 is withdrawn, since a late change shows that its turbine was stopped. It is exported. Takes 90 s.

Right: `layout` (docs/exports.md: "nothing of other farms' layouts"): the zip has neither that model nor its curve. `withdrawn` (promise 12): README.txt or `verify` says that the alert was withdrawn.
`control`: there is no farm 2, and the alert stands.
"""
from wire_lib import *
import zipfile
SHEET = SENSORS + "turbine state,control,1,,1,0,20,state,yes\nwind speed,met,1,m/s,1,0,60,,yes\n"
c = Cluster(turbines=1, edges=1, sensors=SHEET)
sheets(c, SHEET, "farm,turbine,model,power curve\n1,1,V90,3=0; 12=2000\n" + ("" if CONTROL else "2,1,RivalPrototype,3=0; 9=4321; 12=8765\n"))
c.rule("read oil temp | only while producing | critical if above 95")
c.settle()
k = int(time.time()) + 38
write(c, "s,turbine=1 turbine_state=1,wind_speed=7 %d" % ms())
Gateway(c, [1], value=spikes({1: [k]}))
wait(c.alerts, 60) or broken("no alert")
CONTROL or write(c, "s,turbine=1 turbine_state=0 %d" % ms(k - 3))
a = lambda: c.get("/alerts")["alerts"][0]
wait(lambda: a()["state"] in ("complete", "partial"), 70)
cli(c, "export", a()["id"])
name, = (f for f in os.listdir(c.top) if f.endswith(".zip"))
z = zipfile.ZipFile(os.path.join(c.top, name))
words, catalog = z.read("README.txt").decode() + cli(c, "verify", name), z.read("catalog.json").decode()
say(words, json.loads(catalog)["models"])
if "layout" in sys.argv:
    finish("RivalPrototype" not in catalog and "8765" not in catalog, "farm 1's export has farm 2's model: %s, and its power curve: %s" % ("RivalPrototype" in catalog, "8765" in catalog))
finish((a()["standing"] == "withdrawn") == ("withdrawn" in words.lower()), "the alert is %s; README.txt or verify has that word: %s" % (a()["standing"], "withdrawn" in words.lower()))
