/** What follows from a setting, where the form does not show it. */
import { call, isLimited } from "./api.js";
import { dollars } from "./format.js";

/** Of a save that made `saved` of `before`. @type {(before: any, entered: any, saved: any) => string[]} */
export function effectsOfSave(before, entered, saved) {
  const resets = (entered.creatives ?? []).flatMap((/** @type {any} */ ad) => {
    const reviews = saved.creatives.find((/** @type {any} */ each) => each.id === ad.id)?.exchanges;
    const reset = Object.keys(reviews ?? {}).filter(
      (exchange) => reviews[exchange].status === "pending" && ad.exchanges?.[exchange]?.status !== "pending",
    );
    return reset.length > 0
      ? [`The ad ${ad.id} has changed, so its review is pending again at ${reset.join(", ")}.`]
      : [];
  });
  const moves = saved.creatives && before.time_zone !== saved.time_zone ? [moveTo(saved.time_zone)] : [];
  return [...resets, ...moves, ...(saved.warnings ?? []).map((/** @type {any} */ warning) => warning.detail)];
}

/** @type {(zone: string) => string} */
export const moveTo = (zone) => `It moves to ${zone} when its current day ends.`;

/** @type {(id: string) => Promise<string | undefined>} */
export async function warningOfAdvertiser(id) {
  const { matched, campaigns } = await call(`campaign-search?${new URLSearchParams({ q: id, limit: 1 })}`);
  const found = matched === "advertiser" ? campaigns[0].advertiser : undefined;
  const warning = `No campaign has the advertiser “${id}”, so this record limits nothing yet.`;
  return found === id ? undefined : found ? `${warning} Some have “${found}”.` : warning;
}

/** What a campaign has spent counts against the order that it joins. @type {(id: string, orderId: string) => Promise<string[]>} */
export async function questionsAboutJoining(id, orderId) {
  const path = `orders/${encodeURIComponent(orderId)}`;
  const order = await call(path).catch((error) => (error.status === 404 ? undefined : Promise.reject(error)));
  if (!order) {
    return [];
  }
  const [own, its] = await Promise.all([call(`campaigns/${encodeURIComponent(id)}/money`), call(`${path}/spend`)]);
  return [
    ["total budget", order.total_budget, its.total_charged, own.charged_all_days, ""],
    ["daily budget", order.daily_budget, its.charged, own.charged, " for today"],
  ]
    .filter(([, budget, spent, joins]) => budget && joins > 0 && Number(spent) + Number(joins) >= Number(budget))
    .slice(0, 1)
    .map(
      ([label, budget, , joins, until]) =>
        `The ${dollars(joins)} that ${id} has been charged uses up the ${label} of ${orderId}, which is ${dollars(budget)}. That stops all its campaigns${until}, and ${id} can't leave it again. Add it?`,
    );
}

/** Of a campaign, order or advertiser. @type {(stored: any) => Promise<string | undefined>} */
export async function warningOfCaps(stored) {
  if (!stored.frequency_caps?.length) {
    return undefined;
  }
  if (isLimited()) {
    return "Frequency caps stop bids on a fleet with no profiles node, and this token can't see whether there is one.";
  }
  const { nodes } = await call("nodes");
  return nodes.some((/** @type {any} */ node) => node.role === "profiles")
    ? undefined
    : "It has frequency caps, and the fleet has no profiles node. Campaigns under them don't bid, unless they bid on users with no id.";
}
