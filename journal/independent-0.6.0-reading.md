# An independent test of reading turbines, marks, and going back

It was made before 0.6.0 by someone who wrote none of that code, on real processes unless a line says otherwise. Each story ran once or twice, on a busy computer.

## What it found

Each fix has a test that failed before it.

| Fault | Seen | Fix |
|---|---|---|
| A report-on-change value that was a mark was written again at each takeover, under times that its device never gave | 4 extra samples by Modbus and 5 by OPC UA, in two failovers. None by Modbus after the fix | The reader compares its readings as the farm keeps them |
| A steady OPC UA value of 1 Hz had gaps of 1.6 s beside its changes, so a healthy sensor made records partial | With node-opcua. None after the fix | One more sample half way, if the wait is under two intervals and nothing was lost |
| A register that held up a device's only queue for over 3 s cost the sound ones most of their polls, for good. 0.5.0 did the same | In virtual time, with two edges and waits of 4 s: 27 to 53 of 600 samples before, and about 480 after | A timeout beside a known mute block no longer ends the poller, which had then forgotten that block |
| A value that held at a mark stayed good after an import had named that | By Modbus | The writer compares again. For gateways it is [open](bugs/marks-held.md) |
| The spool was deleted unread if the edge came back with the catalogue before the last import | By reading, and in virtual time | It waits for that catalogue |
| `3.4028235e38`, `4.2949673e9` and the like were readings, as was 655.35 of a direction with a range | By reading | They are marks |
| `replay` lost a column's marks if it had another unit, was a sensor's second, or was of another model | By reading | It converts the range, and takes each model's marks that can't be readings |
| `drop-ledger --same-disk` counted one disk if it was run after the runbook's third step | By reading | It refuses |

The first fix of the queue ended the poller when one block timed out twice while others answered. Two edges could then fall into step, and both begin again every 106 s. Such a block is now taken for mute.

## The two audits that never caught up

Both builds played `blackout` with seed 9104 at the same time, on the same cores.

| Cores | Build | Ended at | Findings other than lateness |
|---|---|---:|---|
| 2, load 75 to 125 | With the spool | 421 s, not caught up | 4 `invented`, 2 `repeated`, 59 `acknowledged-but-lost`, 10 `no-record-in-time`, and more |
| | 0.5.0 | 420 s, not caught up | 3, 1, 43 and 5 of those, and more |
| 6, load 100 to 170 | With the spool | 155 s | None |
| | 0.5.0 | 158 s | 2 `polled-but-lost`, 16 `false-reason` |

So 0.5.0 does not catch up there either. On two cores it was somewhat further on, with 202,000 raw samples downloaded against 152,000. One pair can't say whether that is the spool, the other changes or chance.

The `invented` and `repeated` alerts that were read are the checker's view of a farm that is behind. It knows of a sample only if that was acknowledged or downloaded.
Each `invented` one was of a message that was never acknowledged and in no download yet. Between the two alerts of each `repeated` pair, the device did answer below the limit for over the rule's 1 s, and those samples were still `not_arrived`.
The first two audits' own records were not read. The run with the spool also ended with two provisional `invented-silence` alerts, one `missed` and one `never-cleared`, all on OPC UA, which were not traced.

## What held

- **The spool.** Power cuts of one, two and three edges, 0.35 s after a change. Edges that came back one by one, or cut off from the others. An import, or a wipe of one reader, between the cut and the return. A damaged byte in every file, and two full disks.
  Every change and alert was there. Where samples were compared, none was doubled or misdated, and each gap was listed.
- **Modbus,** with pymodbus 3.0: a register that is refused for 10 s, as an address or as a failure, cost only itself and was named.
- **A steady value,** with node-opcua: a server that was frozen for 10 s gave a gap and a silence. A bad status and a mark stayed bad, and raised and cleared nothing.
- **Marks** by line protocol and MQTT 3.1.1 and 5 cleared no alert, opened no gate and moved no mean. The CSV export called them `bad`, and `replay` of it and of the Parquet one raised nothing.
- **`--same-disk`,** on one edge and on three of which the first had missed a change: the doors were right. On three, the record listed 0.1 s from before the new ledger as `copies_lost`.
- **Notices and ends.** Three runs in which two edges were killed, frozen or cut off again and again, and the third often lost power as they returned. Of 24 episodes each, no alert vanished or turned active again, and each had one start and one end at a webhook.
  An edge with a full disk and both others frozen alerted in 0.55 s, as 0.5.0 does.
- **Disk images.** In two runs headquarters lost no alert and reopened none. The edges' own feeds showed the image's active alerts again, until they had their ends back.

## Leads, by reading or in virtual time

- Two edges that recover at the same instant both write. If a server stamps each client's samples itself, those seconds have both edges' samples.
- A reader lets go of a message 20 s after it was read, if it has been offered. An offer to a primary that is in reach but takes nothing may by then be in no log.
- What an edge read after an import that changed a device's sensors, before it knew of that, is not recovered.
- When both readers of a turbine die, the gap until the third connects is `source_silent`, with the general words.

## Not tried

An upgrade between crash and restart, `retire` and `replace` with a spool, a slow disk, and the spool's limit of 64 MB. Marks on Sparkplug and the batch protocol, and in a farm's trends.
