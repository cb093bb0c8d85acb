// An alert's condition in words, and what a person can do about it.
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Field, FormDialog, Tag } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert, State } from "../lib/types";
import { between, count, duration, instant, place, ruleName, when } from "../lib/words";

const lateSeconds = 15;
const idsPerRequest = 2000;

export async function act(verb: "ack" | "clear", alerts: Alert[], note?: string) {
  for (let i = 0; i < alerts.length; i += idsPerRequest) {
    await call("POST", `/alerts/${verb}`, { alerts: alerts.slice(i, i + idsPerRequest).map((a) => a.id), note });
  }
}

export function Late({ alert: a }: { alert: Alert }) {
  const arrived = a.received ?? a.raised, late = between(a.time, arrived);
  return late > lateSeconds ? <Tag tone="warn" title={`It happened at ${when(a.time)} and arrived at ${when(arrived)} UTC.`}>Arrived {duration(late)} late</Tag> : null;
}

export function Condition({ alert: a }: { alert: Alert }) {
  if (a.active && a.unchecked) return <Tag tone="warn" title="The rule's “only while” is false, or some of its sensors have no data, so it can't tell whether the fault is still there.">Active, no longer checked</Tag>;
  if (a.active) return <Tag tone="bad">Active</Tag>;
  return <Tag title={`At ${when(a.cleared!)} UTC`}>{a.cleared_by ? `Cleared by ${a.cleared_by}` : `Cleared after ${duration(between(a.time, a.cleared!))}`}</Tag>;
}

const states = { pending: ["busy", "Starting"], collecting: ["busy", "Collecting"], partial: ["warn", "Partial"], complete: ["good", "Complete"] } as const;

export const SnapshotState = ({ state }: { state: State }) => <span class={`state ${states[state][0]}`}>{states[state][1]}</span>;

export const Acknowledged = ({ ack }: { ack: Alert["ack"] }) =>
  ack ? <span>Acknowledged by {ack.by} at {when(ack.at)}{ack.note && <>: <q>{ack.note}</q></>}</span> : null;

function Shelve({ alerts, done }: { alerts: Alert[]; done(): void }) {
  const a = alerts[0], { farm, turbine, rule } = a;
  const oneTurbine = turbine && alerts.every((other) => other.turbine === turbine);
  const choices = [
    ...(oneTurbine ? [
      { label: `This rule on ${place(a).toLowerCase()}`, shelf: { farm, turbine, rule } },
      { label: `Every rule on ${place(a).toLowerCase()}`, shelf: { farm, turbine } },
    ] : []),
    ...[...new Map(alerts.map((other) => [other.rule, other])).values()].map((other) => ({ label: `“${ruleName(other)}” on all of farm ${farm}`, shelf: { farm, rule: other.rule } })),
  ];
  const shelve = ({ what, until, reason }: Record<string, string>) => call("POST", "/shelves", { ...choices[Number(what)].shelf, reason, until: `${until}:00Z` }).then(done);
  const [inFourHours] = useState(() => instant(Date.now() + 4 * 3_600_000).slice(0, 16));
  return (
    <FormDialog title="Shelve" verb="Shelve" act={shelve}>
      <p class="quiet">Shelved alerts don't ring. They are still recorded, with their snapshots.</p>
      <Field label="What"><select name="what">{choices.map((c, i) => <option value={i}>{c.label}</option>)}</select></Field>
      <Field label="Until (UTC)"><input name="until" type="datetime-local" defaultValue={inFourHours} required /></Field>
      <Field label="Reason, for the next shift"><input name="reason" maxLength={500} required autofocus /></Field>
    </FormDialog>
  );
}

/** Buttons to acknowledge, clear or shelve. A dialog acts on the alerts that there were when it opened, never on one that came since. */
export function Handling({ alerts, done }: { alerts: Alert[]; done(): void }) {
  const { showDialog } = useSite();
  const button = (word: string, verb: "ack" | "clear", some: Alert[]) => {
    const dialog = (
      <FormDialog title={`${word} ${count(some.length, "alert")}`} verb={word} act={({ note }) => act(verb, some, note).then(done)}>
        {verb === "clear" && <p class="quiet">This ends the alert by hand, whatever the sensors say.</p>}
        <Field label="Note (optional)"><input name="note" maxLength={2000} autofocus /></Field>
      </FormDialog>
    );
    return some.length > 0 && <button onClick={() => showDialog(dialog)}>{word}…</button>;
  };
  return (
    <>
      {button("Acknowledge", "ack", alerts.filter((a) => !a.ack))}
      {button("Clear", "clear", alerts.filter((a) => a.active))}
      <button onClick={() => showDialog(<Shelve alerts={alerts} done={done} />)}>Shelve…</button>
    </>
  );
}
