"""`replay` on two recordings, with no cluster. The argument picks one:

`unit` (the default): times in milliseconds, under the headings `Time/ms`, `TimeMs` and `time-ms`. A spike of 0.2 s must not meet `for 10s`. `control` heads them `time (ms)`.
`sparse`: two bearings of one set, one logged each second and one every 10 s. The second is at 120 for 400 s, which meets `for 1 min`. `control` logs both every 10 s.

Right (docs/replay.md): the right number of alerts, or a refusal.
"""

import os
import re
import subprocess
import sys
import tempfile

control = "control" in sys.argv
if "sparse" in sys.argv:
    rule, right = "read gearbox bearing temps | alert if above 95 for 1 min", 1
    files = [
        "time (s),gearbox bearing temp 1,gearbox bearing temp 2\n"
        + "".join("%d,60,%s\n" % (i, "" if i % 10 else 120) for i in range(0, 400, 10 if control else 1))
    ]
else:
    rule, right = "read gearbox oil temp | alert if above 95 for 10s", 0
    files = [h + ",gearbox oil temp\n0,120\n100,120\n200,60\n" for h in (["time (ms)"] if control else ["Time/ms", "TimeMs", "time-ms"])]
wrong = 0
for text in files:
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as f:
        f.write(text)
        f.flush()
        r = subprocess.run([os.environ.get("WINDSNAP", "windsnap"), "replay", "-", f.name], input=rule, capture_output=True, text=True)
    print(text.split("\n")[0], "->", r.returncode, r.stdout.strip(), r.stderr.strip())
    wrong += r.returncode == 0 and int(re.search(r"(\d+) alerts? in", r.stdout).group(1)) != right
print("%d of %d recordings misread" % (wrong, len(files)))
sys.exit(int(wrong > 0))
