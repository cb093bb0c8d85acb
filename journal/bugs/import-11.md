# import-11: a cut-off edge's alert is kept under its rule's next version

**Found by** an independent check of clients' records. An oil temperature was shown in kW, against another rule's limit.

**Cause.** The ledger chose a notice's task by rule and time alone.

**Fix.** A notice of a version that its task never ran is committed under its own, as withdrawn. Ids leave versions out, so a true alert of the same key and time is marked as a twin, which gives it another id.

**Wrong guess.** Letting the true alert adopt the withdrawn one would have changed the version of a record that was already saved.

**Tests.** `TestATrueAlertIsRaisedThoughACutOffEdgeShowedItUnderAnOlderVersion`.
