// The 30 days before an alert, of the sensor that raised it.
import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { query } from "../lib/api";
import { go } from "../lib/router";
import type { Picture } from "../lib/types";
import { millis, shortTurbine } from "../lib/words";
import type { Range } from "../snapshot/chart";
import { home, isCode, kindOf, kindsOn, parse, sensorName } from "../snapshot/streams";
import { linesOf, TrendPlot } from "./plot";
import { usualAgainst } from "./scatter";
import { daySeconds, useTable, utc } from "./table";

/** The rule's inputs or, for a snapshot by hand, the first sensor of each kind. */
function sensorsOf(p: Picture) {
  if (p.alert.by_hand) return new Map(kindsOn(p, p.alert.farm, home(p).turbine).map((kind) => [sensorName(kind, 1), kind]));
  return new Map(p.trigger.inputs.map(parse).map((s) => [sensorName(kindOf(p, s.kind), s.sensor ?? 1), kindOf(p, s.kind)]));
}

/** It takes no room until there is something to draw. */
export function TrendStrip({ picture }: { picture: Picture }): VNode | null {
  const { farm, time } = picture.alert, turbine = picture.alert.turbine ?? picture.alert.by_hand?.turbines[0];
  const sensors = useMemo(() => sensorsOf(picture), [picture.alert.id, picture.trigger.inputs?.length]);
  const [picked, pick] = useState<string>(), sensor = picked ?? sensors.keys().next().value;
  const at = millis(time) / 1000, span: Range = [at - 30 * daySeconds, at + daySeconds / 2];
  const { table, error } = useTable(sensor ? { farm, sensor, span } : undefined, 130);
  const lines = useMemo(() => (table?.turbines.size ? linesOf(table, "mean", sensors.get(sensor!)) : undefined), [table]);
  if (!lines && !picked) return null;
  const address = ([since, until]: Range, against?: string) => `/trends${query({ farm, turbine, sensor, against, since: utc(since), until: utc(until), alert: picture.alert.by_hand ? "" : picture.alert.id })}`;
  const load = usualAgainst(kindsOn(picture, farm, home(picture).turbine).map((kind) => sensorName(kind, 1)), sensor!);
  return (
    <section class="card plots strip" aria-label="The last 30 days">
      <div>
        <h3>The 30 days before <span class="quiet">{sensors.get(sensor!)?.unit}</span></h3>
        {sensors.size > 1 ? <select aria-label="Sensor of the trend" value={sensor} onInput={(e) => pick(e.currentTarget.value)}>{[...sensors.keys()].map((name) => <option>{name}</option>)}</select> : <p>{sensor}</p>}
        <p class="quiet">{turbine && `Thick: ${shortTurbine(farm, turbine)}. `}{isCode(sensors.get(sensor!)) ? "Each point is the highest code of its time." : "Dashed: the farm's median."}</p>
        <a href={address(span)}>Open in Trends</a>
        {load && !isCode(sensors.get(sensor!)) && <a href={address(span, load)}>Against {load}</a>}
      </div>
      {lines ? <TrendPlot lines={lines} span={span} chosen={turbine} mark={at} height={110} label={`Trend of ${sensor}`} zoom={(to) => go(address(to ?? span))} />
        : <p class="quiet">{error?.message ?? (table && "It has no trends for that time.")}</p>}
    </section>
  );
}
