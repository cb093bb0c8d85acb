// Gateways' records: what their messages can't show.
import type { VNode } from "preact";
import { call, useLoad } from "../lib/api";
import { Card, Field, FormDialog, Problem, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { GatewayRecord } from "../lib/types";

const settings = {
  quality: { label: "Its quality 0", words: { undeclared: "Undeclared", "opc-ua": "Is good, as in OPC UA", "opc-classic": "Is bad, as in OPC Classic" } },
  retained: { label: "Retained values with no time, as its bridge connects", words: { undeclared: "Undeclared", new: "Are new, and count", old: "Are old, and don't count" } },
  aliases: { label: "Its Sparkplug aliases", words: { undeclared: "Undeclared", fixed: "Are the same in every birth", changing: "May change" } },
  order: { label: "It sends each sensor's samples", words: { undeclared: "Undeclared", "oldest-first": "Oldest first, from one queue", "never-corrects": "In any order, but never corrects them", any: "In any order" } },
  twin: { label: "It sends everything to two edges", words: { undeclared: "Undeclared", yes: "Yes, with its source's times", no: "No" } },
} as Record<"quality" | "retained" | "aliases" | "order" | "twin", { label: string; words: Record<string, string> }>;

const keys = ["quality", "retained", "aliases", "order", "twin"] as const;
const pathOf = (g: GatewayRecord): string => `/gateways/${g.farm}/${encodeURIComponent(g.name!)}`;

/** Sends only what was changed, so that it undoes nobody else's other setting. */
function Declare({ gateway, done }: { gateway: GatewayRecord; done(): void }): VNode {
  const save = async (fields: Record<string, string>): Promise<void> => {
    const edits = keys.filter((key) => fields[key] !== gateway[key]).map((key) => [key, fields[key]]);
    if (edits.length) await call("PATCH", pathOf(gateway), Object.fromEntries(edits));
    done();
  };
  return (
    <FormDialog title={`Gateway ${gateway.name} of farm ${gateway.farm}`} verb="Save" act={save}>
      {keys.map((key) => (
        <Field key={key} label={settings[key].label}>
          <select name={key}>{Object.entries(settings[key].words).map(([value, words]) => <option key={value} value={value} selected={value === gateway[key]}>{words}</option>)}</select>
        </Field>
      ))}
      <p class="quiet">A change counts from when the farm hears of it.</p>
    </FormDialog>
  );
}

export function Gateways(): VNode {
  const { showDialog } = useSite();
  const { data, error, reload } = useLoad<GatewayRecord[]>("/gateways", { every: 5000 });
  const [shown, more] = useMore(data ?? [], 20);
  const remove = (g: GatewayRecord): void => showDialog(
    <FormDialog title={`Remove ${g.name}?`} verb="Remove" act={() => call("DELETE", pathOf(g)).then(reload)}><p>What is declared of it is forgotten.</p></FormDialog>,
  );
  const row = (g: GatewayRecord): VNode => {
    const credentials = [...(g.tokens ?? []).map((name) => `token ${name}`), ...(g.certificates ?? []).map((name) => `certificate ${name}`)];
    return (
      <tr key={pathOf(g)}>
        <td>{g.name}</td>
        <td class="wide">Farm {g.farm}; quality {g.quality}; retained values {g.retained}; aliases {g.aliases}; order {g.order}; twin {g.twin} <span class="quiet">{credentials.join(", ") || "No credentials"}</span></td>
        <td class="num"><button class="small" onClick={() => showDialog(<Declare gateway={g} done={reload} />)}>Declare…</button></td>
        <td class="num">{!credentials.length && <button class="small" onClick={() => remove(g)}>Remove…</button>}</td>
      </tr>
    );
  };
  return (
    <Card title="Gateways" id="gateways">
      <Problem error={error} />
      {data?.length === 0 && <p class="empty">None yet. A gateway's token or certificate makes one.</p>}
      <table class="managed"><tbody>{shown.map(row)}</tbody></table>
      {more}
    </Card>
  );
}
