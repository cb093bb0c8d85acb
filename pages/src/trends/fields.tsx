// The fields that choose a sensor, some days and a time zone.
import type { RefObject, VNode } from "preact";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { Field } from "../lib/parts";
import type { Catalog, CatalogFarm, Kind } from "../lib/types";
import { isZone, onClocks, startOfDay } from "../lib/zones";
import type { Range } from "../snapshot/chart";
import { sensorName, upTo } from "../snapshot/streams";

export type Sensors = Map<string, Kind>;

export function sensorsOn(catalog: Catalog, farm: CatalogFarm): Sensors {
  const ids = new Set(farm.turbines.flatMap((t) => catalog.models[t.model].kinds));
  return new Map(catalog.kinds.filter((k) => ids.has(k.id)).flatMap((k) => upTo(k.count).map((n) => [sensorName(k, n), k])));
}

const wordsOf = (name: string): string[] => name.trim().toLowerCase().split(/[\s_]+/);
const isShortFor = (short: string, long: string): boolean => short === long || (/^\p{L}{3,}$/u.test(short) && long.startsWith(short));

/** The one sensor whose words are those typed, each perhaps longer or shorter, as "temperature" is for "temp". Failing that, what was typed. */
export function sensorNamed(sensors: Sensors, typed?: string): string {
  const names = [...sensors.keys()], words = wordsOf(typed ?? names[0] ?? "");
  const fitting = (fits: (a: string, b: string) => boolean) => names.filter((name) => wordsOf(name).length === words.length && wordsOf(name).every((word, i) => fits(word, words[i])));
  const near = fitting((a, b) => isShortFor(a, b) || isShortFor(b, a));
  return fitting((a, b) => a === b)[0] ?? (near.length === 1 ? near[0] : typed ?? "");
}

export const SensorList = ({ sensors }: { sensors: Sensors }): VNode => <datalist id="sensors">{useMemo(() => [...sensors.keys()].map((name) => <option value={name} />), [sensors])}</datalist>;

/** Gives an input a value only when that changes, so that what is half typed stays. */
function useValue(value: string): RefObject<HTMLInputElement | null> {
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => void (input.current!.value !== value && (input.current!.value = value)), [value]);
  return input;
}

/** It needs a SensorList on the page. One that is eager takes a whole name as soon as it is typed. */
export function SensorField({ label, sensors, sensor = "", none, eager, choose }: { label: string; sensors: Sensors; sensor?: string; none?: string; eager?: boolean; choose(sensor: string): void }): VNode {
  const typed = (text: string): unknown => eager && sensors.has(text) && !sensors.has(`${text}0`) && choose(text);
  return (
    <Field label={label}>
      <input ref={useValue(sensor)} list="sensors" size={none ? 20 : 28} placeholder={none} onInput={(e) => typed(e.currentTarget.value)} onChange={(e) => e.currentTarget.value !== sensor && choose(e.currentTarget.value)} />
    </Field>
  );
}

function Day({ label, date, choose, focus }: { label: string; date: string; choose(date: string): void; focus(has: boolean): void }): VNode {
  return <Field label={label}><input ref={useValue(date)} type="date" min="1971-01-01" max="2199-12-31" required onFocus={() => focus(true)} onBlur={() => focus(false)} onInput={(e) => e.currentTarget.validity.valid && choose(e.currentTarget.value)} /></Field>;
}

/** Both days are included. One that passes the other takes it along, and lets it go again if it comes back while it is typed. */
export function Days({ span, zone, choose }: { span: Range; zone: string; choose(span: Range): void }): VNode {
  const [atFocus, setAtFocus] = useState<Range>(), [since, until] = atFocus ?? span;
  const focus = (has: boolean): void => setAtFocus(has ? span : undefined);
  const from = (date: string): void => choose([startOfDay(date, zone), startOfDay(date, zone) < until ? until : startOfDay(date, zone, 1)]);
  const to = (date: string): void => choose([startOfDay(date, zone, 1) > since ? since : startOfDay(date, zone), startOfDay(date, zone, 1)]);
  return <><Day label="From" date={onClocks(span[0], zone).slice(0, 10)} choose={from} focus={focus} /><Day label="To" date={onClocks(span[1] - 1, zone).slice(0, 10)} choose={to} focus={focus} /></>;
}

/** The catalogue has no zones, so the browser keeps the one that was last chosen for a farm. */
export function useFarmsZone(farm: number): [string, (zone: string) => void] {
  const key = `windsnap zone of farm ${farm}`, kept = localStorage.getItem(key), [, changed] = useState("");
  return [isZone(kept) ? kept : "UTC", (zone) => (localStorage.setItem(key, zone), changed(zone))];
}

export function ZoneField({ label, zone, none, choose }: { label: string; zone: string; none?: string; choose(zone: string): void }): VNode {
  const options = useMemo(() => [...new Set(["UTC", ...Intl.supportedValuesOf("timeZone"), zone || "UTC"])].map((name) => <option key={name} value={name}>{name}</option>), [zone]);
  return <Field label={label}><select value={zone} onInput={(e) => choose(e.currentTarget.value)}>{none && <option value="">{none}</option>}{options}</select></Field>;
}
