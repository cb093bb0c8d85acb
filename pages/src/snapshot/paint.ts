// Draws streams, gaps and limits on a chart.
import type { Kind, Series } from "../lib/types";
import { capital, duration, number } from "../lib/words";
import type { Range, Sheet } from "./chart";
import type { Line, PlotSpec } from "./streams";

export interface Drawn { line: Line; series: Series }

const standardStates = ["stopped", "producing", "curtailed", "in service mode", "faulted"].map((name, value) => ({ name, value }));
const stateFills: Record<string, string> = { producing: "--good-soft", curtailed: "--busy-soft", "in service mode": "--warn-soft", faulted: "--bad-soft" };

export const isBand = (spec: PlotSpec) => spec.lines.length === 1 && spec.lines[0].kind?.class === "state";

/** The word for a value of a turbine's state: the site's own, if its catalogue has any. */
const stateWord = (kind: Kind, value: number): string => (kind.states ?? standardStates).find((s) => s.value === value)?.name ?? `state ${value}`;

export const stateName = (kind: Kind, value: number): string => capital(stateWord(kind, value));

/** A sensor whose value holds until its next sample. */
const holds = ({ kind }: Line) => !!kind && (!!kind.on_change || kind.class === "state" || kind.class === "switch");

/** Fits the samples in view, and the limits unless they would flatten the lines of a close zoom. */
export function valueRange(spec: PlotSpec, drawn: Drawn[], [from, to]: Range): Range {
  let low = Infinity, high = -Infinity;
  const take = (v: number) => ([low, high] = [Math.min(low, v), Math.max(high, v)]);
  for (const { series: { times = [], values = [] } } of drawn) {
    values.forEach((v, i) => v !== null && (times[i + 1] ?? to) >= from && (times[i - 1] ?? from) <= to && take(v));
  }
  if (from <= 0 && to >= 0) spec.limits?.forEach((limit) => take(Number(limit.value)));
  if (low > high) return [0, 1];
  const margin = (high - low) * 0.1 || Math.abs(high) * 0.01 || 1;
  return [low - margin, high + margin];
}

export function label({ ctx, colour }: Sheet, text: string, x: number, y: number, ink: string, align: CanvasTextAlign = "left") {
  Object.assign(ctx, { textAlign: align, textBaseline: "middle", lineJoin: "round", lineWidth: 4, strokeStyle: colour("var(--paper)"), fillStyle: colour(ink) });
  ctx.strokeText(text, x, y);
  ctx.fillText(text, x, y);
}

export function rule({ ctx, colour }: Sheet, x1: number, y1: number, x2: number, y2: number, ink: string, dash: number[] = []) {
  Object.assign(ctx, { strokeStyle: colour(ink), lineWidth: 1 });
  ctx.setLineDash(dash);
  ctx.beginPath();
  ctx.moveTo(Math.round(x1) + 0.5, Math.round(y1) + 0.5);
  ctx.lineTo(Math.round(x2) + 0.5, Math.round(y2) + 0.5);
  ctx.stroke();
  ctx.setLineDash([]);
}

/** Another turbine's gaps show only as breaks in its line. */
function hatch(sheet: Sheet, drawn: Drawn[]) {
  const { ctx, x, left, top, width, height } = sheet;
  const gaps = new Map(drawn.filter((d) => d.line.weight !== "dashed").flatMap((d) => d.series.gaps ?? []).map((gap) => [String(gap), gap]));
  if (!gaps.size) return;
  ctx.save();
  ctx.beginPath();
  for (const [from, to] of gaps.values()) ctx.rect(x(from), top, Math.max(3, x(to) - x(from)), height);
  ctx.clip();
  ctx.beginPath();
  for (let at = left - height; at < left + width; at += 7) {
    ctx.moveTo(at, top + height);
    ctx.lineTo(at + height, top);
  }
  Object.assign(ctx, { strokeStyle: sheet.colour("var(--hatch)"), lineWidth: 1 });
  ctx.stroke();
  ctx.restore();
}

