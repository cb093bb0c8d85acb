# seed-74600958: an alert is missed after a field clock's step back and a blackout

**Found by** a sweep of 1,000 new seeds on 835b3df5.

An MQTT gateway that sends every 5 s steps back 12 s. The true times give an alert that does not stand. It fails on 6faf387b too.

**Open,** and not traced. The seed is its expected failure.
