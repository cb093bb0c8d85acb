"""A rolling step leaves out every report-on-change value that has not changed in its window, as soon as any sample is in it.

Each gearbox has three bearing temperatures that report on change, as behind a deadband. Bearing 2 moves by half a degree every 2 s from the 8th second on.
Turbine 1: bearing 1 goes to 120 and stays there. Turbine 2: bearings 1 and 3 stay at 40, and bearing 2 is near 96, so that the mean is 59.
Right: the highest of turbine 1 stays above 95, so its alert stays active. The mean of turbine 2 raises nothing.
`control` sends the same values at 10 Hz.
"""

from ws import *

control = "control" in sys.argv
c = Cluster(
    turbines=2,
    sensors=SENSORS.replace("oil temp,gearbox,1,°C,10,-50,200,,", "bearing temp,gearbox,3,°C,10,-50,200,,%s" % ("" if control else "yes")),
)
highest = c.rule("read gearbox temps | only farm 1 turbine 1 | group by turbine | rolling max 10s | alert if above 95")
mean = c.rule("read gearbox temps | only farm 1 turbine 2 | group by turbine | rolling mean 10s | alert if above 95")
c.settle()
t0, sent = int(time.time()) + 14, {}


def rows(n, t):
    moves = int((t - t0) / 2) % 2 / 2 if t >= t0 + 8 else 0
    now = {1: (120 if t >= t0 else 60, 60 + moves, 60), 2: (40, 96 + moves, 40)}[n]
    row = {"bearing_temp_%d" % (i + 1): v for i, v in enumerate(now) if control or sent.get(n, [None] * 3)[i] != v}
    sent[n] = now
    return [(t, {**row, "power": 1000, "nacelle_temp": 30, "rotor_speed": 12})]


Gateway(c, [1, 2], sensors={}, extra=rows)
until(t0 + 40)
found, wrong = c.alerts(), []
for a in found:
    say(
        "turbine",
        a["turbine"],
        "at %.1f" % (ts(a["time"]) - t0),
        a["value_name"],
        a["value"],
        a["standing"],
        "active" if a["active"] else "cleared at %.1f" % (ts(a["cleared"]) - t0),
    )
own = [a for a in found if a["rule"] == highest]
if len(own) != 1 or not own[0]["active"]:
    wrong.append("an all-clear with a bearing at 120")
if any(a["rule"] == mean for a in found):
    wrong.append("an alert on a mean of 59")
finish(not wrong, "%d wrong: %s" % (len(wrong), "; ".join(wrong)))
