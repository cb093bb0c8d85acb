# warden-12 and warden-14: an upload had no audit entry after a crash, and ignored `Windsnap-Before`

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** After headquarters was killed, 2 of 299 attached files had no entry. An attachment with a `Windsnap-Before` of an hour ago was made.

**Cause.** Both were done only for routes that answer within the usual time, and uploads are not among those.

**Fix.** Every route has them. For an upload the header counts only at its start, since the pages give it 30 s and a file may take 15 minutes. A file's parts carry no entry, since they change nothing until a case lists them.

**Tests.** `TestAnAttachmentIsStoredWithItsAuditEntry`, `TestAnUploadMustBeginInTimeAndMayEndLater`.
