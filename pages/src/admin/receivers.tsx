// Whom headquarters tells of alerts.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Field, FormDialog, Problem, useAction } from "../lib/parts";
import type { Webhook } from "../lib/types";
import { duration, numbered, when } from "../lib/words";
import { Choose, FarmsField, farmsIn } from "./grants";
import { Managed } from "./list";

const examples: Record<string, string> = {
  mail: "smtp://USER:PASSWORD@mail.example.com", slack: "https://hooks.slack.com/services/…", teams: "https://…",
  pagerduty: "https://events.pagerduty.com/v2/enqueue", alertmanager: "https://alertmanager.example.com", json: "https://…",
};

const warning = "Messages that wait for it are dropped. If it pages, one that you add within a day pages for what still needs somebody.";

function ReceiverDialog({ made }: { made(hook: Webhook): void }): VNode {
  const [format, setFormat] = useState("mail");
  const save = async ({ to, farms, wait, repeat, hours, zone, ...rest }: Record<string, string>): Promise<void> => {
    const paging = { if_unacked_seconds: 60 * Number(wait), repeat_seconds: 60 * Number(repeat), hours, zone: hours && zone };
    made(await call<Webhook>("POST", "/webhooks", { ...rest, ...paging, format, farms: farmsIn(farms), to: to?.split(/[,;]/).map((one) => one.trim()).filter(Boolean) }));
  };
  return (
    <FormDialog title="Add a receiver" verb="Add" act={save}>
      <Field label="Format"><select value={format} onInput={(e) => setFormat(e.currentTarget.value)}>{Object.keys(examples).map((name) => <option key={name}>{name}</option>)}</select></Field>
      <Field label="Address"><input name="url" autocomplete="off" placeholder={examples[format]} required /></Field>
      {format === "mail" && <div class="filters"><Field label="Sender"><input name="from" required /></Field><Field label="Recipients"><input name="to" required /></Field></div>}
      {format === "pagerduty" && <Field label="Integration key"><input name="secret" autocomplete="off" required /></Field>}
      <div class="filters"><FarmsField /><Choose label="Lowest severity" name="severity" among={["warn", "alert", "critical"]} /></div>
      <div class="filters">
        <Field label="Only if unacknowledged (minutes)"><input name="wait" type="number" min={0} /></Field>
        <Field label="Remind every (minutes)"><input name="repeat" type="number" min={1} /></Field>
      </div>
      <div class="filters">
        <Field label="Only in the hours"><input name="hours" placeholder="All, or 18:00-06:00" /></Field>
        <Field label="Of the time zone"><input name="zone" defaultValue={Intl.DateTimeFormat().resolvedOptions().timeZone} /></Field>
      </div>
    </FormDialog>
  );
}

/** A test's success is shown until a delivery fails after it. */
function TestButton({ hook: { id, failing = [] } }: { hook: Webhook }): VNode {
  const { busy, error, run } = useAction();
  const [failedBefore, setSent] = useState<string[]>(), failures = failing.map((f) => f.since);
  const wasSent = failedBefore && failures.every((since) => failedBefore.includes(since));
  return (
    <>
      <Problem error={error} />
      {wasSent && !busy && !error && <span role="status">Accepted </span>}
      <button class="small" disabled={busy} onClick={() => run(() => call("POST", `/webhooks/${id}/test`).then(() => setSent(failures)))}>Send a test</button>
    </>
  );
}

function cells(h: Webhook): VNode {
  const only = [
    h.farms && numbered("farm", h.farms), h.rules && numbered("rule", h.rules), h.severity && `${h.severity} or higher`,
    h.if_unacked_seconds && `unacknowledged for ${duration(h.if_unacked_seconds)}`, h.repeat_seconds && `again every ${duration(h.repeat_seconds)}`, h.hours && `${h.hours} ${h.zone}`,
  ];
  return (
    <>
      <td class="wide">
        {h.format} to {h.to?.join(", ") ?? h.url} <code class="quiet">{h.id}</code>
        <p class="quiet">{[...only, h.events?.join(", ")].filter(Boolean).join("; ")}</p>
        {h.failing?.map((f) => <p class="problem">Not delivering {f.to && `to ${f.to.join(", ")} `}since {when(f.since)} UTC: {f.reason}</p>)}
      </td>
      <td class="num"><TestButton hook={h} /></td>
    </>
  );
}

export function Receivers(): VNode {
  const [secret, setSecret] = useState<string>();
  const add = (done: () => void): VNode => <ReceiverDialog made={(hook) => { setSecret(hook.secret); done(); }} />;
  return (
    <>
      {secret && <p class="verdict ask" role="status">Its messages are signed with this secret, which is not shown again: <code>{secret}</code></p>}
      <Managed<Webhook> title="Receivers" path="/webhooks" adding="Add a receiver…" warning={warning} add={add} nameOf={(h) => h.id!} cells={cells} />
    </>
  );
}
