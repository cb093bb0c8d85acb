// An alert's page keeps, in its address, the search that it was opened from.
import { query } from "../lib/api";
import type { Alert } from "../lib/types";
import { searchOf, type Search } from "./live";

/** The search of the list, or of the alert's page, that is open. */
export function currentSearch(): Search {
  const params = new URLSearchParams(location.search);
  return searchOf(location.pathname === "/alerts" || location.pathname === "/" ? params : new URLSearchParams(params.get("in") ?? ""));
}

export const addressOf = (alert: Alert): string => `/alerts/${alert.id}${query({ in: query(currentSearch()).slice(1) })}`;
