# hq-image-1: an alert never gets its record, once HQ has been put back from a disk image

**Found by** a story in which headquarters (HQ) goes back just as the farm's leader fails.

**It showed** for alerts that came after the image, had cleared, and were still collecting. The farm sent their samples again, and HQ had no alerts for them.

**Cause.** The farm names those in its hello, but HQ asked for unknown ones only after a restore, and nothing shows an image.

**Fix.** HQ always asks. An alert that retention has deleted is still not stored again.

**Limit.** A record that was complete after the image was taken has gone with every disk of HQ, as after a restore.

**Test.** `TestHeadquartersGoesBackAsTheLeaderFails`.
