# wire-10: A cut-off edge reads by an old sheet, and its wrong values replace the right ones

**Found by** an independent test of the clients and connectors.

- **Steps:** While one edge is cut off, an import moves oil temp to another register. The old register then holds power. The edge returns.
- **Expected:** only 60 °C, and no alert.
- **Got:** a confirmed alert of 1,000 °C. A complete record has 26 to 41 of 81 samples at 1,000, though the writer had kept 60 for each.
- **How often:** 3 of 3. It passes if the edge is dead or has a full disk.
- **Cause:** polls carry no catalogue version, and then wire-1. A mended `scale` or `address` should do the same (not run).

**Open.** No fix is in force.
