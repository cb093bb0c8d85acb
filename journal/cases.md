# Cases, and evidence that the other side can check

## The problem

A trial of 0.5.0 multiplied an export's wind speed by four, rewrote one hash, and `verify` said "Verified". One trip made three rows, and a repeating pitch fault 11 of 17, with nothing to keep them together. A held alert's Get more was not held.

## Which key signs

| Option | Why not, or why |
|---|---|
| A machine's TLS key | Edges and gateways have such keys from the same authority, they end after a year, and one key would serve two protocols |
| One stored key for the fleet | It would have to join backup, restore, replace and wipe, and be made at some moment in each earlier fleet |
| **A new Ed25519 key for each export, which the authority certifies for signing documents** | Chosen. Every headquarters machine that `init` or `join` set up has the authority's key, as has a new site, so nothing is stored or migrated |

The certificate has an identity that no role can be given, and no usage that TLS accepts. Dates are not checked: a forger sets their own, and evidence must outlast a machine.
ECDSA has two valid signatures for each message, so a changed byte could have passed. Ed25519 has one, and the signer's certificate is among the signed files for the same reason.

A wrong guess: that all headquarters machines hold the authority's key. Those of `windsnap up` don't, and with it they would start a registrar on a port that is another node's. They are given one key for exports instead, in earlier folders too.

What it can't prove: that the owner, who has the authority's key, did not sign something else. It shows that nobody else has changed the export, and commits the owner to it. Revoking a stolen headquarters machine doesn't reach somebody who verifies offline.

## What is signed

Signing only the manifest leaves a zip's headers, directory and comment free, and two readers can disagree on what such a zip holds. So the comment signs every byte before it, and `manifest.sig` the manifest, for an unpacked folder. The second can be checked with OpenSSL alone.

## Taking in later alerts

| Option | |
|---|---|
| Write each into its case as it arrives | A second record in every alert's batch, a conflict with each edit of the case, and more to put right after a restore |
| **Store the turbine, rule and times, and search on reading** | Chosen. An alert's way is untouched, so it rings as before, and a backlog's or a restore's alerts are in the case by themselves |

Retention works out what the held cases have, with the function that the page uses. Each deletion is on condition that no case has changed since.

## Files

They are in the index, so backup, restore and replacement have them with no new code. One batch would be atomic, but would put 25 MB in front of an alert. They go in parts of 1 MiB, under a note that the case's own change removes. Parts whose note is a day old are deleted.

## When a rule was watching

Headquarters keeps only a farm's latest coverage. A diary of it would be blank whenever the link was down, and for all of the past. The trends have a count of good samples for each sensor and ten minutes, and come late but whole. With the rule's history, that answers for two years back. What neither shows is "not known".
An account that is limited to a farm does not see the version of a rule that stopped covering that farm, which would have read as watching. So this uses the whole history, and gives out only the state.

## Seen

On a real cluster of 20 turbines, on a machine with a load of over 300, so these are slow figures: attaching 25 MB took 2.1 s, and fetching it 0.2 s. A case of one alert exported in 0.9 s. One of 23 records, 4.3 million samples and that file took 9.8 s, and 4.2 s to verify. OpenSSL accepted the certificate and the manifest's signature.
A first version of watching went only by the sensors that a rule reads, and would have called a rule watching whose gate or second sensor was dead.
