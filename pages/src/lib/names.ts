// The site's own names for its turbines, such as HOT_T10. The frame learns them, and draws every page again when it has.
import type { CatalogFarm } from "./types";

let names = new Map<string, string | undefined>();

export function learnNames(farms: CatalogFarm[]): void {
  names = new Map(farms.flatMap((f) => f.turbines.map((t) => [`${f.id}.${t.id}`, t.name])));
}

export const turbineName = (farm?: number, turbine?: number): string | undefined => names.get(`${farm}.${turbine}`);
