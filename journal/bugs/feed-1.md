# feed-1: a restarted edge's feed shows an alert as pending, after it had its snapshot id

**Found by** independent runs under load, in 2 of 8. A listener got the alert as `current` with its id, and then as `raised` without one.

**Cause.** A listener that can't resume takes its place in the feed, and then has the alerts restated. A restarted edge answers only once its ledger has caught up.
What was published during that wait was older than the restatement, and was sent after it. Any machine could do so, in the moment that a list takes.
An edge that was catching up also published a notice, and then not the ledger's commit of it.

**Fix.** What came while a slice was read goes before that slice, and the slice then gives those alerts as their last events had them.
The commit of a notice is always published. The break that ends a catching up is made under the lock that lists take.

**Test.** `TestARestatedAlertIsNotFollowedByItsPast`. The run under load was not repeated.
