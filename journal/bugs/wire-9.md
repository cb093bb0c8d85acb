# wire-9: A Sparkplug death that comes late leaves the dead time complete

**Found by** an independent test of the clients and connectors.

- **Steps:** A device has only report-on-change metrics. Its connection stalls for 30 s and loses nothing. In that time it dies, with a dated DDEATH, its door opens, and it is born again. With `will`, a broker sends the NDEATH 22 s after the node lost power, as after a keep-alive. A snapshot of the dead time is asked for after all of that has arrived.
- **Expected:** partial, or unsure.
- **Got:** complete, with the door shut, and no mark.
- **How often:** 2 of 2 for each form.
- **Cause:** `mqtt/sparkplug.go: forget` doubts from `w.Arrived`. It ignores a DDEATH's timestamp and, for a bridged NDEATH, when that node was last heard.

**Open.** Mended on branch w-values, which missed the deadline.
