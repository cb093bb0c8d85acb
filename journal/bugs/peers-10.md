# peers-10: Each failed start leaves an OPC UA session on the controller

**Found by** an independent test of the product against other makers' programs.

- **What happens.** If the server hangs up while nodes are being added, 20 are open after 25 s. In peers-9, node-opcua came to answer BadTooManySessions, as it would to any other client.
- **Cause.** `edge/ingest/opcua/subscription.go`: `Subscribe` closes over the dead channel. `edge/ingest/direct/connection.go`: `run` starts afresh after 100 ms, and each lasts 30 s.
- **Right.** Take the same one up again, or close it over a new channel.

**Open.** No fix is in force.
