# wire-19: One start in 4,096 of the Go client has its times shown as not_recorded

**Found by** an independent test of the clients and connectors.

- **Steps:** The script sets such a number by `PublishOptions.Incarnation`. That the default can draw one is from the code. A fleet of 1,260 then has one a quarter of the time.
- **Expected:** times are `measured`. **Got:** `not_recorded`: "from a release that did not record how far times can be trusted".
- **How often:** 3 of 3.
- **Cause:** `client/publish.go` draws `1+rand.Uint32N(math.MaxUint32)`, and the edge doesn't check.

**Open.** Mended on branch w-values, which missed the deadline.
