// Asking for a snapshot by hand, or for more of one. What it would hold and cost shows while it is typed.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call, newKey } from "../lib/api";
import { Field, FormDialog, Problem } from "../lib/parts";
import { go } from "../lib/router";
import { useSite } from "../lib/site";
import type { Picture, SnapshotOrder, SnapshotRequest } from "../lib/types";
import { between, turbinesOf } from "../lib/words";

const typingMs = 250;

type Fields = Record<"farm" | "turbines" | "sensors" | "at" | "before" | "after" | "note", string>;

function firstFields(farm: number, of?: Picture): Fields {
  const seconds = (t: string): string => String(Math.abs(Number(between(of!.alert.time, t).toFixed(3))));
  const [before, after] = of ? [seconds(of.window.after), seconds(of.window.through)] : ["30", "30"];
  return { farm: String(farm), turbines: "", sensors: "", at: "", before, after, note: "" };
}

function requestOf(fields: Fields, of?: Picture): SnapshotRequest {
  return {
    more_of: of?.alert.id, farm: Number(fields.farm), sensors: fields.sensors,
    turbine_names: fields.turbines.split(",").filter((name) => name.trim()),
    at: fields.at ? new Date(`${fields.at}Z`).toJSON() ?? fields.at : undefined,
    before_s: Number(fields.before), after_s: Number(fields.after),
  };
}

interface Estimate { asked?: string; order?: SnapshotOrder; error?: Error }

/** Gives the last estimate until the next has come. */
function useEstimate(request: SnapshotRequest): Estimate & { current: boolean } {
  const [estimate, setEstimate] = useState<Estimate>({});
  const asked = JSON.stringify(request);
  useEffect(() => {
    let wanted = true;
    const ask = async (): Promise<void> => {
      const answer = await call<SnapshotOrder>("POST", "/snapshots", { ...request, dry_run: true }).then((order) => ({ order }), (error: Error) => ({ error }));
      if (wanted) setEstimate({ asked, ...answer });
    };
    const timer = setTimeout(ask, typingMs);
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [asked]);
  return { ...estimate, current: estimate.asked === asked };
}

function MoreWords({ of: { alert } }: { of: Picture }): VNode {
  const own = alert.turbine ? turbinesOf(alert.farm, [alert.turbine]) : "all of its turbines";
  return <p class="quiet">This makes a new snapshot, with this one's sensors on farm {alert.farm}. Other sensors are added on {own}, and on the turbines that you add. This one stays as it is.</p>;
}

function AskDialog({ of }: { of?: Picture }): VNode {
  const { farms, node } = useSite();
  const [fields, setFields] = useState(() => firstFields(of?.alert.farm ?? node.farm ?? farms[0].id, of));
  // With one key for the dialog, pressing its button again after a lost answer makes no second snapshot.
  const [key] = useState(newKey);
  const request = requestOf(fields, of);
  const { order, error, current } = useEstimate(request);
  const bound = (name: keyof Fields): { value: string; onInput(e: Event): void } => ({
    value: fields[name], onInput: (e) => setFields({ ...fields, [name]: (e.target as HTMLInputElement).value }),
  });
  const take = async (): Promise<void> => {
    // "Now" is the moment that the estimate shows, however long ago that was.
    const { alert } = await call<SnapshotOrder>("POST", "/snapshots", { ...request, at: order!.at, key, note: fields.note });
    go(`/alerts/${alert!.id}`);
  };
  const usualSensors = fields.turbines.trim() ? "Everything" : "What an alert saves by default";
  return (
    <FormDialog title={of ? "More of this snapshot" : "Take a snapshot"} verb="Take it" act={take} disabled={!current || !order}>
      {of && <MoreWords of={of} />}
      {!of && farms.length > 1 && (
        <Field label="Farm"><select {...bound("farm")}>{farms.map((f) => <option key={f.id} value={f.id}>Farm {f.id} {f.name}</option>)}</select></Field>
      )}
      <Field label={`${of ? "Other turbines" : "Turbines"}, by number or name, with commas`}><input {...bound("turbines")} placeholder={of ? "None" : "The whole farm"} /></Field>
      <Field label={`${of ? "Other sensors" : "Sensors"}, as in a rule`}><input {...bound("sensors")} placeholder={of ? "None, or everything" : usualSensors} /></Field>
      {!of && <Field label="Time in UTC, if not now"><input type="datetime-local" step="1" {...bound("at")} /></Field>}
      <div class="columns">
        <Field label="Seconds before"><input type="number" min="0" step="any" required {...bound("before")} /></Field>
        <Field label="Seconds after"><input type="number" min="0" step="any" required {...bound("after")} /></Field>
      </div>
      <Field label="Note"><input {...bound("note")} /></Field>
      <div class={`stack ${current ? "" : "quiet"}`} role="status" aria-label="Estimate" aria-busy={!current}>
        {order && <p>{order.read_back}</p>}
        {order?.warnings?.map((warning) => <p key={warning} class="verdict ask">{warning}</p>)}
        <Problem error={error} />
      </div>
    </FormDialog>
  );
}

/** Opens the dialog. With a picture, it asks for more of that. */
export function AskButton({ of }: { of?: Picture }): VNode | null {
  const { operates, farms, showDialog } = useSite();
  if (!operates) return null;
  return <button class={of ? "" : "primary"} disabled={!farms.length} onClick={() => showDialog(<AskDialog of={of} />)}>{of ? "Get more" : "Take a snapshot"}</button>;
}
