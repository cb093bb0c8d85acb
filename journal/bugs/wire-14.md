# wire-14: Removing a component's last sensor stops a Go gateway's other components

**Found by** an independent test of the clients and connectors.

- **Steps:** A gateway has `Components: gearbox, rotor`, and sends only oil temp. An import removes rotor speed. The oil overheats.
- **Expected:** the alert, or an error to the program.
- **Got:** no alert. Nothing is acknowledged any more, and `Add` and `Flush` go on returning nil.
- **How often:** 2 of 2.
- **Cause:** `ingest/check.go: Source.Kinds` refuses the whole source. `client/publish_link.go: run` discards each search's error, and tries for ever.

**Open.** Mended on branch w-values, which missed the deadline.
