// What a person can do about alerts.
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Field, FormDialog } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert } from "../lib/types";
import { count, instant, place, ruleName } from "../lib/words";

const idsPerRequest = 2000;

/** Makes one change to any number of alerts. */
export async function changeAlerts(method: "POST" | "PATCH", verb: "ack" | "clear" | "review", alerts: Alert[], change: object = {}): Promise<void> {
  for (let i = 0; i < alerts.length; i += idsPerRequest) {
    await call(method, `/alerts/${verb}`, { alerts: alerts.slice(i, i + idsPerRequest).map((a) => a.id), ...change });
  }
}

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
  const ask = (title: string, word: string, verb: "ack" | "clear", some: Alert[], required = false) => () => showDialog(
    <FormDialog title={`${title} ${count(some.length, "alert")}`} verb={word} act={({ note }) => changeAlerts("POST", verb, some, { note }).then(done)}>
      {verb === "clear" && <p class="quiet">This ends the alert by hand, whatever the sensors say.</p>}
      <Field label={required ? "Note" : "Note (optional)"}><input name="note" maxLength={2000} required={required} autofocus /></Field>
    </FormDialog>,
  );
  const unacked = alerts.filter((a) => !a.ack), active = alerts.filter((a) => a.active);
  return (
    <>
      {unacked.length > 0
        ? <button onClick={ask("Acknowledge", "Acknowledge", "ack", unacked)}>Acknowledge…</button>
        : <button onClick={ask("Add a note to", "Add note", "ack", alerts, true)}>Add a note…</button>}
      {active.length > 0 && <button onClick={ask("Clear", "Clear", "clear", active)}>Clear…</button>}
      <button onClick={() => showDialog(<Shelve alerts={alerts} done={done} />)}>Shelve…</button>
    </>
  );
}
