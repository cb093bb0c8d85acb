// A plot's lines, and their values at the alert or at the cursor.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import type { Series } from "../lib/types";
import { number } from "../lib/words";
import { isBand, stateName, type Drawn } from "./paint";
import { arrival, plotPath, type PlotSpec } from "./streams";
import { useCursor, type Timeline } from "./timeline";

const restMs = 120;
const microsecond = 1e-6;

/** The last of a series' points at or before a time, or nothing in a gap. */
function valueAt({ times = [], values = [] }: Series, at: number): number | undefined {
  return values[times.findLastIndex((t) => t <= at)] ?? undefined;
}

/** Fetches the samples at the cursor once it rests: a zoomed-out plot has only a few of each pixel's. */
function useExact(spec: PlotSpec, { picture }: Timeline, at: number | undefined): Series[] | undefined {
  const [rested, setRested] = useState<number>();
  useEffect(() => {
    const timer = setTimeout(() => setRested(at), restMs);
    return () => clearTimeout(timer);
  }, [at]);
  const resting = at !== undefined && at === rested;
  const streams = spec.lines.map((line) => line.stream);
  return useLoad<Series[]>(resting ? plotPath(picture, streams, [at, at + microsecond], 1) : undefined, { version: arrival(picture) }).data;
}

export function legendColumns({ lines }: PlotSpec): number {
  const longest = Math.max(...lines.map((line) => line.label.length));
  return lines.length > 8 && longest <= 3 ? 3 : lines.length > 1 && longest <= 6 ? 2 : 1;
}

interface Props { spec: PlotSpec; drawn: Drawn[]; over: Drawn[]; timeline: Timeline; inSight(): boolean; focus(stream?: string): void }

export function Legend({ spec, drawn, over, timeline, inSight, focus }: Props): VNode {
  const at = useCursor(timeline);
  const exact = useExact(spec, timeline, at !== undefined && inSight() ? at : undefined);
  const valueOf = (series: Series): number | undefined => {
    if (at === undefined) return series.at_alert === "NaN" ? undefined : Number(series.at_alert);
    return valueAt(exact?.find((s) => s.stream === series.stream) ?? series, at);
  };
  const drawnValueOf = (series: Series): number | undefined => {
    if (at !== undefined) return valueAt(series, at);
    return timeline.view[0] <= 0 && timeline.view[1] >= 0 ? valueOf(series) : undefined; // A median is known only in view.
  };
  const short = legendColumns(spec) > 1;
  const crowded = short && spec.lines.length > 8;
  const digits = crowded ? 3 : short ? 5 : 6;
  const show = (value?: number): string => {
    if (value === undefined) return "–";
    if (isBand(spec)) return stateName(spec.lines[0].kind!, value);
    return number(value, digits);
  };
  const columns = ["", "two", "three"][legendColumns(spec) - 1];
  const rough = at !== undefined && !exact;
  return (
    <ul class={`legend ${columns} ${rough ? "rough" : ""}`} onMouseLeave={() => focus()}>
      {drawn.map(({ line, series }) => (
        <li key={line.stream} class={line.weight} onMouseEnter={() => focus(line.stream)} title={line.label}>
          {!isBand(spec) && <i style={{ borderColor: line.colour }} />}
          {line.label && <span>{line.label}</span>}
          <b>{show(valueOf(series))}</b>
        </li>
      ))}
      {over.map(({ line, series }) => (
        <li key={`over ${line.stream}`} class={`over ${line.weight}`} title={`${line.label}, as drawn`}>
          <i style={{ borderColor: line.colour }} /><span>{line.label}</span><em>{show(drawnValueOf(series))}</em>
        </li>
      ))}
    </ul>
  );
}
