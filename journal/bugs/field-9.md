# field-9: no mail through a relay with a self-signed certificate

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** An optional STARTTLS checked the certificate.

**Fix.** With no password, any certificate serves, as in RFC 7435: that mail would otherwise go in plain text. A relay that offers STARTTLS and then refuses it still fails, with its reason.

**Test.** `TestMailWithNoPasswordIsEncryptedUnderAnyCertificate`.
