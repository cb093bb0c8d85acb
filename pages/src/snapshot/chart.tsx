// Axes, a cursor and drag to zoom, around whatever paint draws.
import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { axisLabels, clock, day, number, offset } from "../lib/words";
import { onClocks } from "../lib/zones";

export type Range = [number, number];

/** A canvas in CSS pixels. */
export interface Sheet {
  ctx: CanvasRenderingContext2D;
  x(seconds: number): number;
  y(value: number): number;
  left: number; top: number; width: number; height: number;
  /** Resolves "var(--name)", and leaves any other colour as it is. */
  colour(css: string): string;
}

interface Props {
  x: Range;
  /** From the bottom to the top. Without it there is no y axis. */
  y?: Range;
  wholeNumbers?: boolean;
  /** Whether the times are written under it. */
  ticks: boolean;
  /** Of the x axis, if that is not seconds. */
  xUnit?: string;
  /** The x axis is in seconds since the epoch, and shows dates by the clocks of this zone. */
  zone?: string;
  /** Gives the number to write for a place on the y axis, if that is another. */
  yLabel?(value: number): number;
  height: number;
  label: string;
  paint(sheet: Sheet): void;
  /** Called with nothing to go back to the start. */
  zoom(to?: Range): void;
  /** Charts that take this share one cursor. */
  hover?(seconds?: number): void;
  pick?(sheet: Sheet, x: number, y: number): void;
}

export const font = '11px "Inter Variable", sans-serif';

function colour(css: string): string {
  const name = /^var\((.+)\)$/.exec(css)?.[1];
  return name ? getComputedStyle(document.documentElement).getPropertyValue(name) : css;
}

function sheetOf(u: uPlot): Sheet {
  const [left, top, width, height] = [u.bbox.left, u.bbox.top, u.bbox.width, u.bbox.height].map((n) => n / uPlot.pxRatio);
  const along = (scale: string, start: number) => {
    const { min, max } = u.scales[scale], first = u.valToPos(min!, scale), slope = (u.valToPos(max!, scale) - first) / (max! - min!);
    return (value: number) => start + first + (value - min!) * slope;
  };
  return { ctx: u.ctx, left, top, width, height, colour, x: along("x", left), y: along("y", top) };
}

const tick = (seconds: number) => offset(seconds, Math.max(0, String(Number(seconds.toFixed(6))).split(".")[1]?.length ?? 0));

function date(seconds: number, zone: string): string {
  const t = onClocks(seconds, zone);
  return clock(t) === "00:00:00" ? day(t).slice(0, -5) : clock(t).slice(0, 5);
}

function options(props: { current: Props }, width: number): uPlot.Options {
  const { y, height, hover, wholeNumbers, ticks, xUnit, zone } = props.current;
  const axis: uPlot.Axis = { font, stroke: () => colour("var(--quiet)"), grid: { stroke: () => colour("var(--grid)"), width: 1 }, ticks: { show: false } };
  const exact: uPlot.Range.Function = (_, min, max) => [min, max];
  return {
    width, height, padding: [ticks && !y ? 0 : 6, 26, ticks ? 0 : 6, 0], legend: { show: false },
    scales: { x: { time: !!zone, range: exact }, y: { range: exact, dir: y && y[0] > y[1] ? -1 : 1 } },
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), zone ?? "UTC"),
    series: [{}, { paths: () => null, points: { show: false } }],
    axes: [
      { ...axis, size: ticks ? 20 : 0, gap: 4, space: 80, values: (_, all) => all.map((t) => (!ticks ? "" : zone ? date(t, zone) : xUnit !== undefined ? `${number(t)} ${xUnit}` : tick(t))) },
      {
        ...axis, size: 54, gap: 6, space: Math.min(28, height / 5.3), grid: y ? axis.grid : { show: false },
        incrs: wholeNumbers ? [1, 2, 5, 10, 20, 50, 100, 200, 500] : undefined, values: (_, all) => (y ? axisLabels(all.map((v) => props.current.yLabel?.(v) ?? v)) : all.map(() => "")),
      },
    ],
    cursor: { y: false, points: { show: false }, drag: { setScale: false, dist: 4 }, sync: hover && { key: "plots" } },
    hooks: {
      draw: [(u) => {
        const sheet = sheetOf(u), { ctx } = u;
        ctx.save();
        ctx.scale(uPlot.pxRatio, uPlot.pxRatio);
        ctx.beginPath();
        ctx.rect(sheet.left, sheet.top, sheet.width, sheet.height);
        ctx.clip();
        ctx.font = font;
        props.current.paint(sheet);
        ctx.restore();
      }],
      setCursor: [(u) => props.current.hover?.(u.cursor.left! < 0 ? undefined : u.posToVal(u.cursor.left!, "x"))],
      setSelect: [(u) => {
        const { left, width } = u.select;
        u.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
        if (width > 0) props.current.zoom([u.posToVal(left, "x"), u.posToVal(left + width, "x")]);
      }],
    },
  };
}

export function Chart(given: Props) {
  const box = useRef<HTMLDivElement>(null), chart = useRef<uPlot>(null), props = useRef(given) as { current: Props };
  props.current = given;
  const { x, y = [0, 1], height, paint, zone, xUnit } = given;
  useLayoutEffect(() => {
    const host = box.current!, u = (chart.current = new uPlot(options(props, host.clientWidth), [[], []], host));
    const sizes = new ResizeObserver(() => host.clientWidth !== u.width && u.setSize({ width: host.clientWidth, height }));
    sizes.observe(host);
    u.over.addEventListener("click", (e) => {
      const sheet = sheetOf(u);
      props.current.pick?.(sheet, sheet.left + e.offsetX, sheet.top + e.offsetY);
    });
    const scheme = matchMedia("(prefers-color-scheme: dark)");
    scheme.onchange = () => u.redraw();
    return () => {
      scheme.onchange = null;
      sizes.disconnect();
      u.destroy();
    };
  }, [height, zone, xUnit]);
  // The only data that uPlot gets is the corners: streams don't share their times, so paint draws them.
  useLayoutEffect(() => chart.current!.setData([x, y]), [...x, ...y, paint, height, zone, xUnit]);
  return <div class="chart" ref={box} role="img" aria-label={given.label} onDblClick={() => given.zoom()} />;
}
