// The form of a receiver, new or not.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call, type ApiError } from "../lib/api";
import { Conflict, Field, FormDialog } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Webhook } from "../lib/types";
import { duration, numbered } from "../lib/words";
import { Choose, FarmsField, farmsIn, ticked, Ticks } from "./grants";

const examples: Record<string, string> = {
  mail: "smtp://USER:PASSWORD@mail.example.com", slack: "https://hooks.slack.com/services/…", teams: "https://…", mqtt: "mqtt://USER:PASSWORD@broker.example.com",
  pagerduty: "https://events.pagerduty.com/v2/enqueue", alertmanager: "https://alertmanager.example.com", json: "https://…",
};

const eventWords: Record<string, string> = {
  alert_raised: "raised", alert_confirmed: "confirmed", alert_acked: "acknowledged", alert_withdrawn: "withdrawn", alert_cleared: "cleared",
  snapshot_saved: "snapshot saved", alert_reviewed: "verdict", link_lost: "link lost", link_restored: "link back",
};

export const titleOf = (hook: Webhook): string => hook.name ?? `${hook.format} to ${hook.to?.join(", ") ?? hook.url}`;

/** What it is told of, and when. */
export function choicesOf(h: Webhook): string {
  const only = [
    h.farms && numbered("farm", h.farms), h.rules && numbered("rule", h.rules), h.severity && `${h.severity} or higher`,
    h.if_unacked_seconds && `unacknowledged for ${duration(h.if_unacked_seconds)}`, h.repeat_seconds && `again every ${duration(h.repeat_seconds)}`, h.hours && `${h.hours} ${h.zone}`,
    h.topic && `states under ${h.topic}`, h.header_names && `with ${h.header_names.join(", ")}`, h.events?.map((event) => eventWords[event] ?? event).join(", "),
  ];
  return only.filter(Boolean).join("; ");
}

const isPager = (format?: string): boolean => format === "pagerduty" || format === "alertmanager";

/** A stored header has only its name. Its value stays unless another is typed. */
function Headers({ stored }: { stored: string[] }): VNode {
  const [rows, setRows] = useState(stored);
  return (
    <>
      {rows.map((name, i) => (
        <div key={i} class="filters">
          <Field label="Header"><input name={`header${i}`} defaultValue={name} placeholder="Authorization" autocomplete="off" /></Field>
          <Field label="Its value"><input name={`value${i}`} type="password" autocomplete="new-password" placeholder={name && "Unchanged"} /></Field>
        </div>
      ))}
      <p><button type="button" class="small" onClick={() => setRows([...rows, ""])}>Add a header</button> {rows.length > 0 && <span class="quiet">Empty a name to remove it. Values are never shown again.</span>}</p>
    </>
  );
}

/** An empty value removes a header. */
function headersIn(fields: Record<string, string>, stored: string[]): Record<string, string> {
  const headers = new Map(stored.map((name) => [name, ""]));
  for (let i = 0; `header${i}` in fields; i++) {
    const name = fields[`header${i}`].trim(), value = fields[`value${i}`];
    if (!name) continue;
    if (value) headers.set(name, value);
    else if (stored.includes(name)) headers.delete(name);
    else throw new Error(`the header ${name} needs a value`);
  }
  return Object.fromEntries(headers);
}

/** The events that a receiver which pages gets only with another. */
const follows: Record<string, string> = { alert_acked: "alert_raised", alert_withdrawn: "alert_raised", alert_cleared: "alert_raised", link_restored: "link_lost" };

function eventsIn({ events, wait, repeat, hours }: Record<string, string>, format: string): string[] {
  const all = ticked(events, "event"), own = all.filter((event) => all.includes(follows[event] ?? event));
  return own.length && (isPager(format) || Number(wait) || Number(repeat) || hours) ? own : all;
}

function settingsIn(fields: Record<string, string>, format: string) {
  const { name, url, from, to, topic, severity, wait, repeat, hours, zone } = fields;
  return {
    name, format, url: url || undefined, from, to: to?.split(/[,;]/).map((one) => one.trim()).filter(Boolean), topic, severity,
    farms: farmsIn(fields.farms), events: eventsIn(fields, format), secret: fields.renew ? "" : fields.secret || undefined,
    if_unacked_seconds: Math.round(60 * Number(wait)), repeat_seconds: Math.round(60 * Number(repeat ?? 0)), hours, zone: hours && zone,
  };
}

