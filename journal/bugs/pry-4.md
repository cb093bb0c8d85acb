# pry-4: bad zeros outlast an import

**Found by** an independent test of the latest fixes.

**How it showed.** An import gave sensors new ids before their gateway's first OPC Classic quality. False alerts under the old ids stood, and a switch kept its bad value.

**Cause.** The notice of [caveat-2](caveat-2.md) went only to the noted kinds of the present catalogue.

**Fix.** It also goes to former catalogues' kinds, and to all that report on change.

**Test.** The finder's script, on real processes. The project has none of its own.
