// The Admin page.
import type { VNode } from "preact";
import { useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import { People, Tokens } from "./accounts";
import { FarmsSettings } from "./farms";
import { Gateways } from "./gateways";
import { CompanySignIn } from "./provider";
import { Receivers } from "./receivers";
import { Upgrades } from "./upgrades";

export function AdminPage(): VNode {
  useTitle("Admin");
  const { atHQ, node } = useSite();
  if (!atHQ || node.you.role !== "admin") return <p class="empty">This page is for admins, at headquarters.</p>;
  return <><div class="title"><h1>Admin</h1></div><People /><CompanySignIn /><Receivers /><Tokens /><Gateways /><FarmsSettings /><Upgrades /></>;
}
