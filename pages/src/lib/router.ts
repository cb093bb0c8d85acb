// The address bar as state. Links within the pages change it without a reload.
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { useSite } from "./site";

export function go(to: string, replace = false) {
  const moved = new URL(to, location.href).pathname !== location.pathname;
  if (!replace) history.replaceState({ scrollY }, "");
  history[replace ? "replaceState" : "pushState"](null, "", to);
  dispatchEvent(new PopStateEvent("popstate"));
  if (moved) scrollTo(0, 0);
}

type Values = Record<string, string | number | undefined>;

/**
 * Keeps part of a page's state in the address, so that a link or a reload has it too. Undefined takes a parameter out.
 * It is put back after Back, or a link to the same page, since those change the address and not the state.
 */
export function useRemembered(values: Values): void {
  const [path] = useState(location.pathname);
  useLayoutEffect(() => {
    const restate = (): void => {
      if (location.pathname === path) remember(values);
    };
    restate();
    addEventListener("popstate", restate);
    return () => removeEventListener("popstate", restate);
  }, [JSON.stringify(values)]);
}

function remember(values: Values): void {
  const address = new URL(location.href);
  for (const [name, value] of Object.entries(values)) {
    if (value === undefined) address.searchParams.delete(name);
    else address.searchParams.set(name, String(value));
  }
  history.replaceState(history.state, "", address);
}

/** Goes back to where a page was left, once it has loaded that far. A browser tries only at once. */
function restorePlace(e: PopStateEvent): void {
  const y = e.state?.scrollY;
  if (!y) return;
  const growth = new ResizeObserver(() => {
    scrollTo(0, y);
    if (scrollY >= y - 1) growth.disconnect();
  });
  growth.observe(document.body);
  for (const event of ["wheel", "pointerdown", "keydown", "popstate"]) addEventListener(event, () => growth.disconnect(), { once: true });
}

function follow(e: MouseEvent) {
  const link = (e.target as Element).closest("a");
  const plain = !(e.button || e.ctrlKey || e.metaKey || e.shiftKey || e.altKey);
  if (link && plain && !link.target && /^\/(?!api\/|assets\/)/.test(link.getAttribute("href") ?? "")) {
    e.preventDefault();
    go(link.href);
  }
}

export function useAddress(): URL {
  const [href, setHref] = useState(location.href);
  useEffect(() => {
    const changed = () => setHref(location.href);
    addEventListener("popstate", changed);
    addEventListener("popstate", restorePlace);
    addEventListener("click", follow);
    changed();
    return () => {
      removeEventListener("popstate", changed);
      removeEventListener("popstate", restorePlace);
      removeEventListener("click", follow);
    };
  }, []);
  return new URL(href);
}

/** Names the tab. A page that is out of date says so there, because its tab may be all that is in sight. */
export function useTitle(title: string, stale = false) {
  const shown = useSite()?.dead || stale ? "Not live" : title;
  useEffect(() => void (document.title = `${shown} · windsnap`), [shown]);
}
