// The frequencies in one plot's streams, over the span in view.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import { Problem } from "../lib/parts";
import type { Picture, Series, Spectrum } from "../lib/types";
import { number, offset } from "../lib/words";
import { Chart, type Range, type Sheet } from "./chart";
import { label, rule } from "./paint";
import { peakOf } from "./peak";
import { arrival, kindsOn, parse, plotPath, streamName, streamsPath, type PlotSpec } from "./streams";
import type { Timeline } from "./timeline";

const mostLines = 16;
/** A peak with fewer cycles than this in its span may be the edge of a slower one. */
const fewestCycles = 3;

/** The lowest and highest rate at which a stream's rotor turned, in hertz, if the snapshot has its speed. */
function useRotor(picture: Picture, stream: string, view: Range): Range | undefined {
  const { farm, turbine = 0 } = parse(stream);
  const kind = kindsOn(picture, farm, turbine).find((k) => k.unit === "rpm" && [k.name, ...(k.aliases ?? [])].some((name) => /^rotor (speed|rpm)$/i.test(name)));
  const speed = useLoad<Series[]>(kind && plotPath(picture, [streamName({ farm, turbine, kind: kind.id }, 1)], view, 1), { version: arrival(picture) }).data?.[0];
  return speed && Number(speed.max) > 0 ? [Number(speed.min) / 60, Number(speed.max) / 60] : undefined;
}

/** The highest frequency whose amplitude shows beside the strongest. */
function lastPeakOf(s: Spectrum): number {
  const [, strongest] = peakOf(s, [0, Infinity]);
  return s.step_hz * s.amplitudes!.findLastIndex((a) => a >= strongest / 20);
}

export function SpectrumPlot({ spec, timeline: { picture, view } }: { spec: PlotSpec; timeline: Timeline }): VNode {
  const lines = spec.lines.slice(0, mostLines);
  const { data, error } = useLoad<Spectrum[]>(streamsPath("spectra", picture, lines.map((line) => line.stream), view), { version: arrival(picture) });
  const rotor = useRotor(picture, lines[0].stream, view);
  const [zoomed, zoom] = useState<Range>();
  const found = data?.filter((s) => s.amplitudes) ?? [];
  const all: Range = [0, Math.max(0, ...found.map((s) => s.step_hz * (s.amplitudes!.length - 1)))];
  const range = zoomed ?? [0, Math.min(all[1], 2 * Math.max(3 * (rotor?.[1] ?? 0), ...found.map(lastPeakOf))) || all[1]];
  const [hz, highest] = found.map((s) => peakOf(s, range)).reduce((a, b) => (b[1] > a[1] ? b : a), [0, 0]);
  const strongest = found.find((s) => peakOf(s, range)[1] === highest);
  const whose = lines.length > 1 && lines.find((line) => line.stream === strongest?.stream)?.label;
  const slowest = strongest ? fewestCycles / (strongest.to - strongest.from) : 0;
  const shortest = found.toSorted((a, b) => a.to - a.from - (b.to - b.from))[0];
  const problems = [...new Set(data?.flatMap((s) => s.problem ?? []))];
  const peakWords = (s: Spectrum): string => {
    const [at, amplitude] = peakOf(s, range), least = fewestCycles / (s.to - s.from);
    return `${lines.find((line) => line.stream === s.stream)?.label}: ${amplitude ? `${at < least ? `under ${number(least, 2)}` : number(at, 3)} Hz` : "none"}`;
  };
  const paint = (sheet: Sheet): void => {
    const { ctx, x, y, top, height } = sheet;
    for (const n of rotor ? [1, 3] : []) {
      const [from, to] = rotor!.map((rate) => x(n * rate));
      ctx.fillStyle = sheet.colour("var(--warn-soft)");
      ctx.fillRect(from, top, to - from, height);
      rule(sheet, (from + to) / 2, top, (from + to) / 2, top + height, "var(--warn)", [3, 3]);
      label(sheet, `${n}P`, to + 4, top + 6 * n, "var(--warn)");
    }
    for (const { stream, amplitudes, step_hz } of found.toReversed()) {
      Object.assign(ctx, { strokeStyle: sheet.colour(lines.find((line) => line.stream === stream)!.colour), lineWidth: 1, lineJoin: "bevel" });
      ctx.beginPath();
      amplitudes!.forEach((a, i) => ctx.lineTo(x(i * step_hz), y(a)));
      ctx.stroke();
    }
  };
  return (
    <div class="plot spectrum" aria-busy={!data && !error} style={{ "--height": "170px" }}>
      <div class="about">
        <h3>Its spectrum <span class="quiet">{spec.unit}</span></h3>
        {highest > 0 && hz >= slowest && <p>Strongest in view: <b>{number(hz, 3)} Hz</b>, {number(highest, 3)} {spec.unit}{whose && ` (${whose})`}</p>}
        {highest > 0 && hz < slowest && <p>Strongest in view: under {number(slowest, 2)} Hz{whose && ` (${whose})`}. The span is too short to tell more.</p>}
        {found.length > 1 && <p class="quiet peaks">Each line's: {found.map(peakWords).join(", ")}.</p>}
        <p class="quiet">{rotor ? `1P is ${[...new Set(rotor.map((rate) => number(rate, 3)))].join(" to ")} Hz.` : "1P and 3P need the rotor speed."}</p>
        {shortest && <p class="quiet">{found.length > 1 ? "The shortest is of" : "Of"} {offset(shortest.from)} to {offset(shortest.to)}.</p>}
        {spec.lines.length > mostLines && <p class="quiet">The first {mostLines} lines.</p>}
        {problems.map((problem) => <p key={problem}>{found.length ? "A line has none" : "It has none"}: {problem}.</p>)}
      </div>
      <Problem error={error} />
      {shortest && <Chart x={range} y={[0, highest * 1.15 || 1]} ticks xUnit="Hz" height={170} label={`Spectrum of ${spec.title}`} paint={paint} zoom={(to) => zoom(to ?? all)} />}
    </div>
  );
}
