# Changing headquarters machines

## The problem

A picture may be at most 5 s later when a machine dies in mid-upload. `mid-upload` measured 4.9, 5.3 and 5.7 s. Sorted by fault, only the death of the headquarters machine that held the connection was slow.
The logs of one run before and one after give the time from that death:

| Step | Before | After |
|---|---:|---:|
| The farm acts. The dead machine's last packet arrives at 0.3 s | 3.3 s | 0.9 s |
| Another machine has answered | 4.0 s | 1.5 s |
| Alerts reach it | 4.3 s | 1.8 s |
| It has said what it holds, and the late pictures are complete | 5.3 s | 2.6 s |

The new connection's rate is known within the round trip that asks what is held, so ramping up costs nothing more.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout in the transport | Not built. Every blip of the link would cost a new connection and all that was in flight |
| **After 0.6 s of silence, dial the other machines, and move only if one answers while the old one is still silent** | Chosen. A false alarm costs a handshake. By arithmetic, an idle link at 2% loss has one every ten minutes |
| A warm spare connection | Not built. It would save 0.6 s here, and nothing when the ledger's leader dies, which takes nearly as long |
| Send samples before headquarters has said what it holds | Not built. It would save 0.6 s, but a new leader would send acknowledged samples again |

## Results

The worst picture and the worst alert at headquarters within 8 s of each kind of death. Seeds 9200, 9202 and 9204, on eight cores of a quiet machine, with the two builds in turn.
Alerts come about once a second, so each figure is a sample of the gap and not its whole length.

| Who dies | Picture before, s | After | Alert before, s | After |
|---|---|---|---|---|
| An edge | 0.34, 0.37, 0.33 | 0.37, 0.35, 0.33 | 0.76, 0.42, 0.34 | 0.73, 0.40, 0.33 |
| The ledger's leader | 1.69, 0.88, 1.84 | 1.67, 0.41, 1.77 | 0.41, 0.44, 1.05 | 0.45, 0.38, 0.99 |
| A headquarters machine | 4.68, 5.16, 5.53 | 0.93, 2.56, 2.83 | 3.91, 3.31, 4.02 | 1.62, 0.81, 1.47 |

Two more runs on six overloaded cores had worst pictures of 2.42 and 2.82 s, and worst alerts of 1.67 and 1.59 s.
In virtual time at 2% loss, the slowest alert after a headquarters machine's death took 1.83 s over 200 seeds.

## A bug that the logs showed

The farm dials all three machines at once. When two answered together it dropped one, but that machine had already claimed the farm, and could do so last.
The connection in use was then closed as replaced, which cost about 2 s. A connection now claims its farm only with its first message.

## Not done

A lone headquarters machine that restarts still costs the 3 s timeout. So does one that is alive but cut off from the other two: it lets its farms go after 2.5 s without a leader.
