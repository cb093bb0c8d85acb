// Where an alert stands, in words: its condition, its standing, and what people wrote.
import type { VNode } from "preact";
import { Tag } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert, Note, State } from "../lib/types";
import { between, capital, count, duration, sentence, when } from "../lib/words";

const lateSeconds = 15;
const unsureEnd = "It cleared while some of the rule's input was missing, or may have been misread. If missing samples come, it may be active again.";

export function Late({ alert: a }: { alert: Alert }): VNode | null {
  const arrived = a.received ?? a.raised, late = between(a.time, arrived);
  return late > lateSeconds + (a.on_trends ? 600 : 0) ? <Tag tone="warn" title={`It happened at ${when(a.time)} and arrived at ${when(arrived)} UTC.`}>Arrived {duration(late)} late</Tag> : null;
}

/** Whether this machine has lost touch with a farm, whose alerts may have changed since. */
function useUnheard(farm: number): boolean {
  const { fleet, atHQ } = useSite();
  return atHQ && !!fleet?.farms.some((f) => f.id === farm && !f.link_up);
}

function Episode({ alert: a }: { alert: Alert }): VNode {
  const unheard = useUnheard(a.farm);
  if (a.standing === "withdrawn") return <Tag title={a.standing_reason}>Withdrawn</Tag>;
  if (a.active && unheard) return <Tag tone="bad">Active when last heard</Tag>;
  if (a.active && a.unchecked) return <Tag tone="warn" title="The rule's “only while” is false, or some of its sensors have no data, so it can't tell whether the fault is still there.">Active, no longer checked</Tag>;
  if (a.active) return <Tag tone="bad">Active</Tag>;
  const by = ["the rule was changed or removed", "it was withdrawn"].includes(a.cleared_by ?? "") ? "because" : "by";
  return <Tag title={`At ${when(a.cleared!)} UTC`}>{a.cleared_by ? `Cleared ${by} ${a.cleared_by}` : `Cleared after ${duration(between(a.time, a.cleared!))}`}</Tag>;
}

function FloodEpisodes({ alerts }: { alerts: Alert[] }): VNode {
  const unheard = useUnheard(alerts[0].farm);
  const active = alerts.filter((a) => a.active).length;
  const withdrawn = alerts.filter((a) => a.standing === "withdrawn").length;
  if (withdrawn === alerts.length) return <Tag>All withdrawn</Tag>;
  return (
    <>
      {active ? <Tag tone="bad">{count(active)} active{unheard && " when last heard"}</Tag> : <Tag>All cleared</Tag>}
      {withdrawn > 0 && <Tag>{count(withdrawn)} withdrawn</Tag>}
    </>
  );
}

/** The tags of one alert, or of a flood's. */
export function Condition({ alerts }: { alerts: Alert[] }): VNode {
  const [first] = alerts, flood = alerts.length > 1;
  const provisional = alerts.filter((a) => a.standing === "provisional").length;
  const unsureEnds = alerts.filter((a) => a.end_unsure).length;
  return (
    <span class="tags">
      {flood ? <FloodEpisodes alerts={alerts} /> : <Episode alert={first} />}
      {provisional > 0 && <Tag tone="warn" title="Raised while some input was missing. It will be confirmed or withdrawn.">{flood ? `${count(provisional)} provisional` : "Provisional"}</Tag>}
      {unsureEnds > 0 && <Tag tone="warn" title={unsureEnd}>{flood ? `${count(unsureEnds)} may not be over` : "May not be over"}</Tag>}
      {first.shelved && <Tag>Shelved</Tag>}
      {alerts.some((a) => a.waits_for_farm) && <Tag tone="warn" title="An acknowledgement or a clear that was made here waits for the farm's link.">Farm not yet told</Tag>}
    </span>
  );
}

/** Why an alert is provisional, or was confirmed or withdrawn, why its time or its end may be wrong, and since when a silence counts. */
export function StandingReason({ alert: a }: { alert: Alert }): VNode {
  return (
    <>
      {a.standing_reason && <p class="standing"><b>{capital(a.standing ?? "confirmed")}:</b> {sentence(a.standing_reason)}</p>}
      {a.timing && <p class="standing"><b>Time {a.timing === "arrival" ? "of arrival" : a.timing}:</b> {a.timing_reason}</p>}
      {a.silent_since && a.standing !== "withdrawn" && <p class="standing"><b>Silent from {when(a.silent_since)} UTC:</b> The last sample arrived then, or the farm began to count.</p>}
      {a.end_unsure && <p class="standing"><b>May not be over:</b> {unsureEnd}</p>}
    </>
  );
}

const states = { pending: ["busy", "Starting"], collecting: ["busy", "Collecting"], partial: ["warn", "Partial"], complete: ["good", "Complete"] } as const;

export function SnapshotState({ state, farm }: { state: State; farm?: number }): VNode {
  const isUnlinked = useSite().fleet?.farms.some((f) => f.id === farm && !f.link_up);
  const [tone, words] = state === "collecting" && isUnlinked ? ["warn", "Waiting for the link"] : states[state];
  return <span class={`state ${tone}`}>{words}</span>;
}

/** Acknowledgements and notes, oldest first. One that was made for several alerts at once comes once. */
export function notesOf(alerts: Alert[]): Note[] {
  const all = alerts.flatMap((a): Note[] => [...(a.ack ? [{ ...a.ack, action: "ack" as const }] : []), ...(a.notes ?? [])]);
  // A large flood is acted on in several requests, which have times of their own.
  const distinct = Map.groupBy(all, (n) => JSON.stringify([n.action, n.by, n.note ?? "", alerts.length > 1 ? n.at.slice(0, 16) : n.at]));
  return [...distinct.values()].map(([first]) => first).sort((a, b) => a.at.localeCompare(b.at));
}

export function Notes({ alerts }: { alerts: Alert[] }): VNode | null {
  const notes = notesOf(alerts);
  const firstAck = notes.find((n) => n.action === "ack");
  const verb = (n: Note): string => (n.action === "clear" ? "Cleared" : n === firstAck || !n.note ? "Acknowledged" : "Note");
  if (!notes.length) return null;
  return <ul class="notes">{notes.map((n) => <li><span class="quiet">{verb(n)} by {n.by} at {when(n.at)}{n.note && ": "}</span>{n.note && <q>{n.note}</q>}</li>)}</ul>;
}
