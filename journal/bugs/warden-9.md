# warden-9: an edit of a farm's settings sent a hidden secret to another host

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** A receiver's address was changed, and its header left as `(hidden 1.1)`. The new host got the old key. A mail server's stand-in, used as a header's value, gave away its password.

**Cause.** Any stand-in of the farm's history was put back in any secret place.

**Fix.** A stand-in works only under its own key, and a header's only for the scheme and host that it was given for, as at a webhook. A signing secret may move, since it is never sent.

**Test.** `TestAHiddenSecretGoesToNoOtherHost`.
