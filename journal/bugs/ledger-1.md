# ledger-1: an import that added a second sensor blinded the first

**Found by** an independent test that checked its record of clients' requests against the promises, on real processes.

**It showed** when a sheet raised `oil temp` from one sensor to two. Every sample that the gateways went on sending as `oil_temp` was refused, and an alert was missed. On MQTT 3.1.1 they were acknowledged all the same.

**Cause.** A name with no number stood for a sensor only in a set of one, and nothing remembered that the set had been one.

**Fix.** The catalogue marks a set that has grown from one sensor, as `was_one`, for as long as it keeps its id. Its names with no number then stand for its first sensor on MQTT and line protocol.

**Not taken.** Doing so for every set. A gateway that sends several probes under one name, with a tag that we ignore, would get them mixed in place of a refusal.

**What stays.** A set that grew before 0.3.0 has no mark, so its name with no number is refused, as it has been since then. A Go gateway that starts again gets the whole set for that name, and `Add` tells it that a value is missing.

**Tests.** `TestANameStaysWithItsSensorWhenASecondIsAdded` in `internal/catalog`, and `TestAGatewayGoesOnWhenAnImportAddsASecondSensor` in `internal/edge/ingest/field`.
