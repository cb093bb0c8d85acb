# sec-1: a credential that is used at a farm works at headquarters

**Found by** a reading of the manual.

**How it shows.** A password or token that is used at a farm passes through its edge. Whoever has taken that edge then has the account, for the whole fleet.

**Open.** An edge serves its own sign-in page, so no scheme hides a password from it. An independent reader judged it not serious alone, since it takes a taken edge and an admin who signs in there, but named a safe default: farms refuse admins' credentials. That would end what the manual allows an admin at a cut-off farm, and has not been built.

That reader judged three related rows no serious hole. A lone headquarters can't tell a disk image from a restart, though webhooks that a revived admin adds should be doubted too. A folder's backup has what headquarters' own disk has, and only its owner reads it. Mail without trusted TLS exposes only an alert's text, and new addresses outside the private network now need it.

`TestKnownWhatAnEdgeIsShownIsOfNoUseAtHeadquarters` shows what is left, as an expected failure.
