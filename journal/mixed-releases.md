# Machines of two releases

Records are CBOR, and a decoder drops the fields that it doesn't know. So a machine of an earlier release can confirm a change and lose half of it, with no error.
The rule since 0.3.0: nothing is written that a machine which may read it would drop or choke on.

## At headquarters

| Option | For | Against |
|---|---|---|
| Releases don't talk to each other | No gate on any feature | Two of three machines are out of service at one moment of the upgrade, and the first is not ready until then |
| Keep unknown fields | No gate | Can't be added to releases that are out |
| **Say the release, and hold new things back** | No outage, and going back works until the last machine | Some changes are refused for the minutes of the upgrade |

Each machine's heartbeat has its release. An earlier release rewrites its own heartbeat without that field, so going back shows too.
Once all have today's, any machine commits a command that raises the archive's format to 2. Earlier releases refuse such an index, snapshot or backup, and can't decode that command, so one that slipped back just before stops there.
A new or restored archive begins at 2.

Users, tokens, join codes, acknowledgements and shelves are the same in all three releases, and work throughout. That matters when the last old machine is dead, and must be replaced.
