# peers-9: Requests are larger than the server has allowed

**Found by** an independent test of the product against other makers' programs.

- **What happens.** With a MaxMessageSize of 32 KiB, 500 nodes make a request of 47 kB, and none is ever read. node-opcua with that limit did the same, and could not be browsed. 100 nodes worked.
- **Cause.** `edge/ingest/opcua/channel/channel.go`: `Open` keeps only the size of a chunk. `session.go`: `inParts` halves only for BadTooManyOperations.
- **Right.** Fit requests to MaxMessageSize, MaxChunkCount and MaxRequestMessageSize.

**Open.** No fix is in force.
