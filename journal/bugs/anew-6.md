# anew-6: Once a gateway name has sent an OPC Classic quality, its 0 is bad for good

**Found by** an independent test of the latest fixes.

- **0.4.0:** only until the edge restarted. A side effect of 204affa0. The manual states the rule, but no way back.
- **Steps:** a gateway sends quality 192, and is later moved to OPC UA, where 0 is good. Restart the edge, revoke the token, and issue a new one under the same name. Send oil at 120 with quality 0.
- **Expected:** the alert, as in 0.4.0.
- **Got:** 75 writes get 204, and there is no alert.
- **Cause:** field/quality.go `classicKey` is of the protocol and name, and nothing ever removes that note.
- **How often:** 2 of 2.

**Open.** No fix has been tried.
