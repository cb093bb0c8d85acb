# field-10: a mail password with a mark is refused, or moves the webhook

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** The address was parsed as a URL, in which / # and ? end the password.

**Fix.** Nothing follows a mail server's port, so the last @ ends the password. Only % needs escaping, as it did. A web address whose password was cut at # or ? is refused. One cut at a slash after digits can't be told from a port and a path.

**Test.** `TestAPasswordNeverMovesAWebhookToAnotherServer`.
