// Links that take a snapshot elsewhere.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { prefix, query } from "../lib/api";
import { Card, FormDialog } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Picture } from "../lib/types";
import type { Place } from "../lib/turbines";
import { count, place } from "../lib/words";
import { placesOf } from "./streams";

const formats = {
  Excel: { format: "excel" },
  "Excel, decimal comma": { format: "excel", decimal: "comma" },
  CSV: { format: "csv" },
  Parquet: { format: "parquet" },
  COMTRADE: { format: "comtrade" },
};

export function CopyLink(): VNode {
  const { showDialog } = useSite();
  const [copied, setCopied] = useState(false);
  const copy = async (): Promise<void> => {
    const link = location.href.split("#")[0];
    try {
      await navigator.clipboard.writeText(link);
      setCopied(true);
      setTimeout(() => setCopied(false), 3000);
    } catch {
      showDialog(
        <FormDialog title="Copy this link" verb="Done" act={async () => {}}>
          <p class="quiet">The browser would not let the page copy it.</p>
          <input readOnly autofocus aria-label="Link" value={link} onFocus={(e) => e.currentTarget.select()} />
        </FormDialog>,
      );
    }
  };
  return <button onClick={copy}>{copied ? "Link copied" : "Copy link"}</button>;
}

export function GridReport({ picture: p }: { picture: Picture }): VNode | null {
  if (!p.grid_voltage) return null;
  return <a class="button" href={`${prefix}/grid-report${query({ at: p.alert.time })}`} title="One page with each turbine's dip and trip at this moment, on all farms" download>Grid report</a>;
}

interface Scope { label: string; path: string; narrowed: Record<string, number | undefined> }

/** What can be exported. The first is the default: the alert's own turbine if it has one, or else all that it saved. */
function scopesOf(p: Picture, shared: boolean): Scope[] {
  const { id, farm, turbine, snapshot, revision } = p.alert;
  const path = `/alerts/${id}`;
  const places = placesOf(p);
  const isOwn = (at: Place): boolean => at.farm === farm && at.turbine === turbine;
  const only = (at: Place): Scope => ({ label: `${place(at)} only`, path, narrowed: { ...at, revision } });
  const singles = places.length > 1 ? places : [];
  return [
    ...singles.filter(isOwn).map(only),
    { label: `This ${p.alert.by_hand ? "snapshot" : "alert"}'s ${count(p.progress!.streams + (p.unchecked ?? 0), "stream")}`, path, narrowed: { revision } },
    ...(shared ? [{ label: "All alerts of the snapshot", path: `/snapshots/${snapshot}`, narrowed: {} }] : []),
    ...singles.filter((at) => !isOwn(at)).map(only),
  ];
}

export function Export({ picture: p, shared }: { picture: Picture; shared: boolean }): VNode {
  const { state } = p.alert;
  const scopes = scopesOf(p, shared);
  const [chosen, choose] = useState<string>();
  const { label, path, narrowed } = scopes.find((s) => s.label === chosen) ?? scopes[0];
  const scope = scopes.length > 1 && (
    <select aria-label="What to export" value={label} onInput={(e) => choose(e.currentTarget.value)}>{scopes.map((s) => <option value={s.label}>{s.label}</option>)}</select>
  );
  return (
    <Card title="Export" id="export" aside={scope}>
      <div class="stack body">
        <div class="buttons">{Object.entries(formats).map(([name, format]) => <a class="button" href={`${prefix}${path}/export${query({ ...format, ...narrowed })}`} download>{name}</a>)}</div>
        <p class="quiet">Raw samples, in a zip with a manifest of the rule, every gap and checksums.{state !== "complete" && <b> This snapshot is not complete, and the manifest says so.</b>}</p>
        <p class="quiet">
          Or as <a href={`${prefix}${path}/samples${query({ format: "csv", ...narrowed })}`} download>one table</a>, with a row for each sample. Power Query, Grafana and notebooks can read it from that link, with a token.
        </p>
      </div>
    </Card>
  );
}
