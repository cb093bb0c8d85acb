// One plot: its legend, and its streams fetched for the span in view.
import { useCallback, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Problem } from "../lib/parts";
import type { Picture, Series } from "../lib/types";
import { number } from "../lib/words";
import { Chart, type Sheet } from "./chart";
import { isBand, paintPlot, stateName, valueAt, valueRange, type Drawn } from "./paint";
import type { PlotSpec } from "./streams";
import { useCursor, type Timeline } from "./timeline";

/** Plots that are out of sight wait this long, so that those in sight come first. */
const offScreenMs = 600;

/** Changes whenever more of a picture has arrived. */
export const arrival = (p: Picture) => [p.progress?.share, p.missing?.length, p.missing?.at(-1)?.after].join();

function Legend({ spec, drawn, timeline, focus }: { spec: PlotSpec; drawn: Drawn[]; timeline: Timeline; focus(stream?: string): void }) {
  const at = useCursor(timeline) ?? 0;
  const short = spec.lines.length > 1 && spec.lines.every((line) => line.label.length <= 6);
  const digits = !short ? 6 : spec.lines.length > 8 ? 3 : 5;
  const show = (value?: number) => (value === undefined ? "–" : isBand(spec) ? stateName(value) : number(value, Math.max(digits, String(Math.trunc(Math.abs(value))).length)));
  return (
    <ul class={`legend ${short ? (spec.lines.length > 8 && spec.lines.every((line) => line.label.length <= 3) ? "three" : "two") : ""}`} onMouseLeave={() => focus()}>
      {drawn.map((d) => (
        <li key={d.line.stream} class={d.line.weight} onMouseEnter={() => focus(d.line.stream)} title={d.line.label}>
          {!isBand(spec) && <i style={{ borderColor: d.line.colour }} />}
          {d.line.label && <span>{d.line.label}</span>}
          <b>{show(valueAt(d, at))}</b>
        </li>
      ))}
    </ul>
  );
}

export function Plot({ spec, timeline, height, remove }: { spec: PlotSpec; timeline: Timeline; height: number; remove?(): void }) {
  const { picture, view: wantedView, zoom, cursor, all } = timeline;
  const box = useRef<HTMLDivElement>(null);
  const streams = spec.lines.map((line) => line.stream);
  const [shown, show] = useState<{ path: string; view: Timeline["view"]; version: string }>();
  useLayoutEffect(() => {
    const { top, bottom, width } = box.current!.getBoundingClientRect();
    const [from, to] = wantedView, buckets = Math.min(2000, Math.max(100, Math.round(width - 300)));
    const path = `/alerts/${picture.alert.id}/plot${query({ stream: streams, from, to, buckets, revision: picture.alert.revision })}`;
    const follow = () => show({ path, view: wantedView, version: arrival(picture) });
    if (bottom > 0 && top < innerHeight) return follow();
    const timer = setTimeout(follow, offScreenMs);
    return () => clearTimeout(timer);
  }, [...wantedView, String(streams), picture.alert.revision, arrival(picture)]);
  const { data, error, settled } = useLoad<Series[]>(shown?.path, { keep: true, version: shown?.version });

  const [focus, setFocus] = useState<string>();
  const drawn = useMemo(() => spec.lines.flatMap((line) => data?.filter((s) => s.stream === line.stream).map((series) => ({ line, series })) ?? []), [data, String(streams)]);
  const view = shown?.view ?? wantedView;
  const y = useMemo(() => (isBand(spec) ? undefined : valueRange(spec, drawn, view)), [drawn, view]);
  const paint = useCallback((sheet: Sheet) => paintPlot(sheet, spec, drawn, all[1], focus), [drawn, focus]);
  const tall = isBand(spec) ? 34 : height;
  return (
    <div class={`plot ${isBand(spec) ? "band" : ""}`} ref={box} aria-busy={!data || !settled || view !== wantedView} style={{ height: `${tall}px` }}>
      <div class="about">
        <h3>{spec.title} <span class="quiet">{spec.unit}</span>{remove && <button class="remove" aria-label={`Remove ${spec.title}`} onClick={remove}>×</button>}</h3>
        {spec.note && <p class="quiet">{spec.note}</p>}
        <Legend spec={spec} drawn={drawn} timeline={timeline} focus={setFocus} />
      </div>
      {error ? <Problem error={error} /> : data && <Chart x={view} y={y} ticks={false} height={tall} label={`Plot of ${spec.title}`} paint={paint} zoom={zoom} hover={cursor.move} />}
    </div>
  );
}
