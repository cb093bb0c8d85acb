# seed-71322074: a span crosses the link again, in a story with a frozen edge

**Found by** a sweep of the simulation, on 55cb7d64.

It was not traced. The seed has passed in two orders since [seed-74000408](seed-74000408.md) was mended.
