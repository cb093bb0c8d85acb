# wire-4: A Sparkplug device born before its import stays dropped, or feeds another turbine

**Found by** an independent test of the clients and connectors.

- **Steps:** Commissioning: the device `Hilltop` is born, and then an import adds that turbine. 40 s later its oil overheats. `numbered`: the edge node is called `1`. `sensor`: the turbine was known, and the import adds a report-on-change sensor that the birth had.
- **Expected:** an alert on turbine 2.
- **Got:** every sample gets its PUBACK (3.1.1) and is refused, with `name the turbine ... not ""`. `numbered`: the critical alert is raised on **turbine 1**. `sensor`: the state stays unknown, and the gated alert is missed. No rebirth is asked for.
- **How often:** 2 of 2 for each form.
- **Cause:** `mqtt/sparkplug.go: newDevice` chooses the turbine once, at the birth. A new catalogue neither chooses again nor sets `needed`.

**Open.** Mended on branch w-values, which missed the deadline.
