// Where nothing can ring, however well a farm works.
import type { Farm } from "./types";
import { numbered, turbinesOf } from "./words";

export const isWatchedWhole = (farm: Farm): boolean => !farm.no_rule && !farm.uncovered_turbines && !farm.shelved_turbines;

/** "farms 2–3", or "turbines 2–3 of farm 1". With a turbine, only that one counts. */
function placesOf(farms: Farm[], listed: (farm: Farm) => number[] | undefined, turbine: number): string | undefined {
  const found = farms.map((farm) => ({ farm, ids: listed(farm)?.filter((id) => !turbine || id === turbine) ?? [] })).filter(({ ids }) => ids.length);
  const { whole = [], part = [] } = Object.groupBy(found, ({ farm, ids }) => (ids.length === farm.turbines ? "whole" : "part"));
  const places = part.map(({ farm, ids }) => `${turbinesOf(farm.id, ids)} of farm ${farm.id}`);
  return [...(whole.length ? [numbered("farm", whole.map(({ farm }) => farm.id))] : []), ...places].join(" and ") || undefined;
}

/** A clause for each reason, such as "no rule covers farm 2". */
export function unwatched(farms: Farm[], turbine = 0): string[] {
  const uncovered = placesOf(farms, (farm) => farm.uncovered_turbines, turbine), shelved = placesOf(farms, (farm) => farm.shelved_turbines, turbine);
  return [...(uncovered ? [`no rule covers ${uncovered}`] : []), ...(shelved ? [`every rule is shelved on ${shelved}`] : [])];
}
