# direct-5: a takeover hid an OPC UA sensor's silence

**Found by** a model's check of the promises, before any release read turbines. A server sent keep-alives and no values for 12 s, two edges were frozen for 3 s of that, and `silent for 8s` raised no alert.

**Cause.** A takeover compares each sensor's last reading with the farm's last 3 s of samples. An older one seemed to be lacking, so it was written again, and a late sample counts as heard when it arrives.

**Fix.** A periodic reading is not compared once the farm has kept a sampling step and a second beyond it.

**Test.** `TestATakeoverDoesNotEndASensorsSilence` in `edge/ingest/direct`.
