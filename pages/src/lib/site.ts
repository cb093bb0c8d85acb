// What every page knows of the machine that serves it.
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Fleet, Node } from "./types";

export interface Site {
  node: Node;
  fleet?: Fleet;
  atHQ: boolean;
  /** The person may handle alerts and, at headquarters, edit rules. */
  operates: boolean;
}

export const SiteContext = createContext<Site>(undefined!);
export const useSite = () => useContext(SiteContext);
