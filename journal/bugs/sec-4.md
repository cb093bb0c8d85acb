# sec-4: mail with no password went to any server, with any certificate or none

**Found by** a review of the defaults.

**Cause.** Without a password, STARTTLS was used only if it was offered, and its certificate was not checked, wherever the server was.

**Fix.** A server whose name leads to a public address must have TLS, with a certificate that the machine trusts. One on a private network, or one that is given by its IP address, is treated as before.

**Tests.** `TestMailLeavesThePrivateNetworkOnlyForATrustedServer`, `TestMailIsGuardedOnceItsAddressChanges`.

**What is left.** A webhook of an earlier release goes on as before until its address changes, and so does a farm's receiver. To stop their mail at an upgrade would show only when an alert was not delivered.

**Not chosen.** To ask a trusted certificate of every server. A site's own relay seldom has one.
