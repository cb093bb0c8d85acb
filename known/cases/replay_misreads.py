#!/usr/bin/env python3
"""`windsnap replay` on recordings as loggers write them. Needs no cluster, and takes seconds. Name one case, or none for all:

  late    a 300-column file of ten-minute averages, in which the oil's column is empty for the first two days, and later at 120 for 16 hours
  set     `gearbox bearing temp 1 (°C)` beside `gearbox bearing temp 2 (degC)`, which reaches 250
  yaw     `yaw error (deg)`, steady at -5, under `rolling mean 2s | alert if above 15`
  time    `time (msec)`, with a spike of 0.2 s under `for 10s`
  year    dates written 24-01-15 (year first), with a fault of 80 minutes over midnight under `for 1 h`

Right (docs/replay.md; C46, C47): replay gives the alerts that the engine would, or refuses the file.
`control`: the column starts at once, the units are spelt as the catalogue and the manual do, and the year has four digits.
"""

import datetime
import json
import os
import subprocess
import sys
import tempfile

CONTROL = "control" in sys.argv[1:]
stamp = lambda i, form="%Y-%m-%d %H:%M": (datetime.datetime(2024, 1, 15) + datetime.timedelta(minutes=10 * i)).strftime(form)
pick = lambda trigger, control: control if CONTROL else trigger
oil = "read gearbox oil temp | alert if above 95 for "
cases = {
    "late": (
        oil + "1 h",
        1,
        "time,gearbox oil temp," + ",".join("c%d" % i for i in range(298)),
        ["%s,%s" % (stamp(i), "" if i < pick(300, 0) else 120 if 500 < i < 600 else 60) + ",1" * 298 for i in range(1000)],
    ),
    "set": (
        "read gearbox bearing temps | alert if above 95",
        1,
        "time,gearbox bearing temp 1 (°C),gearbox bearing temp 2 (%s)" % pick("degC", "°C"),
        ["%d,60,%d" % (i, 250 if i == 50 else 60) for i in range(400)],
    ),
    "yaw": (
        "read yaw error | rolling mean 2s | alert if above 15",
        0,
        "time,yaw error (%s)" % pick("deg", "degrees"),
        ["%.1f,-5" % (i / 10) for i in range(600)],
    ),
    "time": (
        oil + "10s",
        0,
        "time (%s),gearbox oil temp" % pick("msec", "ms"),
        ["%d,%d" % (i * 100, 120 if i in (50, 51) else 60) for i in range(400)],
    ),
    "year": (
        oil + "1 h",
        1,
        "time,gearbox oil temp",
        ["%s,%d" % (stamp(i, pick("%y", "%Y") + "-%m-%d %H:%M"), 120 if 140 < i < 149 else 60) for i in range(400)],
    ),
}
chosen, wrong = [n for n in cases if n in sys.argv] or list(cases), []
for name in chosen:
    rule, right, header, rows = cases[name]
    with tempfile.NamedTemporaryFile("w", suffix=".csv", encoding="utf-8") as f:
        f.write("\n".join([header, *rows, ""]))
        f.flush()
        done = subprocess.run(
            [os.environ.get("WINDSNAP", "windsnap"), "replay", "--json", "-", f.name], input=rule, capture_output=True, text=True
        )
    if done.returncode and CONTROL:
        print("set-up failed:", done.stderr.strip())
        sys.exit(2)
    last = json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None
    print(name, last or "refused", "right: %d alerts" % right)
    if last and last["alerts"] != right:
        wrong.append(name)
print("%d of %d replays end with status 0 and the wrong number of alerts: %s" % (len(wrong), len(chosen), wrong))
sys.exit(bool(wrong))
