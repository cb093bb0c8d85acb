# cable-3: a batch backlog is dropped after an import

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway was cut off while its oil overheated. An import then changed that sensor's unit, or took it or its turbine out. The backlog raised no alert.

**Cause.** The batch protocol knew only the catalogue in force.

**Fix.** A run is kept if the catalogue of its time had its sensors. A source that has gone is served by its last catalogue, and refused from the first batch after that.

**Test.** `TestABacklogIsTakenByTheCatalogueOfItsTime`.

**Cost.** For 24 hours, the gateway of a turbine that was taken out is refused at its first batch, and not at its hello.
