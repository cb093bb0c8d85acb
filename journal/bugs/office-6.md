# office-6: a farm that was taken out of the layout was paged as lost for ever

**Found by** an independent test of the API, access and webhooks.

**It showed** as a reminder each minute, and an incident that was never resolved.

**Cause.** Only the catalogue's farms were looked at, so the record of that outage stayed.

**Fix.** The outage ends with `link_restored`, whose text says that the farm has been removed.

**Test.** `TestTheLinkOfARemovedFarmStopsPaging` in `hq`.
