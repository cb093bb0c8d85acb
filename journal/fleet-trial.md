# A trial of running the fleet

Settings, bundles, upgrades, receivers and the handover were tried from the manual, on real processes from the built package, with farms of three edges and three turbines behind shaped links.

## What it found

| Found | Cause | Now |
|---|---|---|
| A build whose tasks take no input passed a trial of 5 s, on two edges in turn | The check allowed a minute's lag, which is as long as the default trial. Its unit tests stood in for the check itself | An edge passes only once it has judged the trial's whole length. The same build then went back from the first edge |
| Parts of a mail password with `/` or `#` were in `settings show`, the history and bundles | Settings keep an address as typed, and a parser of URLs took the password's start for the host | No host is shown if an `@` follows it. A bundle loses known secrets before it cuts addresses short |
| An undone version brought in the one before, which no edge had ever run | "The latest that is not undone" is in force. That can be a mistake that the admin has just put right | Those that the failed edge never had are undone with it. Going back to the last proven one would lose a version that the farm took during an outage |
| `mqtt=8883` was refused with Go's types | The library's words | It says what the key takes |

Fleet now tells of an upgrade that runs or has stopped. It is no outage, since that would keep a banner before operators until the next upgrade.
Advice is still found by a problem's words, which earlier releases send too. A test now fails if no problem has them any more.

## What held

- A program that hangs was undone after 365 s. While the stalled build ran, its turbines raised nothing. Once it had gone, all 126 alerts were there with complete pictures, up to 11 minutes late.
- Unsigned, damaged, cut, edited, older, foreign and wrong-processor packages were refused with the reason. So were machine-only settings, and all three other roles.
- Settings outlived three changes at once, a kill of headquarters and a restore, and reached a replaced edge. A cap of 0.000001 Mbps could be lifted again.
- A receiver's 26 waiting alerts came once its address was mended. Mosquitto published the will of a killed headquarters, and the states turned `unknown` in an outage.

## Pictures, against a failover

Three farms at 4 Mbps and 600 ms, with an alert each 1.1 s on each, and a change of settings on one during its upgrade. None of 1,560 alerts was missed, and all were complete. One run, on an overloaded computer.

| | Pictures | Median | Slowest at a kill or restart | Slowest at any time |
|---|---|---|---|---|
| Each edge killed in turn | 267 | 0.32 s | 0.36 s | 1.46 s |
| The upgrade | 1,287 | 0.33 s | 1.09 s | 1.89 s, on all farms at once |

So this run doesn't show that no picture is later than in a failover, and its noise is larger than the difference. The simulation holds the same restarts to a killed edge's limits, for settings. [More runs](upgrading-a-fleet.md#pictures-against-a-failover) followed.

## Left

- No code asks `Store.Formats` yet, since 0.6.0 is installed at the site. [A test](upgrading-a-fleet.md#formats-that-wait) now notices a later release that forgets to.
