# peers-28: A node id loses one of two spaces

**Found by** an independent test of the product against other makers' programs.

- **What happens.** The server is asked for another id, and refuses it. That is so for the sheet that `browse` drafted from node-opcua too.
- **Cause.** `catalog/sheet.go`: `text` joins each cell's words with one space.
- **Right.** Keep a node id as it is.

**Open.** No fix is in force.
