# The fleet before 0.7.0

## The question

The work on speed changed how gateways are answered, the gate, and the link's handshake. None of that has met separate machines, or a real file system's lost writes. The brief's fleet needs about 480 cores, so one machine can't play it.

With 14 farms on edges of two cores, through `fleet-faults --as-site`: is every answer right, and no alert late? And does one such farm catch up in `stages`, where its edges have two cores each that nothing shares?
