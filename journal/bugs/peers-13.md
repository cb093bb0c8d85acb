# peers-13: A keep-alive with an odd number ends the subscription

**Found by** an independent test of the product against other makers' programs.

- **What happens.** The edges connect again at each quiet moment, with pauses of up to 5 s. 1 or 2 of 5 alerts are raised. The reason given, that a notification was missed, is untrue.
- **Cause.** `edge/ingest/opcua/subscription.go`: `take` asks for a republish whenever the numbers differ, also for one that is behind.
- **Right.** A number that is behind shows no loss. For one that is ahead, note the doubt and keep the subscription.

**Open.** No fix is in force.
