# Changing a receiver, and states at a broker

**The problem.** A trial of 0.5.0 from the manual found that a receiver had no name and could only be replaced, which dropped its messages just when its address was wrong. SCADA and work-order systems had no way in: `mqtt://` was refused, headers were fixed, and a verdict sent nothing.

## An edit

| Option | Result |
|---|---|
| Add a new webhook, move the old one's records to it, and remove that | Not built. Five tables would move while the leader works on them, and the ids of messages, which receivers use to drop repeats, would change |
| Keep the id, and so the queues | Chosen. A stored message is in no format, so it can go to any address |

What an edit must still see to:

- **Pauses.** A wrong address may have asked for an hour's pause, or have a mail hanging. A queue's sender is ended and begun again when its destination differs. In `TestAnEditSendsWhatWaitedToTheNewAddressAtOnce`, all arrives within 3 s of virtual time.
- **Recipients.** Their queues were numbered by position, so removing the first would have given the second its messages. An edited webhook stores the numbers.
- **Waits.** They had only their due time, and now have their start too. Those that 0.5.0 stored keep their time.
- **Secrets.** If a header stayed with a new host, an edit would be a way to read it. So it must be given again. A receiver's refusal may quote it, and has it taken out before it is cut short.
- **A pager's format** can't change, since its queued events name incidents. Adding and removing already hands those over.

## States at a broker

| Question | Options | Chosen |
|---|---|---|
| From events, or from the state? | Events are gathered, filtered and dropped after a day, and no event says that a turbine has gone silent | The states are worked out whole, when an alert changes and every 2 s, and the differences are sent. Nothing is stored |
| Whose will? | With a client for each machine, a frozen leader's will comes 15 s late, and marks its successor offline | All are one client, so the broker ends the old connection before it admits the new |
| Which version? | In 3.1.1 an acknowledgement has no code, so a broker that drops a message for want of permission can't say so | MQTT 5, by Eclipse's paho.golang. Mosquitto's refusal is then shown. A broker with only 3.1.1 needs a bridge |
| Events on the same connection? | A test can come from any machine, and at a farm another edge may be the one that tells | Each has a short connection of its own, as a request has |
| Which edge? | The ledger's leader is missing when a farm has no quorum | Edges ask one another, as for their other receivers |

One run on a busy computer, with one HQ machine, 14 farms of 90 turbines and Mosquitto on loopback, eight alerts each:

| Active alerts | From a farm's message to the subscriber | `GET /handover` |
|---|---|---|
| 8 | 8 to 16 ms | 3 to 8 ms |
| 6,016 | 47 to 461 ms | 66 to 95 ms |

All 1,274 first states took 139 ms. Each look reads every active alert, so looks are three times their cost apart, up to a second.

**Limits.** On the two sides of a partition, two edges may take turns. The one that may lack alerts says `unknown`, and stays away for a minute each time that it is displaced. A machine clears only the topics that it has published itself, since finding others would need the right to subscribe.
