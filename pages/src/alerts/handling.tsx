// What a person can do about alerts.
import { call, newKey } from "../lib/api";
import { Field, FormDialog } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert } from "../lib/types";
import { count } from "../lib/words";
import { ShelveAlerts } from "./shelve";

const idsPerRequest = 2000;

/** Makes one change to any number of alerts. */
export async function changeAlerts(method: "POST" | "PATCH", verb: "ack" | "clear" | "review", alerts: Alert[], change: object = {}): Promise<void> {
  for (let i = 0; i < alerts.length; i += idsPerRequest) {
    await call(method, `/alerts/${verb}`, { alerts: alerts.slice(i, i + idsPerRequest).map((a) => a.id), ...change });
  }
}

/** Buttons to acknowledge, clear or shelve. A dialog acts on the alerts that there were when it opened, never on one that came since. */
export function Handling({ alerts, done }: { alerts: Alert[]; done(): void }) {
  const { showDialog } = useSite();
  const ask = (title: string, word: string, verb: "ack" | "clear", some: Alert[], required = false) => () => showDialog(
    <FormDialog title={`${title} ${count(some.length, "alert")}`} verb={word} act={({ note, key }) => changeAlerts("POST", verb, some, { note, key }).then(done)}>
      <input type="hidden" name="key" value={newKey()} />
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
      <button onClick={() => showDialog(<ShelveAlerts alerts={alerts} done={done} />)}>Shelve…</button>
    </>
  );
}
