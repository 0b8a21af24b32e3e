/** What follows from a setting, where the form does not show it. */
import { call, isLimited } from "./api.js";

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

/** @type {(id: string) => Promise<{warning?: string, lookalike?: string}>} */
export async function checkAdvertiser(id) {
  const { matched, campaigns } = await call(`campaign-search?${new URLSearchParams({ q: id, limit: 1 })}`);
  const found = matched === "advertiser" ? campaigns[0].advertiser : undefined;
  const warning = `No campaign has the advertiser “${id}”, so this record limits nothing yet.`;
  return found === id ? {} : { warning: found ? `${warning} Some have “${found}”.` : warning, lookalike: found };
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
