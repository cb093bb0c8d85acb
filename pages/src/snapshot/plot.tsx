// One plot, with its streams fetched for the span in view.
import { useCallback, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import { Problem } from "../lib/parts";
import type { Series } from "../lib/types";
import { Chart, type Sheet } from "./chart";
import { Legend } from "./legend";
import { useOverlaid, type Overlays } from "./overlays";
import { isBand, paintMarks, paintPlot, valueRange } from "./paint";
import { SpectrumPlot } from "./spectrum";
import { arrival, offsetNote, plotPath, type PlotSpec } from "./streams";
import type { Timeline } from "./timeline";

/** Plots that are out of sight wait this long, so that those in sight come first. */
const offScreenMs = 600;
const uncheckedMs = 3000;

export function Plot({ spec, timeline, overlays, height, remove }: { spec: PlotSpec; timeline: Timeline; overlays: Overlays; height: number; remove?(): void }) {
  const { picture, view: wantedView, zoom, cursor, all } = timeline;
  const box = useRef<HTMLDivElement>(null);
  const streams = spec.lines.map((line) => line.stream);
  const [shown, show] = useState<{ path: string; view: Timeline["view"]; version: string }>();
  const inSight = (): boolean => {
    const { top, bottom } = box.current!.getBoundingClientRect();
    return bottom > 0 && top < innerHeight;
  };
  useLayoutEffect(() => {
    const buckets = Math.min(2000, Math.max(500, box.current!.clientWidth - 300));
    const path = plotPath(picture, streams, wantedView, buckets);
    const follow = () => show({ path, view: wantedView, version: arrival(picture) });
    if (inSight()) return follow();
    const timer = setTimeout(follow, offScreenMs);
    return () => clearTimeout(timer);
  }, [...wantedView, String(streams), picture.alert.revision, arrival(picture)]);
  // A picture doesn't tell when streams arrive that it has not checked.
  const every = (got: Series[]): number => (picture.unchecked && got.some((series) => series.gaps) ? uncheckedMs : 0);
  const { data, error, settled } = useLoad<Series[]>(shown?.path, { keep: true, every, version: shown?.version });

  const [focus, setFocus] = useState<string>();
  const drawn = useMemo(() => spec.lines.flatMap((line) => data?.filter((s) => s.stream === line.stream).map((series) => ({ line, series })) ?? []), [data, String(streams)]);
  const view = shown?.view ?? wantedView;
  const over = useOverlaid(spec, picture, view, drawn, overlays.earlier);
  const hasSpectrum = overlays.spectra.includes(streams[0]);
  const y = useMemo(() => (isBand(spec) ? undefined : valueRange(spec, [...drawn, ...over.drawn], view)), [drawn, over.drawn, view]);
  const paint = useCallback((sheet: Sheet) => {
    paintPlot(sheet, spec, [...over.drawn, ...drawn], all[1], focus);
    paintMarks(sheet, overlays.marks);
  }, [drawn, over.drawn, overlays.marks, focus]);
  const shifted = offsetNote(picture, spec);
  const tall = isBand(spec) ? 34 : height;
  const plot = (
    <div class={`plot ${isBand(spec) ? "band" : ""}`} ref={box} aria-busy={!data || !settled || view !== wantedView} style={{ "--height": `${tall}px` }}>
      <div class="about">
        <h3>{spec.title} <span class="quiet">{spec.unit}</span>{remove && <button class="remove" aria-label={`Remove ${spec.title}`} onClick={remove}>×</button>}</h3>
        {spec.note && <p class="quiet">{spec.note}</p>}
        {shifted && <p><b>{shifted}</b></p>}
        {over.note && <p class="quiet">{over.note}</p>}
        <Problem error={over.error} />
        <Legend spec={spec} drawn={drawn} over={over.drawn} timeline={timeline} inSight={() => !!box.current && inSight()} focus={setFocus} />
      </div>
      {error ? <Problem error={error} /> : data && <Chart x={view} y={y} ticks={false} height={tall} label={`Plot of ${spec.title}`} paint={paint} zoom={zoom} hover={cursor.move} />}
      {!isBand(spec) && <button class="small show-spectrum" aria-pressed={hasSpectrum} onClick={() => overlays.toggleSpectrum(streams[0])}>Spectrum</button>}
    </div>
  );
  return <>{plot}{hasSpectrum && <SpectrumPlot spec={spec} timeline={timeline} />}</>;
}
