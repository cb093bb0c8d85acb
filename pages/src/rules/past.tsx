// Trying a rule's text on a farm's last hour, or on every farm's last month, before it is saved.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call, query } from "../lib/api";
import { Problem, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Tried, TriedPlace, TryRequest } from "../lib/types";
import { between, capital, count, duration, number, turbinesOf, when } from "../lib/words";

interface Progress { places: TriedPlace[]; done: boolean; records?: boolean; trends?: boolean; caveats?: string[]; sensor?: string; error?: Error }

/** A farm answers for some turbines at a time. With no farm, it asks for the trends of each. */
function useTried(text: string, farm: number): Progress {
  const [progress, setProgress] = useState<Progress>({ places: [], done: false });
  useEffect(() => {
    let wanted = true;
    const askAll = async (): Promise<void> => {
      for (let request: TryRequest | undefined = { text, farm, trends: !farm }; request && wanted; ) {
        const { places, next, records, trends, caveats, sensor }: Tried = await call<Tried>("POST", "/rules/try", request);
        setProgress((sofar) => ({ places: [...sofar.places, ...places], done: !next, records, trends, caveats, sensor: sensor ?? sofar.sensor }));
        request = next;
      }
    };
    askAll().catch((error: Error) => setProgress((sofar) => ({ ...sofar, error })));
    return () => void (wanted = false);
  }, []);
  return progress;
}

function firstOf(place: TriedPlace): string {
  const a = place.first?.[0];
  if (a) return `${when(a.time)} UTC: ${a.sensor_name ?? ""} ${number(a.value)} ${a.unit ?? ""}`;
  if (place.already_active) return "Before the span began";
  return place.tested ? "–" : "It had too little to judge";
}

const trendsOf = ({ farm, turbine, first, after, through }: TriedPlace, sensor: string): string =>
  `/trends${query({ farm, turbine, sensor: first?.[0]?.sensor_name ?? sensor, since: after, until: through })}`;

/** Gives a count only of what could be judged. */
function verdictOf(places: TriedPlace[], past: string, would: string, trends?: boolean): string {
  const untested = places.filter((place) => !place.tested).length;
  if (untested === places.length) return `It could not be tried on ${past}${untested ? ": there was too little to judge" : ""}.`;
  const share = places.reduce((sum, place) => sum + (place.tested ? place.input_share : 0), 0) / (places.length - untested);
  const possible = places.reduce((sum, place) => sum + (place.possible ?? 0), 0);
  return [
    `On ${past} it would have ${would}.`,
    untested > 0 && `It could not be tried on ${untested} of ${count(places.length, "turbine")}.`,
    trends && share < 0.99 && `It had a result for only ${Math.floor(100 * share)}% of that time.`,
    possible > 0 && `On samples, one was possible in ${count(possible, "ten-minute period")}.`,
  ].filter(Boolean).join(" ");
}

function Result({ text, farm }: { text: string; farm: number }): VNode {
  const { places, done, error, records, trends, caveats, sensor } = useTried(text, farm);
  const past = (farm ? `farm ${farm}` : "every farm") + (trends ? "'s last 30 days" : ""), hasPossible = places.some((place) => place.possible);
  const [shown, more] = useMore(places.toSorted((a, b) => b.alerts - a.alerts || (b.already_active ?? 0) - (a.already_active ?? 0) || (b.possible ?? 0) - (a.possible ?? 0)), 5);
  const alerts = count(places.reduce((sum, place) => sum + place.alerts, 0), records ? "recording" : "alert");
  const active = places.reduce((sum, place) => sum + (place.already_active ?? 0), 0);
  const nameOf = (place: TriedPlace): string => capital((farm ? "" : `farm ${place.farm}, `) + (place.turbine ? turbinesOf(place.farm ?? farm, [place.turbine]) : "the farm"));
  const sofar = `${alerts} so far, on ${count(places.length, "turbine")}`;
  const stopped = places.length ? `Stopped before the end: ${sofar}.` : `It could not be tried on ${past}.`;
  return (
    <div class="stack">
      <p role="status"><b>{done ? verdictOf(places, past, `${records ? "saved" : "raised"} ${alerts}`, trends) : error ? stopped : `Trying: ${sofar}.`}</b></p>
      {active > 0 && <p><b>Besides, {count(active, "alert")} would have been active already when the span began.</b></p>}
      {caveats && <p class="quiet">{caveats.join(" ")}</p>}
      <Problem error={error} />
      {done && places.length === 0 && <p>It watches none of that farm's turbines.</p>}
      {places.length > 0 && (
        <table>
          <thead><tr><th>Where</th><th class="num">Tried on</th><th class="num">{trends ? "Time with a result" : "Samples present"}</th><th class="num">{records ? "Recordings" : "Alerts"}</th>{hasPossible && <th class="num">Possible periods</th>}<th>The first</th></tr></thead>
          <tbody>
            {shown.map((place) => (
              <tr key={`${place.farm}.${place.turbine}`}>
                <td>{sensor ? <a href={trendsOf(place, sensor)}>{nameOf(place)}</a> : nameOf(place)}</td>
                <td class="num">{duration(between(place.after, place.through))}</td>
                <td class="num">{Math.floor(100 * place.input_share)}%</td>
                <td class="num">{count(place.alerts)}</td>
                {hasPossible && <td class="num">{count(place.possible ?? 0)}</td>}
                <td>{firstOf(place)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {more}
    </div>
  );
}

export function TryOnPast({ text, disabled }: { text: string; disabled: boolean }): VNode {
  const farms = useSite().fleet?.farms ?? [];
  const [chosen, choose] = useState<number>();
  const [asked, ask] = useState<{ text: string; farm: number; at: number }>();
  const farm = chosen ?? farms[0]?.id;
  return (
    <>
      <div class="buttons">
        <button disabled={disabled || !farm} onClick={() => ask({ text, farm, at: Date.now() })}>Try on the last hour</button>
        {farms.length > 1 && (
          <select aria-label="Farm to try it on" value={farm} onChange={(e) => choose(Number(e.currentTarget.value))}>
            {farms.map((f) => <option key={f.id} value={f.id}>Farm {f.id} {f.name}</option>)}
          </select>
        )}
        <button disabled={disabled} onClick={() => ask({ text, farm: 0, at: Date.now() })}>Try on last month</button>
      </div>
      {asked?.text === text && <Result key={asked.at} text={text} farm={asked.farm} />}
    </>
  );
}
