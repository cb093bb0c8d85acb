// What every page knows of the machine that serves it.
import { createContext, type VNode } from "preact";
import { useContext } from "preact/hooks";
import type { CatalogFarm, Fleet, Node } from "./types";

export interface Site {
  node: Node;
  fleet?: Fleet;
  /** The farms that the machine speaks for, with their turbines. */
  farms: CatalogFarm[];
  atHQ: boolean;
  /** The machine has stopped answering. */
  dead: boolean;
  /** The person may handle alerts. */
  operates: boolean;
  /** The person may try rules and, at headquarters, edit them. */
  writesRules: boolean;
  /** Opens a dialog, or closes it. It stays open even if the live row that asked for it moves or goes. */
  showDialog(dialog?: VNode): void;
}

export const SiteContext = createContext<Site>(undefined!);
export const useSite = () => useContext(SiteContext);
