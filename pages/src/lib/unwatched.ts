// Words for where nothing can ring, which the fleet's answer lists.
import type { Farm } from "./types";
import { numbered, turbinesOf } from "./words";

const reasons = [["uncovered_turbines", "no rule covers"], ["shelved_turbines", "every rule is shelved on"], ["blind_turbines", "no rule that rings is testing"]] as const;

export const countUnwatched = (farm: Farm): number => reasons.reduce((sum, [list]) => sum + (farm[list]?.length ?? 0), 0);

export const isWatchedWhole = (farm: Farm): boolean => !farm.no_rule && !countUnwatched(farm);

/** "farms 2–3", or "turbines 2–3 of farm 1". With a turbine, only that one counts. */
function placesOf(farms: Farm[], listed: (farm: Farm) => number[] | undefined, turbine: number): string | undefined {
  const found = farms.map((farm) => ({ farm, ids: listed(farm)?.filter((id) => !turbine || id === turbine) ?? [] })).filter(({ ids }) => ids.length);
  const { whole = [], part = [] } = Object.groupBy(found, ({ farm, ids }) => (ids.length === farm.turbines ? "whole" : "part"));
  const places = part.map(({ farm, ids }) => `${turbinesOf(farm.id, ids)} of farm ${farm.id}`);
  return [...(whole.length ? [numbered("farm", whole.map(({ farm }) => farm.id))] : []), ...places].join(" and ") || undefined;
}

/** A clause for each reason, such as "no rule covers farm 2". */
export function unwatched(farms: Farm[], turbine = 0): string[] {
  return reasons.flatMap(([list, words]) => {
    const places = placesOf(farms, (farm) => farm[list], turbine);
    return places ? [`${words} ${places}`] : [];
  });
}
