// Choosing one of the fleet's turbines.
import type { VNode } from "preact";
import { useSite } from "./site";
import type { CatalogFarm } from "./types";

export interface Place { farm: number; turbine: number }

/** A TurbineSelect's value is such as "3.41". A farm of 0 stands for any. */
export const placeValue = (at: Place): string => `${at.farm}.${at.turbine}`;

export function placeFrom(value: string): Place {
  const [farm = 0, turbine = 0] = value.split(".").map(Number);
  return { farm, turbine };
}

interface Props {
  /** Leaves out the other farms. */
  farms?: number[];
  /** The words for choosing none. Without them, one must be chosen. */
  none?: string;
  name?: string;
  value?: Place;
  choose?(at: Place): void;
}

/** A name comes first in its option, so that typing it finds the turbine. */
const Options = ({ farm }: { farm: CatalogFarm }): VNode => (
  <>{farm.turbines.map((t) => <option key={t.id} value={placeValue({ farm: farm.id, turbine: t.id })}>{t.station ? t.name : t.name ? `${t.name} (${t.id})` : t.id}</option>)}</>
);

export function TurbineSelect({ farms, none, name, value, choose }: Props): VNode {
  const listed = useSite().farms.filter((f) => farms?.includes(f.id) ?? true);
  const chosen = value?.turbine ? { ...value, farm: value.farm || (listed.length === 1 ? listed[0].id : 0) } : undefined;
  const unlisted = chosen && !listed.some((f) => f.id === chosen.farm && f.turbines.some((t) => t.id === chosen.turbine));
  const controlled = choose && { value: chosen ? placeValue(chosen) : "", onInput: (e: Event) => choose(placeFrom((e.target as HTMLSelectElement).value)) };
  return (
    <select name={name} aria-label="Turbine" required={!none} {...controlled}>
      <option value="">{none ?? "Choose a turbine"}</option>
      {unlisted && <option value={placeValue(chosen)}>{chosen.turbine}{!chosen.farm && " of any farm"}</option>}
      {listed.map((f) => (listed.length === 1 ? <Options farm={f} /> : <optgroup key={f.id} label={`Farm ${f.id} ${f.name ?? ""}`}><Options farm={f} /></optgroup>))}
    </select>
  );
}
