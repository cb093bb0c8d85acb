"""A SCADA file of local summer times has a title such as `Time zone: CET (UTC+01:00)`. It is imported with `--zone Europe/Berlin`. Takes 15 s.
With `control` the title names no offset.

Right: 12:00 on a July day is stored as 10:00 UTC, or the import says that it does not go by --zone.
"""
from judge_rig import *
c, wrong, year = Farm("name,unit,hz\noil temp,°C,1\n", edges=1, turbines=4), 0, time.gmtime().tm_year - 1
for n, title in enumerate(["CET"] if CONTROL else ["CET (UTC+01:00)", "UTC+01:00 Amsterdam Berlin", "local time (UTC+1 / UTC+2 in summer)", "local (not UTC)"], 1):
    with open(os.path.join(c.top, "f.csv"), "w") as f:
        f.write("# Time zone: %s\ntime,turbine,oil temp\n%d-07-15 12:00,%d,60\n%d-07-15 12:10,%d,61\n" % (title, year, n, year, n))
    rc, out = c.cli("trends", "import", "f.csv", "--farm", "1", "--zone", "Europe/Berlin")
    times = [r["time"] for r in c.trends("oil temp", ts("%d-07-15T00:00:00Z" % year), "&farm=1&turbine=%d" % n)]
    say(title, rc, times, out)
    wrong += bool(times) and times[0][11:16] != "10:00" and "zone" not in out
finish(not wrong, "%d files were stored at wrong times, with no word" % wrong)