function stroke(sheet: Sheet, { line, series }: Drawn, end: number, dim: boolean) {
  const { ctx, x, y } = sheet, { times = [], values = [] } = series;
  const stepped = holds(line), sparse = series.count < sheet.width / 8;
  const path = new Path2D(), dots = new Path2D();
  values.forEach((v, i) => {
    if (v === null || x(times[i + 1]) < sheet.left || x(times[i - 1]) > sheet.left + sheet.width) return;
    const joined = (values[i - 1] ?? null) !== null;
    path[joined ? "lineTo" : "moveTo"](x(times[i]), y(v));
    if (stepped) path.lineTo(x(times[i + 1] ?? end), y(v));
    // A sample between two breaks has no line to show it.
    if (sparse || (!joined && (values[i + 1] ?? null) === null)) dots.rect(x(times[i]) - 1.5, y(v) - 1.5, 3, 3);
  });
  const ink = sheet.colour(line.colour);
  Object.assign(ctx, {
    strokeStyle: ink, fillStyle: ink, lineJoin: "bevel", lineWidth: line.weight === "strong" ? 2 : (line.kind?.count ?? 1) === 1 && !line.weight ? 1.4 : 1,
    globalAlpha: dim ? 0.1 : line.weight === "faint" ? 0.8 : 1,
  });
  ctx.setLineDash(line.weight === "dashed" ? [6, 3] : line.weight === "dotted" ? [1.5, 2.5] : []);
  ctx.stroke(path);
  ctx.fill(dots);
  ctx.setLineDash([]);
  ctx.globalAlpha = 1;
}

function band(sheet: Sheet, { line, series: { times = [], values = [] } }: Drawn, end: number) {
  const { ctx, x, left, top, width, height } = sheet;
  for (let i = 0, next = 0; i < values.length; i = next) {
    while (values[next] === values[i]) next++;
    const state = values[i];
    if (state === null) continue;
    const from = Math.max(left, x(times[i])), to = Math.min(left + width, x(times[next] ?? end));
    ctx.fillStyle = sheet.colour(`var(${stateFills[stateWord(line.kind!, state)] ?? "--plain-soft"})`);
    ctx.fillRect(from, top, Math.max(2, to - from), height);
    if (i) rule(sheet, from, top, from, top + height, "var(--quiet)");
    Object.assign(ctx, { textAlign: "left", textBaseline: "middle", fillStyle: sheet.colour("var(--ink)") });
    if (to - from > 70) ctx.fillText(stateName(line.kind!, state), from + 8, top + height / 2);
  }
}

/** Marks the times of other alerts along the top. */
export function paintMarks({ ctx, x, top, colour }: Sheet, marks: number[]): void {
  ctx.fillStyle = colour("var(--bad)");
  for (const at of new Set(marks.map((seconds) => Math.round(x(seconds))))) ctx.fill(new Path2D(`M${at - 4} ${top} h8 l-4 6 z`));
}

/** end is where the snapshot ends, in seconds from the alert. */
export function paintPlot(sheet: Sheet, spec: PlotSpec, drawn: Drawn[], end: number, focus?: string) {
  const { ctx, x, y, left, top, width, height } = sheet;
  if (spec.marked) {
    ctx.fillStyle = sheet.colour("var(--warn-soft)");
    ctx.fillRect(x(-spec.marked.seconds), top, x(0) - x(-spec.marked.seconds), height);
  }
  hatch(sheet, drawn);
  for (const d of drawn.toReversed()) {
    if (isBand(spec)) band(sheet, d, end);
    else stroke(sheet, d, end, focus !== undefined && focus !== d.line.stream);
  }
  ctx.fillStyle = sheet.colour("var(--warn)");
  for (const at of drawn.flatMap((d) => d.series.flagged ?? [])) ctx.fillRect(x(at) - 1, top + height - 5, 2, 5);
  for (const limit of spec.limits ?? []) {
    const ink = limit.name === "clear" ? "var(--quiet)" : "var(--bad)";
    const value = Number(limit.value);
    rule(sheet, left, y(value), left + width, y(value), ink, [6, 4]);
    label(sheet, `${limit.name} ${limit.above ? "above" : "below"} ${number(value)} ${spec.unit ?? ""}`, left + 8, y(value) - 9, ink);
  }
  rule(sheet, x(0), top, x(0), top + height, "var(--bad)");
  if (spec.limits) label(sheet, "alert", x(0) + 6, top + 6, "var(--bad)");
  if (spec.marked) label(sheet, `${spec.marked.words} for ${duration(spec.marked.seconds)}`, x(0) - 6, top + 6, "var(--warn)", "right");
}
