// Whom headquarters tells of alerts.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Problem, useAction } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Webhook } from "../lib/types";
import { sentence, when } from "../lib/words";
import { Managed } from "./list";
import { choicesOf, ReceiverDialog, titleOf } from "./receiver";
import { Secret } from "./secret";

const warning = "Messages that wait for it are dropped. To keep them, change it instead.";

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

function About({ hook: h }: { hook: Webhook }): VNode {
  return (
    <td class="wide">
      {h.name && <><b>{h.name}</b>: </>}{h.format} to {h.to?.join(", ") ?? h.url} <code class="quiet">{h.id}</code>
      <p class="quiet">{choicesOf(h)}</p>
      {h.failing?.map((f) => <p class="problem">Not delivering {f.to && `to ${f.to.join(", ")} `}since {when(f.since)} UTC. {sentence(f.reason)} Its messages wait.</p>)}
    </td>
  );
}

export function Receivers(): VNode {
  const { showDialog } = useSite();
  const [fresh, setFresh] = useState<Webhook>();
  const form = (done: () => void, old?: Webhook): VNode => <ReceiverDialog old={old} saved={(hook) => { if (hook.secret) setFresh(hook); done(); }} />;
  const cells = (hook: Webhook, changed: () => void): VNode => (
    <>
      <About hook={hook} />
      <td class="num"><TestButton key={hook.version} hook={hook} /></td>
      <td class="num"><button class="small" onClick={() => showDialog(form(changed, hook))}>Change…</button></td>
    </>
  );
  return (
    <>
      {fresh && <Secret words={`Messages for ${titleOf(fresh)} are signed with this secret, which is not shown again`} secret={fresh.secret!} />}
      <Managed<Webhook> title="Receivers" path="/webhooks" adding="Add a receiver…" warning={warning} add={form} nameOf={(h) => h.id!} titleOf={titleOf} cells={cells} removed={(id) => id === fresh?.id && setFresh(undefined)} />
    </>
  );
}
