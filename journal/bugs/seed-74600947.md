# seed-74600947: coverage calls a time ambiguous that is not

**Found by** a sweep of 1,000 new seeds on 835b3df5.

Under wrong clocks and a power cut, the farm lists 30 s to 62 s as `ambiguous`, which is more than the checker can account for. It fails on 6faf387b too.

**Open,** and not traced. The seed is its expected failure.
