# inlet-1: With a fast clock and over 64 switches, alerts are withdrawn and raised again for minutes

**Found by** an independent test of the gateways.

- **Steps:** a server's clock is steadily an hour fast, as on local time. It has 100 switches that last changed at various times in the past hour, and oil at 10 Hz. Nothing fails. The oil overheats five times. `fast_clock_many_switches.py`.
- **Expected:** five alerts.
- **Got:** 22 to 27 alerts within two minutes, of which 18 to 27 were withdrawn. Some of those had been confirmed.
  In a long run, no alert stood at five looks in a row, a minute apart. The right five stood from the 13th minute on, after 61 withdrawals.
  Snapshots by hand were still `not_arrived` after 40 s. The rule's coverage said that all turbines were watched. A clock 5 minutes fast does the same.
  On line protocol, the five faults gave nine alerts. Release 0.3.0 gives five, so this is new.
- **Repeats:** 4 of 4 by OPC UA, and on 8 of 8 turbines of two other runs. 2 of 2 on line protocol. It passes if the switches share one time, or if there are only 40.
- **Cause:** `measure` in internal/edge/ingest/field/clock.go takes each old value's time for the present. So each switch gets a clock with an offset of its own.
  `bounded` in internal/snapshot/records/clock.go keeps 64, and drops the oldest though it is in force. The true clock is among them.
  `corrector.post` in internal/edge/series/correction.go puts back the missing ones, which drops others. Each new one calls for a look (`noteClocks` in internal/edge/source/redate.go), so this feeds itself. After three minutes, `fleet offset` showed the switches' clocks as set in the last second.
  The true offset is measured anew each time, and live samples move by some milliseconds. Why no alert stands at times was not traced.
- **Elsewhere:** any first report with old times: a Sparkplug birth, or Telegraf's subscription and its poll each minute.

**Open.** Mended on branch w-values, which missed the deadline.
