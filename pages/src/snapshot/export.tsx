// Links that take a snapshot elsewhere.
import { useState } from "preact/hooks";
import { prefix, query } from "../lib/api";
import { Card } from "../lib/parts";
import type { Picture } from "../lib/types";
import { count } from "../lib/words";
import { home } from "./streams";

const formats = {
  Excel: { format: "excel" },
  "Excel, decimal comma": { format: "excel", decimal: "comma" },
  CSV: { format: "csv" },
  Parquet: { format: "parquet" },
  COMTRADE: { format: "comtrade" },
};

export function CopyLink() {
  const [copied, setCopied] = useState(false);
  const copy = async () => {
    await navigator.clipboard.writeText(location.href.split("#")[0]);
    setCopied(true);
    setTimeout(() => setCopied(false), 3000);
  };
  return <button onClick={copy}>{copied ? "Link copied" : "Copy link"}</button>;
}

export function Export({ picture: p, shared }: { picture: Picture; shared: boolean }) {
  const { id, snapshot, revision, state } = p.alert, at = home(p);
  const turbines = p.models.reduce((sum, m) => sum + m.turbines.length, 0);
  const scopes = [
    ...(turbines > 1 ? [{ label: `Turbine ${at.turbine} only`, path: `/alerts/${id}`, narrowed: { ...at, revision } }] : []),
    { label: `This alert's ${count(p.progress!.streams + (p.unchecked ?? 0), "stream")}`, path: `/alerts/${id}`, narrowed: { revision } },
    ...(shared ? [{ label: "All alerts of the snapshot", path: `/snapshots/${snapshot}`, narrowed: {} }] : []),
  ];
  const [chosen, choose] = useState(0);
  const { path, narrowed } = scopes[chosen];
  const scope = scopes.length > 1 && (
    <select aria-label="What to export" value={chosen} onInput={(e) => choose(Number(e.currentTarget.value))}>{scopes.map((s, i) => <option value={i}>{s.label}</option>)}</select>
  );
  return (
    <Card title="Export" id="export" aside={scope}>
      <div class="stack body">
        <div class="buttons">{Object.entries(formats).map(([name, format]) => <a class="button" href={`${prefix}${path}/export${query({ ...format, ...narrowed })}`} download>{name}</a>)}</div>
        <p class="quiet">Raw samples, in a zip with a manifest of the rule, every gap and checksums.{state !== "complete" && <b> This snapshot is not complete, and the manifest says so.</b>}</p>
      </div>
    </Card>
  );
}
