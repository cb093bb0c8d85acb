// A snapshot's streams in the order in which they left their earlier ranges.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { usualClockError } from "../alerts/ties";
import { query, useLoad } from "../lib/api";
import { Card, Problem, Tag, useMore } from "../lib/parts";
import type { Place } from "../lib/turbines";
import type { Departure, Departures, Kind } from "../lib/types";
import { capital, count, duration, number, offset, place } from "../lib/words";
import { ClockError } from "./clockerror";
import { OtherSensors } from "./course";
import { stateName } from "./paint";
import type { Choosing } from "./picker";
import { isCode, kindOf, parse, placesOf, sameGroup, sensorName, zeroName } from "./streams";

const firstRows = 10;

function earlier(kind: Kind, d: Departure): string {
  if (d.low === d.high) return valueIn(kind, d.low);
  return isCode(kind) ? "Other states" : `${number(d.low)} to ${valueIn(kind, d.high)}`;
}

const valueIn = (kind: Kind, value: Departure["low"]): string =>
  isCode(kind) ? stateName(kind, Number(value)) : `${number(value)} ${kind.unit ?? ""}`.trim();

/** A span is given where the stream was not seen for some time before. */
function moment(d: Departure): string {
  const [inside, at] = [Number(d.inside), Number(d.at)];
  return (at - inside > 0.25 ? `${offset(inside, 2)} to ` : "") + offset(at, 2) + (d.doubt ? `, ±${duration(Number(d.doubt))}` : "");
}

function Row({ picture, choices, choose, d, hasPlaces }: Choosing & { d: Departure; hasPlaces: boolean }): VNode {
  const { farm, turbine = 0, kind: id, sensor = 1 } = parse(d.stream), kind = kindOf(picture, id);
  const alone = { farm, turbine, kind: kind.id, sensors: [sensor] }, chosen = choices.find((c) => sameGroup(c, alone));
  const plot = () => choose([{ ...(chosen ?? alone), sensors: [...(chosen?.sensors ?? []), sensor].sort((a, b) => a - b) }, ...choices.filter((c) => c !== chosen)]);
  return (
    <tr>
      <td class="nowrap">{d.rank} {d.tied && <Tag title="Another stream is closer in time than the samples and clocks can tell apart.">Tied</Tag>}</td>
      <td class="num">{moment(d)}</td>
      {hasPlaces && <td>{place({ farm, turbine })}</td>}
      <td>{capital(sensorName(kind, sensor))}</td>
      <td class="num">{earlier(kind, d)}</td>
      <td class="num">{valueIn(kind, d.furthest)}</td>
      <td class="num">{chosen?.sensors.includes(sensor) ? <span class="quiet">Plotted</span> : <button class="small" onClick={plot}>Plot</button>}</td>
    </tr>
  );
}

export function MovedFirst(props: Choosing): VNode {
  const { picture } = props, { alert } = picture, places = placesOf(picture);
  const [error, setError] = useState(usualClockError);
  const [at, setAt] = useState<Place>();
  const { data, error: problem } = useLoad<Departures>(`/alerts/${alert.id}/departures${query({ ...at, revision: alert.revision, clock_error: error })}`);
  const [shown, more] = useMore(data?.left ?? [], firstRows, 50);
  const ranked = at ?? (data?.turbine ? data : undefined), hasPlaces = places.length > 1 && !ranked;
  const controls = (
    <>
      {ranked && places.length > 1 && (
        <select aria-label="Turbine to rank" value={places.findIndex((p) => p.farm === ranked.farm && p.turbine === ranked.turbine)} onInput={(e) => setAt(places[Number(e.currentTarget.value)])}>
          {places.map((p, i) => <option value={i}>{place(p)}</option>)}
        </select>
      )}
      <ClockError whose="sensors'" error={error} setError={setError} />
    </>
  );
  return (
    <Card title="What moved first" id="moved-first" aside={controls}>
      <Problem error={problem} />
      {data && (
        <p class="lead">
          {data.left.length > 0 && <b>{count(data.left.length)} of {count(data.judged, "stream")} left {data.left.length === 1 ? "its" : "their"} earlier range. </b>}
          {!data.left.length && data.judged > 0 && <b>Nothing stands out among {count(data.judged, "stream")}. </b>}
          {data.unjudged > 0 && `${count(data.unjudged, "stream")} had too few good samples to tell. `}
          <span class="quiet">A change in the window's first 10 s, or a drift that began before it, doesn't show here.</span>
        </p>
      )}
      {shown.length > 0 && (
        <table>
          <thead><tr><th>Order</th><th class="num">From the {zeroName(picture)}</th>{hasPlaces && <th>Where</th>}<th>Stream</th><th class="num">Until then</th><th class="num">Went to</th><th /></tr></thead>
          <tbody>{shown.map((d) => <Row key={d.stream} {...props} d={d} hasPlaces={hasPlaces} />)}</tbody>
        </table>
      )}
      {more}
      <OtherSensors alert={alert} />
    </Card>
  );
}
