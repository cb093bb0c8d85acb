# socket-7: an OPC UA value that flickers is silent once it is steady

**Found by** an independent test of the connectors, with node-opcua.

**How it showed.** A turbine's state had another value for 20 ms. It then raised a false `silent` alert, and a rule that it gates missed one.

**Cause.** A flicker between two of the server's samples comes as the same value with a new time. That was taken for a server that sends every sample, so the node was never asked for again.

**Fix.** The guess is gone, and only the sheet says so. Counting repeats would not do: a rounded value that is noisy and then stands still sends just what a periodic source does that freezes.

**Cost.** With `on change` empty, a periodic source that freezes while its server vouches for it is always `stuck`, and not `silent`. That was already so unless it had repeated a value.

**Test.** `TestASteadyValueIsAskedForUnlessItsQuietIsASilence`.
