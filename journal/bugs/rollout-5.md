# rollout-5: a change made after a restore dropped a farm's later settings

An independent test of the operator's tools found it, by following the runbook's steps for a lost site. A receiver was gone, unsaid.

**Cause.** Headquarters asked for a farm's version only if that was dated after its own latest.

**Fix.** It asks for any version that its history lacks, and stores it. What an admin has changed since is made again on top of it, key by key, as a further version. If the two don't fit, the admin's stands, and its note names the keys that it replaces.

**Test.** `TestSettingsThatARestoreLostOutliveAChangeMadeBeforeTheFarmConnects`, `TestChangesAreMadeAgainKeyByKey`.

**Cost.** Two more versions in the history. Gateways' records are still taken back only by their dates.