/** Leaves out what the form only repeats, so that an edit sets nothing by the way. */
function changesOf(settings: Record<string, unknown>, old: Webhook): Record<string, unknown> {
  const was: Record<string, unknown> = { severity: "warn", ...old };
  const text = (value: unknown): string => (Array.isArray(value) ? value.toSorted().join() : String(value || ""));
  return Object.fromEntries(Object.entries(settings).filter(([key, value]) => key === "secret" || text(value) !== text(was[key])));
}

export function ReceiverDialog({ old, saved }: { old?: Webhook; saved(hook: Webhook): void }): VNode {
  const [format, setFormat] = useState(old?.format ?? "mail");
  const stored = old?.header_names ?? [], minutes = (seconds?: number): string => (seconds ? String(seconds / 60) : "");
  const formats = Object.keys(examples).filter((one) => !old || one === old.format || !(isPager(one) || isPager(old.format)));
  const [version, setVersion] = useState(old?.version), [theirs, setTheirs] = useState<Webhook>();
  const { showDialog } = useSite(), isOvertaken = !!theirs && theirs.version !== version;
  const change = (id: string, changes: object): Promise<Webhook> => call<Webhook>("PATCH", `/webhooks/${id}`, { ...changes, version }).catch(async (error: ApiError) => {
    if (error.status === 409) setTheirs((await call<Webhook[]>("GET", "/webhooks")).find((hook) => hook.id === id));
    throw error;
  });
  const save = async (fields: Record<string, string>): Promise<void> => {
    const settings = settingsIn(fields, format), headers = headersIn(fields, stored);
    saved(await (old ? change(old.id!, { ...changesOf(settings, old), headers }) : call<Webhook>("POST", "/webhooks", { ...settings, headers })));
  };
  return (
    <FormDialog title={old ? `Change ${titleOf(old)}` : "Add a receiver"} verb={old ? "Save" : "Add"} act={save} disabled={isOvertaken}>
      <div class="filters">
        <Field label="Name"><input name="name" defaultValue={old?.name} placeholder="Night duty" autocomplete="off" maxLength={60} /></Field>
        <Field label="Format"><select value={format} onInput={(e) => setFormat(e.currentTarget.value)}>{formats.map((name) => <option key={name}>{name}</option>)}</select></Field>
      </div>
      <Field label="Address"><input name="url" autocomplete="off" placeholder={old ? `Unchanged: ${old.url}` : examples[format]} required={!old} /></Field>
      {format === "mail" && (
        <div class="filters"><Field label="Sender"><input name="from" defaultValue={old?.from} required /></Field><Field label="Recipients"><input name="to" defaultValue={old?.to?.join(", ")} required /></Field></div>
      )}
      {format === "mqtt" && <Field label="Topic"><input name="topic" defaultValue={old?.topic} placeholder="windsnap/hq" /></Field>}
      {format === "pagerduty" && <Field label="Integration key"><input name="secret" autocomplete="off" placeholder={old && "Unchanged"} required={!old} /></Field>}
      {format !== "mail" && format !== "mqtt" && <Headers stored={stored} />}
      {format === "json" && old?.format === "json" && <label><input type="checkbox" name="renew" /> Sign with a new secret</label>}
      <FarmsField farms={old?.farms} />
      <Ticks label="Events" name="events" all="The usual ones" among={Object.entries(eventWords)} chosen={old?.events} />
      <p class="quiet">Whoever is told of an alert is told if it is withdrawn. A receiver that pages is also told how alerts and lost links end.</p>
      <div class="filters">
        <Choose label="Lowest severity" name="severity" among={["warn", "alert", "critical"]} value={old?.severity} />
        <Field label="Only if unacknowledged (minutes)"><input name="wait" type="number" min={0} step="any" defaultValue={minutes(old?.if_unacked_seconds)} /></Field>
        {!isPager(format) && <Field label="Remind every (minutes)"><input name="repeat" type="number" min={1} step="any" defaultValue={minutes(old?.repeat_seconds)} /></Field>}
      </div>
      <div class="filters">
        <Field label="Only in the hours"><input name="hours" defaultValue={old?.hours} placeholder="All, or 18:00-06:00" /></Field>
        <Field label="Of the time zone"><input name="zone" defaultValue={old?.zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone} /></Field>
      </div>
      {old && <p class="quiet">Messages that wait are kept, and go to it as it is now.</p>}
      {isOvertaken && (
        <Conflict what="Somebody changed this receiver" mine="version of what you changed" keep={() => setVersion(theirs.version)} discard={() => showDialog()}>
          <p>{titleOf(theirs)}: {choicesOf(theirs) || "with no filter"}</p>
        </Conflict>
      )}
    </FormDialog>
  );
}
