# wire-16: A withdrawn alert's export reads as a true alert

**Found by** an independent test of the clients and connectors.

- **Steps:** A late change of state withdraws an alert with `only while producing`. Export and verify it.
- **Expected:** README.txt or `verify` says that it was withdrawn, as they do for a whole snapshot.
- **Got:** "oil temp was 120.004 °C (limit 95). Alert ... The snapshot is complete", and "Verified". Neither has the word.
- **How often:** 2 of 2.
- **Cause:** `export/lists.go: headline` ignores one alert's standing.

**Fix.** The headline in README.txt, which `verify` also prints, gives any standing but `confirmed`, with its reason.

**Test.** `TestAWithdrawnAlertsExportSaysSo`. The script that first showed it passes.
