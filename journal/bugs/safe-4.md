# safe-4: browsers were told to trust an authority that can sign for any site

**Cause.** The authority is made before any machine's name is known, so it has no name constraints.

**Fix.** `certificates browser` makes a second certificate of the same key and subject, constrained to the machines that have joined. Machines' certificates chain to both, so an installed fleet needs no new ones.
Constraining the authority itself would have meant a new fleet for each new address.

**Test.** `TestWhatBrowsersTrustVouchesOnlyForTheFleet`. By hand, Chromium on Linux took the two names of a fleet, and refused three others.
