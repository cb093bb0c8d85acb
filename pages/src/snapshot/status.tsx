// How much of a snapshot is there, and what is missing and why.
import { useMemo, useState } from "preact/hooks";
import { Meter, Tag, useMore, type Tone } from "../lib/parts";
import { useSite, type Site } from "../lib/site";
import type { Missing, Picture } from "../lib/types";
import { between, count, duration, numbered, when } from "../lib/words";
import { kindOf, parse, spanIn } from "./streams";

function inWords(p: Picture, { fleet, atHQ }: Site): [Tone, string, string] {
  const { alert: a, missing = [] } = p;
  const saved = a.saved ? `Saved at headquarters at ${when(a.saved)} UTC.` : "Saved at headquarters.";
  const elsewhere = p.at_hq ? " The farm no longer holds the samples: open this page at headquarters' address." : "";
  if (a.state === "complete") return ["good", "Complete", `${saved} Nothing is missing.${elsewhere}`];
  if (a.state === "partial") {
    const outlook = p.at_hq ? elsewhere : missing.some((m) => m.open) ? " More may still arrive." : " Nothing more will arrive.";
    return ["warn", "Partial", saved + outlook];
  }
  const farm = fleet?.farms.find((f) => f.id === a.farm);
  if (farm && !farm.link_up) {
    const since = farm.last_contact ? ` since ${when(farm.last_contact)} UTC` : "";
    return ["warn", "Waiting for the link", `Not saved yet: the link has been down${since}.${atHQ ? "" : " This is the farm's own copy."}`];
  }
  const recording = fleet ? between(fleet.now, p.window.through) : 0;
  if (recording > 0) return ["busy", "Collecting", `Not saved yet. The farm records for another ${Math.ceil(recording)} s.`];
  const sending = farm?.link_bits_per_s ? (8 * farm.backlog_bytes) / farm.link_bits_per_s : 0;
  return ["busy", "Collecting", `Not saved yet.${sending > 2 ? ` The farm needs about ${duration(sending)} to send all that it has waiting.` : ""}`];
}

/** A stream may lack several spans, and an entry stands for several streams. */
function countStreams(missing: Missing[]): number {
  const groups = new Map<string, Set<number>>();
  for (const m of missing) {
    const [group, first = 0] = m.stream.split(".sensor"), sensors = groups.get(group) ?? new Set();
    for (let i = 0; i < m.count; i++) sensors.add(Number(first) + i);
    groups.set(group, sensors);
  }
  return [...groups.values()].reduce((sum, sensors) => sum + sensors.size, 0);
}

function Spans({ picture: p, missing }: { picture: Picture; missing: Missing[] }) {
  const rows = new Map<string, { what: string; farm: number; turbines: number[]; span: string }>();
  for (const m of missing) {
    const { farm, turbine, kind, sensor = 0, step } = parse(m.stream);
    const some = sensor > 0 && (step || m.count < kindOf(p, kind).count);
    const what = m.name + (some ? `, ${numbered("sensor", Array.from({ length: m.count }, (_, i) => sensor + i))}` : "");
    const span = spanIn(p, m), key = [what, farm, span].join();
    if (!rows.has(key)) rows.set(key, { what, farm, span, turbines: [] });
    if (turbine) rows.get(key)!.turbines.push(turbine);
  }
  const [shown, more] = useMore([...rows.values()], 8);
  return (
    <>
      <table class="inner">
        <tbody>{shown.map((r) => <tr><td>{r.what}</td><td>Farm {r.farm}{r.turbines.length > 0 && `, ${numbered("turbine", r.turbines)}`}</td><td class="num">{r.span}</td></tr>)}</tbody>
      </table>
      {more}
    </>
  );
}

function Reason({ picture, missing }: { picture: Picture; missing: Missing[] }) {
  const [open, setOpen] = useState(false);
  const after = missing.reduce((t, m) => (m.after < t ? m.after : t), missing[0].after);
  const through = missing.reduce((t, m) => (m.through > t ? m.through : t), after);
  return (
    <details class="reason" onToggle={(e) => setOpen(e.currentTarget.open)}>
      <summary>
        <b>{missing[0].detail}</b> {count(countStreams(missing), "stream")}, within {spanIn(picture, { after, through })}.{" "}
        <Tag tone={missing[0].open ? "busy" : "warn"}>{missing[0].open ? "May still arrive" : "Lost"}</Tag>
      </summary>
      {open && <Spans picture={picture} missing={missing} />}
    </details>
  );
}

export function Status({ picture: p }: { picture: Picture }) {
  const [tone, word, words] = inWords(p, useSite());
  const reasons = useMemo(() => [...Map.groupBy(p.missing ?? [], (m) => `${m.detail} ${m.open}`)].map(([key, missing]) => <Reason key={key} picture={p} missing={missing} />), [p]);
  const newest = p.revisions.at(-1);
  return (
    <section class={`card status ${tone}`} aria-label="Status">
      <div class="line">
        <strong>{word}</strong>
        <span class="words">
          {words}
          {newest && newest.revision !== p.alert.revision && <> <b>This is revision {p.alert.revision} of {newest.revision}.</b> <a href={`/alerts/${p.alert.id}`}>See the latest</a></>}
        </span>
        {p.progress && p.alert.state !== "complete" && <Meter share={p.progress.share} tone={tone} />}
        {p.progress && <span class="nowrap">{count(p.progress.whole)} of {count(p.progress.streams, "stream")} whole</span>}
      </div>
      {reasons}
      {p.unchecked && !p.at_hq && <p class="reason quiet">Another {count(p.unchecked, "stream")} are not counted here. Headquarters checks them.</p>}
      {!!p.clocks?.length && (
        <p class="reason"><b>A clock was wrong</b> on {numbered("turbine", p.clocks.map((c) => c.turbine))}, and its times were corrected. <a href="#provenance">See by how much</a></p>
      )}
    </section>
  );
}
