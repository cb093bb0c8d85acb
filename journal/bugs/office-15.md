# office-15: The first acknowledgement is lost, or the farm's feed never hears of it

**Found by** an independent test of the API, access and webhooks.

- **Steps:** The link is down. One account acknowledges at HQ, and 10 s later another at the farm. The link returns.
- **Expected:** The first stays.
- **Got:** HQ replaces it with the later one's name and time. If the first has a note (`feed`), it does win. But then the farm's feed has no event, so its listeners never get the note.
- **Repeats:** 2 of 2 each. Control: nobody acts at the farm.
- **Cause:** `Alert.Shows` in internal/snapshot/records/handling.go calls any acknowledgement with no note a repeat, before `Take` compares times. `handlingOf` in internal/web/model/feed.go compares only whether there is one.

**Open.** No fix is in force.
