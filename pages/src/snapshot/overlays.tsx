// What is laid over a snapshot's plots: an earlier snapshot, the peers' median, and the other alerts of its time.
import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Problem, useMore } from "../lib/parts";
import { useRemembered } from "../lib/router";
import type { Alert, AlertPage, Picture, Series } from "../lib/types";
import { between, count, offset, place, ruleName, when } from "../lib/words";
import type { Range } from "./chart";
import { isBand, type Drawn } from "./paint";
import { arrival, home, kindsOn, parse, plotPath, streamName, streamsPath, type Line, type PlotSpec } from "./streams";

const mostMarks = 500, buckets = 1000;

export interface Overlays {
  earlier?: Picture;
  /** The times of the farm's other alerts in the window, in seconds from the alert. */
  marks: number[];
  /** The first stream of each plot whose spectrum is shown. */
  spectra: string[];
  toggleSpectrum(stream: string): void;
  controls: VNode;
}

function OtherAlerts({ alert, others, isCut }: { alert: Alert; others: Alert[]; isCut: boolean }): VNode | null {
  const [shown, more] = useMore(others.filter((a) => a.snapshot !== alert.snapshot), 5);
  if (!others.length) return null;
  return (
    <div id="other-alerts">
      <p class="quiet">▾ marks {isCut ? "the last " : ""}{count(others.length, "other alert")} of this farm.{shown.length > 0 && " These have other snapshots:"}</p>
      {shown.map((a) => <p key={a.id}>{offset(between(alert.time, a.time))} <a href={`/alerts/${a.id}`}>{place(a)}: {ruleName(a)}</a></p>)}
      {more}
    </div>
  );
}

export function useOverlays(picture: Picture, atHQ: boolean): Overlays {
  const { alert, window } = picture;
  const [chosen, choose] = useState(() => new URLSearchParams(location.search).get("over") ?? "");
  const [spectra, setSpectra] = useState(() => new URLSearchParams(location.search).get("spectra")?.split(",") ?? []);
  const toggleSpectrum = (stream: string): void => setSpectra(spectra.includes(stream) ? spectra.filter((s) => s !== stream) : [...spectra, stream]);
  useRemembered({ over: chosen || undefined, spectra: spectra.join() || undefined });
  const before = useLoad<AlertPage>(atHQ && !alert.by_hand ? `/alerts${query({ rule: alert.rule, until: window.after, limit: 50 })}` : undefined).data?.alerts.filter((a) => a.saved) ?? [];
  const recorded = useLoad<AlertPage>(atHQ ? `/alerts${query({ ...home(picture), reason: "recorded", limit: 50 })}` : undefined).data?.alerts.filter((a) => a.saved && a.id !== alert.id) ?? [];
  const earlier = useLoad<Picture>(chosen ? `/alerts/${encodeURIComponent(chosen)}/snapshot?quick=true` : undefined);
  const during = useLoad<AlertPage>(`/alerts${query({ farm: alert.farm, since: window.after, until: window.through, limit: mostMarks })}`, { every: alert.saved ? 60_000 : 5000, version: alert.saved });
  const others = useMemo(() => during.data?.alerts.filter((a) => a.id !== alert.id && a.standing !== "withdrawn").reverse() ?? [], [during.data]);
  const marks = useMemo(() => others.map((a) => between(alert.time, a.time)), [others]);
  const controls = (
    <div class="overlays">
      {before.length + recorded.length > 0 && (
        <select aria-label="Lay over" value={chosen} onInput={(e) => choose(e.currentTarget.value)}>
          <option value="">{chosen ? "Nothing laid over" : `Lay ${[before.length && "an earlier alert", recorded.length && "a recording"].filter(Boolean).join(" or ")} over these…`}</option>
          {before.map((a) => <option key={a.id} value={a.id}>{[`${when(a.time)} UTC`, place(a), a.standing === "withdrawn" && a.standing, a.review?.verdict].filter(Boolean).join(" · ")}</option>)}
          {recorded.length > 0 && <optgroup label="Recordings of this turbine">{recorded.map((a) => <option key={a.id} value={a.id}>{when(a.time)} UTC · {a.by_hand!.note}</option>)}</optgroup>}
        </select>
      )}
      <Problem error={earlier.error ?? during.error} />
      <OtherAlerts alert={alert} others={others} isCut={!!during.data?.next} />
    </div>
  );
  return { earlier: earlier.data, marks, spectra, toggleSpectrum, controls };
}

/** A plot's sensors of the alert's turbine, as another snapshot has them of its own. */
function linesIn(earlier: Picture, picture: Picture, spec: PlotSpec): Line[] {
  const here = home(picture), there = home(earlier), kinds = kindsOn(earlier, there.farm, there.turbine);
  return spec.lines.flatMap((line): Line[] => {
    const s = parse(line.stream), kind = kinds.find((k) => k.id === s.kind);
    if (s.step || s.farm !== here.farm || s.turbine !== here.turbine || !kind || s.sensor! > kind.count) return [];
    return [{ ...line, stream: streamName({ ...there, kind: kind.id }, s.sensor!), label: `${line.label} then`.trim(), weight: "dotted", colour: spec.lines.length > 1 ? line.colour : "var(--quiet)" }];
  });
}

/** Fetches the lines that are laid over one plot, and says what they are. Their gaps show only as breaks. */
export function useOverlaid(spec: PlotSpec, picture: Picture, view: Range, own: Drawn[], earlier?: Picture): { drawn: Drawn[]; note: string; error?: Error } {
  const lines = earlier && !isBand(spec) ? linesIn(earlier, picture, spec) : [];
  const then = useLoad<Series[]>(lines.length ? plotPath(earlier!, lines.map((line) => line.stream), view, buckets) : undefined);
  const middle = useLoad<Series>(spec.peers && streamsPath("median", picture, spec.peers, view, buckets), { version: arrival(picture) });
  const drawn = useMemo(() => {
    const all = then.data?.map((series, i): Drawn => ({ line: lines[i], series })) ?? [];
    if (middle.data) all.push({ line: { stream: "median", label: "median", colour: "var(--ink)", weight: "strong" }, series: middle.data });
    return all.map(({ line, series }) => ({ line, series: { ...series, gaps: undefined, flagged: undefined } }));
  }, [then.data, middle.data]);
  const gapped = own.filter(({ line, series }) => line.weight === "dashed" && series.gaps?.some(([from, to]) => from < view[1] && to > view[0])).map(({ line }) => line.label);
  const notes = [
    then.data && `Dotted: ${earlier?.alert.by_hand ? "the recording" : "the earlier alert"}`, middle.data && `Thick: the median of ${count(spec.peers!.length, "other")}`,
    gapped.length > 0 && `Gaps in ${gapped.length > 5 ? count(gapped.length, "other") : gapped.join(", ")}${middle.data ? ", where the median is of the rest" : ""}`,
  ];
  return { drawn, note: notes.filter(Boolean).join(". "), error: then.error ?? middle.error };
}
