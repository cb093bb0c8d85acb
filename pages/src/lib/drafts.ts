// What a person has typed and not saved. The browser keeps it for their account, so it outlasts
// leaving the page, signing out and closing the tab.
import { useState } from "preact/hooks";
import { useSite } from "./site";

const prefixOf = (user: string): string => `windsnap draft ${JSON.stringify(user)} `;

/** The draft of a thing, named by its address, and a function that changes it or, with nothing, discards it. */
export function useDraft<T>(address: string): [T | undefined, (draft?: T) => void] {
  const key = prefixOf(useSite().node.you.name) + address;
  const [draft, setDraft] = useState<T | undefined>(() => JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined);
  const keep = (next?: T): void => {
    setDraft(next);
    if (next === undefined) localStorage.removeItem(key);
    else localStorage.setItem(key, JSON.stringify(next));
  };
  return [draft, keep];
}

/** The person's drafts whose addresses begin with some text. */
export function useDrafts<T>(under: string): Map<string, T> {
  const prefix = prefixOf(useSite().node.you.name);
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefix + under)).sort();
  return new Map(keys.map((key) => [key.slice(prefix.length), JSON.parse(localStorage.getItem(key)!)]));
}
