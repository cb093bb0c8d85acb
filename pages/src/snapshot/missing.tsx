// What a snapshot lacks, in a few lines however many gaps there are.
import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import { Tag, useMore } from "../lib/parts";
import type { Catalog, Missing, Picture, Series, Span } from "../lib/types";
import { between, capital, count, number, numbered, place, turbinesOf } from "../lib/words";
import { catalogPath, kindOf, parse, plotPath, spanIn, turbineIn } from "./streams";

/** More wordings of one reason, or more gaps in one stream, are summed up. */
const few = 3;
/** A stream with this many gaps may be arriving more slowly than the catalogue says. */
const ragged = 10;
/** What a slow sensor's gaps are called, on a protocol with sequence numbers and on one without. */
const sourceReasons = ["sequence_gap", "source_silent"];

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

/** From the start of the first gap to the end of the last. */
function extent(missing: Missing[]): Span {
  const after = missing.reduce((t, m) => (m.after < t ? m.after : t), missing[0].after);
  const through = missing.reduce((t, m) => (m.through > t ? m.through : t), after);
  return { after, through };
}

/** The gaps of each stream, or of each run of sensors that share theirs. */
const byStream = (missing: Missing[]): Missing[][] => [...Map.groupBy(missing, (m) => `${m.stream} ${m.count}`).values()];

function streamWords(p: Picture, m: Missing): string {
  const { kind, sensor = 0, step } = parse(m.stream);
  const some = sensor > 0 && (step || m.count < kindOf(p, kind).count);
  return m.name + (some ? `, ${numbered("sensor", Array.from({ length: m.count }, (_, i) => sensor + i))}` : "");
}

function Spans({ picture: p, missing }: { picture: Picture; missing: Missing[] }): VNode {
  const rows = new Map<string, { what: string; farm: number; turbines: number[]; span: string }>();
  for (const gaps of byStream(missing)) {
    const { farm, turbine } = parse(gaps[0].stream);
    const what = streamWords(p, gaps[0]);
    const spans = gaps.length > few ? [`${count(gaps.length, "gap")} within ${spanIn(p, extent(gaps))}`] : gaps.map((gap) => spanIn(p, gap));
    for (const span of spans) {
      const key = [what, farm, span].join();
      if (!rows.has(key)) rows.set(key, { what, farm, span, turbines: [] });
      if (turbine) rows.get(key)!.turbines.push(turbine);
    }
  }
  const [shown, more] = useMore([...rows.values()], 8);
  return (
    <>
      <table class="inner">
        <tbody>{shown.map((r) => <tr><td>{r.what}</td><td>Farm {r.farm}{r.turbines.length > 0 && `, ${turbinesOf(r.farm, r.turbines)}`}</td><td class="end">{r.span}</td></tr>)}</tbody>
      </table>
      {more}
    </>
  );
}

/** Names the sensors and turbines of some gaps. */
function whose(p: Picture, missing: Missing[]): string {
  const names = new Set(missing.map((m) => m.name)), [[first], ...others] = byStream(missing);
  const places = new Set(missing.map((m) => place(parse(m.stream))));
  const what = !others.length ? streamWords(p, first) : names.size > 2 ? `${first.name} and ${names.size - 1} more` : [...names].join(" and ");
  return capital(`${what}, ${places.size > 1 ? count(places.size, "place") : [...places][0].replace(/^F/, "f")}`);
}

function Reason({ picture, missing }: { picture: Picture; missing: Missing[] }): VNode {
  const [open, setOpen] = useState(false);
  const [first] = missing;
  const varied = missing.some((m) => m.detail !== first.detail);
  return (
    <details class="reason" onToggle={(e) => setOpen(e.currentTarget.open)}>
      <summary>
        <b>{whose(picture, missing)}:</b> {varied ? `${count(missing.length, "gap")}. The first: ${first.detail}` : first.detail}{" "}
        {count(countStreams(missing), "stream")}, within {spanIn(picture, extent(missing))}.{" "}
        <Tag tone={first.open ? "busy" : "warn"}>{first.open ? "May still arrive" : "Lost"}</Tag>
      </summary>
      {open && <Spans picture={picture} missing={missing} />}
    </details>
  );
}

/** Counts the samples among one stream's many gaps, and sets their rate beside the declared one. */
function Rate({ picture: p, gaps, catalog }: { picture: Picture; gaps: Missing[]; catalog: Catalog }): VNode | null {
  const { farm, turbine = 0, kind } = parse(gaps[0].stream);
  const { after, through } = extent(gaps);
  const from = between(p.alert.time, after), to = between(p.alert.time, through);
  const samples = useLoad<Series[]>(plotPath(p, [gaps[0].stream], [from, to], 1)).data?.[0].count;
  const declared = turbineIn(catalog, { farm, turbine })?.hz ?? kindOf(p, kind).hz;
  if (!samples) return null;
  const hz = samples / (to - from);
  if (hz > 0.95 * declared) return null;
  return (
    <p class="reason">
      <b>{capital(streamWords(p, gaps[0]))} arrives at {number(hz, 2)} Hz, declared {declared}.</b>{" "}
      {place({ farm, turbine })}. If that is its real rate, correct the catalogue.
    </p>
  );
}

/** One stream speaks for each kind, since a rate is declared for the kind. */
function Rates({ picture, missing }: { picture: Picture; missing: Missing[] }): VNode {
  const suspects = useMemo(() => {
    const streams = byStream(missing.filter((m) => sourceReasons.includes(m.reason))).filter((gaps) => gaps.length >= ragged);
    return [...Map.groupBy(streams, (gaps) => gaps[0].name).values()].map(([first]) => first);
  }, [missing]);
  const catalog = useLoad<Catalog>(suspects.length ? catalogPath(picture) : undefined).data;
  const [shown, more] = useMore(suspects, few, 10);
  return <>{catalog && shown.map((gaps) => <Rate key={gaps[0].stream} picture={picture} gaps={gaps} catalog={catalog} />)}{more}</>;
}

/** A line for each wording of a reason, or one for all of them where they differ from gap to gap. */
function groupByReason(missing: Missing[]): [string, Missing[]][] {
  return [...Map.groupBy(missing, (m) => `${m.reason} ${m.open}`)].flatMap(([key, alike]): [string, Missing[]][] => {
    const wordings = [...Map.groupBy(alike, (m) => `${key} ${m.detail}`)];
    return wordings.length > few ? [[key, alike]] : wordings;
  });
}

export function MissingList({ picture, missing }: { picture: Picture; missing: Missing[] }): VNode {
  const reasons = useMemo(() => groupByReason(missing).map(([key, some]) => <Reason key={key} picture={picture} missing={some} />), [picture]);
  return <><Rates picture={picture} missing={missing} />{reasons}</>;
}
