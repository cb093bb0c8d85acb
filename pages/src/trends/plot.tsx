// Draws a farm's turbines faintly, their median dashed, and one of them in full.
import type { VNode } from "preact";
import { useCallback, useMemo } from "preact/hooks";
import type { Kind } from "../lib/types";
import { Chart, type Range, type Sheet } from "../snapshot/chart";
import { rule } from "../snapshot/paint";
import { isCode } from "../snapshot/streams";
import { average, less, medianLine, type Statistic, type Table } from "./table";

/** What is drawn of a table. apart has each turbine's line less the median. */
export interface Lines { table: Table; shown: Map<number, Float64Array>; apart: Map<number, Float64Array>; median: Float64Array; hasBands: boolean; wraps: boolean }

/** Codes have only their highest and lowest, and no median. */
function codeLines(table: Table, statistic: Statistic): Lines {
  const shown = new Map([...table.turbines].map(([id, lines]) => [id, lines[statistic === "min" ? "min" : "max"].map((v, i) => (Number.isNaN(v) ? lines.mean[i] : v))]));
  return { table, shown, apart: new Map(), median: new Float64Array(), hasBands: false, wraps: false };
}

export function linesOf(table: Table, statistic: Statistic, kind?: Kind, relative = false): Lines {
  if (isCode(kind)) return codeLines(table, statistic);
  const wraps = kind?.class === "direction" && statistic !== "deviation", own = new Map([...table.turbines].map(([id, lines]) => [id, lines[statistic]]));
  const median = medianLine([...own.values()], wraps);
  const apart = new Map([...own].map(([id, line]) => [id, line.map((v, i) => less(v, median[i], wraps))]));
  return { table, apart, wraps, shown: relative ? apart : own, median: relative ? median.map((v) => v * 0) : median, hasBands: statistic === "mean" && !relative && !wraps };
}

export function rangeOf(lines: Float64Array[]): Range {
  let low = Infinity, high = -Infinity;
  for (const line of lines) {
    for (const v of line) {
      if (v < low) low = v;
      if (v > high) high = v;
    }
  }
  const margin = (high - low) * 0.06 || Math.abs(high) * 0.01 || 1;
  return low > high ? [0, 1] : [low - margin, high + margin];
}

/** Turns directions so that the scale ends where they are fewest, and a line near north stays whole. */
export function turning(lines: Float64Array[]): (degrees: number) => number {
  const centre = average(Float64Array.from(lines.flatMap((line) => [...line].filter((v) => !Number.isNaN(v)))), true) || 0;
  return (v) => centre + less(v, centre, true);
}

/** Writes a turned direction as the sensor gives it: from 0 to 360, unless it has some below zero. */
export const compassOf = (lines: Float64Array[]): ((degrees: number) => number) =>
  lines.some((line) => line.some((v) => v < 0)) ? (v) => less(v, 0, true) : (v) => v - 360 * Math.floor(v / 360);

function turned({ shown, median, wraps }: Lines): Pick<Lines, "shown" | "median"> & { yLabel?(v: number): number } {
  const all = [...shown.values()];
  if (!wraps || all.some((line) => line.some((v) => Math.abs(v) > 360))) return { shown, median }; // One that counts its turns has no end to its scale.
  const turn = turning(all);
  return { shown: new Map([...shown].map(([id, line]) => [id, line.map(turn)])), median: median.map(turn), yLabel: compassOf(all) };
}

interface Props {
  lines: Lines;
  span: Range;
  zone?: string;
  chosen?: number;
  /** A time to mark. */
  mark?: number;
  height: number;
  label: string;
  zoom(to?: Range): void;
  choose?(turbine: number): void;
  hover?(step?: number): void;
}

export function TrendPlot({ lines, span, zone = "UTC", chosen = 0, mark, height, label, zoom, choose, hover }: Props): VNode {
  const { table: { first, step, turbines }, wraps } = lines, { shown, median, yLabel } = useMemo(() => turned(lines), [lines]);
  const band = lines.hasBands ? turbines.get(chosen) : undefined;
  const paint = useCallback((sheet: Sheet): void => {
    const { ctx, x, y, colour } = sheet;
    const stroke = (line: Float64Array, ink: string, lineWidth: number, globalAlpha: number, dash: number[] = []): void => {
      const joins = (i: number) => Math.abs(line[i] - line[i - 1]) < (wraps ? 180 : Infinity);
      Object.assign(ctx, { strokeStyle: colour(ink), lineWidth, globalAlpha, lineJoin: "bevel" }).setLineDash(dash);
      ctx.beginPath();
      line.forEach((v, i) => {
        if (Number.isNaN(v)) return;
        if (!joins(i)) ctx.moveTo(x(first + i * step), y(v));
        ctx.lineTo(x(first + (i + 0.5) * step), y(v));
        if (!joins(i + 1)) ctx.lineTo(x(first + (i + 1) * step), y(v));
      });
      ctx.stroke();
    };
    Object.assign(ctx, { fillStyle: colour("var(--accent)"), globalAlpha: 0.14 }).beginPath();
    band?.min.forEach((low, i) => ctx.rect(x(first + i * step), y(low), x(step) - x(0), y(band.max[i]) - y(low)));
    ctx.fill();
    for (const line of shown.values()) stroke(line, "var(--quiet)", 1, Math.max(0.2, 1 / Math.sqrt(shown.size)));
    stroke(median, "var(--ink)", 1.5, 1, [5, 3]);
    if (shown.has(chosen)) stroke(shown.get(chosen)!, "var(--accent)", 2, 1);
    if (mark) rule(sheet, x(mark), sheet.top, x(mark), sheet.top + sheet.height, "var(--bad)");
  }, [lines, chosen, mark]);
  const stepAt = (seconds: number) => Math.floor((seconds - first) / step);
  const pick = ({ x, y }: Sheet, atX: number, atY: number): void => {
    const i = Math.floor((atX - x(first)) / (x(first + step) - x(first)));
    const near = [...shown].map(([id, line]) => [id, Math.abs(y(line[i]) - atY)]).filter(([, px]) => px < 12).sort((a, b) => a[1] - b[1])[0];
    if (near) choose?.(near[0]);
  };
  return (
    <Chart
      x={span} y={rangeOf([...shown.values(), ...(band ? [band.min, band.max] : [])])} yLabel={yLabel} ticks zone={zone} height={height} label={label}
      paint={paint} zoom={zoom} pick={pick} hover={hover && ((seconds) => hover(seconds && stepAt(seconds)))}
    />
  );
}
