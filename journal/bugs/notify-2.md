# notify-2: mail never reached a strict or slow relay

**Cause.** The library's defaults: a bare host name after EHLO, and CRAM-MD5 before PLAIN. The limit of 10 s for a post also held for a greeting.

**Fix.** A full name or an address, PLAIN or LOGIN first, and RFC 5321's five minutes. windsnap now owns the connection, so a failed STARTTLS no longer leaves it open.
With that (notify-3), `Retry-After` is honoured, and a Teams card is bounded.

**Tests.** `hq/hook/relay_linux_test.go`, `TestAReceiverGetsThePauseThatItAsksFor` and `TestATeamsCardFitsAndSaysWhatItLeavesOut`.
