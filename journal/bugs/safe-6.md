# safe-6: a program that was told of an alert was not told of its withdrawal

**Cause.** `alert_withdrawn` was not among a JSON webhook's default events.

**Fix.** Any webhook that hears of alerts hears of withdrawals, also one that is stored or that lists its events.

**Test.** `TestWhoeverHearsOfAnAlertHearsOfItsWithdrawal`.
