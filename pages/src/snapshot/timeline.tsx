// The one time axis that all of a snapshot's plots share: its zoom and its cursor.
import { useEffect, useState } from "preact/hooks";
import { prefix, query } from "../lib/api";
import { useRemembered } from "../lib/router";
import type { Picture } from "../lib/types";
import { between, clock, instant, millis, offset, place } from "../lib/words";
import { Chart, type Range } from "./chart";
import { home, zeroName } from "./streams";

const narrowest = 0.02;

/** The cursor moves often, so it reaches only the few components that show it. */
class Cursor extends EventTarget {
  at?: number;
  move = (seconds?: number) => {
    // The readout shows milliseconds, and the legend's values are of the time that it shows.
    const at = seconds && Number(seconds.toFixed(3));
    if (at === this.at) return;
    this.at = at;
    this.dispatchEvent(new Event("move"));
  };
}

export interface Timeline {
  picture: Picture;
  /** In seconds from the alert. */
  view: Range;
  window: Range;
  /** The window, and as far before it as the rule's inputs reach. */
  all: Range;
  zoom(to?: Range): void;
  cursor: Cursor;
}

/** The zoom is kept in the address, so that a link or a reload has it too. */
export function useTimeline(picture: Picture): Timeline {
  const search = new URLSearchParams(location.search);
  const seconds = (t: string) => Number(between(picture.alert.time, t).toFixed(6));
  const window: Range = [seconds(picture.window.after), seconds(picture.window.through)];
  const all: Range = [Math.min(window[0], seconds(picture.raw[0].after)), window[1]];
  const fit = ([from, to]: Range): Range => {
    const width = Math.min(Math.max(to - from, narrowest), all[1] - all[0]);
    const start = Math.min(Math.max((from + to - width) / 2, all[0]), all[1] - width);
    return [Number(start.toFixed(4)), Number((start + width).toFixed(4))];
  };
  const linked: Range = [Number(search.get("from")), Number(search.get("to"))];
  const [view, setView] = useState(linked[0] < linked[1] && linked.every(Number.isFinite) ? fit(linked) : window);
  const [cursor] = useState(() => new Cursor());
  const [from, to] = String(view) === String(window) ? [] : view;
  useRemembered({ from, to });
  return { picture, view, window, all, cursor, zoom: (to) => setView(to ? fit(to) : window) };
}

export function useCursor({ cursor }: Timeline): number | undefined {
  const [at, setAt] = useState(cursor.at);
  useEffect(() => {
    const moved = () => setAt(cursor.at);
    cursor.addEventListener("move", moved);
    return () => cursor.removeEventListener("move", moved);
  }, [cursor]);
  return at;
}

const nothing = () => {};

export function ZoomBar({ timeline }: { timeline: Timeline }) {
  const { view: [from, to], window, all, zoom, picture } = timeline;
  const at = useCursor(timeline), width = to - from;
  const span = { format: "excel", ...home(picture), from: String(from), to: String(to), revision: picture.alert.revision };
  const move = (start: number, end: number) => () => zoom([from + start * width, to + end * width]);
  return (
    <div class="zoom-bar">
      <p>
        <span class="readout">
          {at === undefined
            ? <><b>{offset(from)} to {offset(to)}</b> <span class="quiet">Drag to zoom, double-click to go back</span></>
            : <><b>{offset(at, 3)}</b> {clock(instant(Math.round(millis(picture.alert.time) + at * 1000)), true)} UTC</>}
        </span>
        <span class="key quiet"><i class="gap" /> missing <i class="flag" /> bad or unknown</span>
        <span class="joined">
          <button aria-label="Earlier" onClick={move(-0.4, -0.4)}>‹</button>
          <button aria-label="Zoom out" onClick={move(-0.5, 0.5)}>−</button>
          <button aria-label="Zoom in" onClick={move(0.25, -0.25)}>+</button>
          <button aria-label="Later" onClick={move(0.4, 0.4)}>›</button>
        </span>
        <span class="joined">
          <button onClick={() => zoom([-1, 1])}>±1 s</button>
          <button onClick={() => zoom([-5, 5])}>±5 s</button>
          <button onClick={() => zoom()}>{window[0] === -window[1] ? `±${window[1]} s` : "All"}</button>
          {all[0] < window[0] && <button title="As far back as the rule's inputs were saved" onClick={() => zoom(all)}>Lead-up</button>}
        </span>
        <a class="button" href={`${prefix}/alerts/${picture.alert.id}/samples${query(span)}`} title={`The samples of ${place(home(picture))} in the span in view, as one table`} download>Table</a>
      </p>
      <div class="ruler">
        <span class="quiet">Values at the {at === undefined ? zeroName(picture) : "cursor"}</span>
        <Chart x={timeline.view} ticks height={22} label={`Seconds from the ${zeroName(picture)}`} paint={nothing} zoom={zoom} />
      </div>
    </div>
  );
}
