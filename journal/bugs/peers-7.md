# peers-7: with `--hours`, Alertmanager resolved an active alert

**Found by** an independent test against other makers' programs.

**It showed** as "resolved" from Alertmanager 0.25, five minutes after the hours had ended.

**Cause.** The refresh counted as a reminder, and those wait for the hours.

**Fix.** An open incident is refreshed at any hour.

**Test.** `TestAlertmanagerIsRefreshedOutsideTheHours` in `hq`.
