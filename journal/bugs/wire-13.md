# wire-13: An untimed QoS 2 change can be taken for a resend of an old one

**Found by** an independent test of the clients and connectors.

- **Steps:** A client uses the lowest free packet id, and no times. A door opens and shuts, and each PUBREL goes on a new connection. 25 s later the door opens again, and only the DUP copy arrives.
- **Expected:** a second alert.
- **Got:** PUBCOMP, no alert, and a complete record with the door shut.
- **How often:** 2 of 2.
- **Cause:** `mqtt/session.go: take` answers another connection's PUBREL and logs no release. So `field/once.go: firstCopy` gives the new message the old one's time.

**Open.** Mended on branch w-values, which missed the deadline.
