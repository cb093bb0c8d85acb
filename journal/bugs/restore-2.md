# restore-2: after a restore, a revocation did nothing

**Found by** an independent test of the operator's tools.

**It showed** with a gateway whose certificate was replaced after the backup. `certificates revoke` said "Revoked", and every edge went on taking its samples. A gateway that was first certified after the backup could not be revoked at all.

**Cause.** A revocation ended the serials up to the register's, and the restored register had an older one.

**Fix.** Serials follow the clock, so a revocation now ends all up to the present, and a new certificate gets a serial above that. `--replace` does the same for a name that the register lacks. After a restore, such a name can be revoked too. A mistyped name then succeeds as well, so the command says that it had no record of it.

**Test.** `TestARevocationEndsCertificatesThatARestoreHasLost`, in `internal/web/access`.
