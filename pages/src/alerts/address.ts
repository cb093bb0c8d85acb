// An alert's page keeps, in its address, the search that it was opened from.
import { query } from "../lib/api";
import type { Alert } from "../lib/types";
import { searchOf, type Search } from "./live";

/** The search of the list, or of the alert's page, that is open. */
export function currentSearch(): Search {
  const params = new URLSearchParams(location.search);
  return searchOf(location.pathname === "/alerts" || location.pathname === "/" ? params : new URLSearchParams(params.get("in") ?? ""));
}

/** A flood opens at its first alert, and working through goes back in time. So its address names the one to go on with. */
export const addressOf = (alert: Pick<Alert, "id">, next?: Alert): string => `/alerts/${alert.id}${query({ in: query(currentSearch()).slice(1), next: next?.id })}`;
