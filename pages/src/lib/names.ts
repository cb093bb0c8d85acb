// The site's own names for its turbines, such as HOT_T10. The frame learns them, and draws every page again when it has.
import type { CatalogFarm, Turbine } from "./types";

let turbines = new Map<string, Turbine>();

export function learnNames(farms: CatalogFarm[]): void {
  turbines = new Map(farms.flatMap((f) => f.turbines.map((t) => [`${f.id}.${t.id}`, t])));
}

export const turbineName = (farm?: number, turbine?: number): string | undefined => turbines.get(`${farm}.${turbine}`)?.name;

/** Whether a number is that of a met mast, substation or the like. */
export const isStation = (farm?: number, turbine?: number): boolean => Boolean(turbines.get(`${farm}.${turbine}`)?.station);
