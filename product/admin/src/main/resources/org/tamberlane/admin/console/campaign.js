/** One campaign's page: spend against plan, where its money is, its funnel, and its controls. */
import { call } from "./api.js";
import { bar, bars, planChart } from "./charts.js";
import { moveTo } from "./consequences.js";
import { campaignControls } from "./controls.js";
import { el, figure, fill, link, statusPill } from "./dom.js";
import { clock, count, dollars, percent } from "./format.js";

/** @type {(root: HTMLElement, id: string) => import("./main.js").Page} */
export function campaignPage(root, id) {
  const path = `campaigns/${encodeURIComponent(id)}`;
  const heading = el("div.stack");
  const body = el("div.stack");
  const controls = campaignControls(id, path, show);
  /** @type {any} */
  let campaign;
  let zoneRules = "";
  let hasEnded = false;

  /**
   * An answer that was asked for after all that is shown counts whatever its version, since a restore takes versions back.
   * @type {(fresh: any, isLatest?: boolean) => void}
   */
  function show(fresh, isLatest = false) {
    if (!isLatest && campaign && fresh.version < campaign.version) {
      return;
    }
    if (campaign && fresh.status !== campaign.status) {
      for (const outdated of body.querySelectorAll(".verdict")) outdated.remove();
    }
    campaign = fresh;
    controls.follow(campaign);
    const facts = [
      campaign.name,
      campaign.advertiser,
      `${dollars(campaign.bid_cpm)} CPM`,
      campaign.fee_percent && `${Number(campaign.fee_percent)}% fee`,
      campaign.fee_cpm && `${dollars(campaign.fee_cpm)} CPM fee`,
      `${campaign.pacing} pacing`,
      campaign.time_zone + zoneRules,
    ];
    fill(
      heading,
      el(
        "div",
        el(
          "div.row",
          el("h1", id),
          statusPill(campaign.status, hasEnded && "ended"),
          el(
            "div.row.actions",
            link("Settings", "campaigns", id, "settings"),
            link("History", "campaigns", id, "history"),
            campaign.order && link("Its order", "orders", campaign.order),
          ),
        ),
        el("p.muted", facts.filter(Boolean).join("  ·  ")),
      ),
    );
  }

  fill(root, el("div.row.apart", heading, controls.element), controls.outcome, body);

  async function refresh() {
    const before = campaign;
    const [fresh, money, funnel] = await Promise.all([call(path), call(`${path}/money`), call(`${path}/funnel`)]);
    zoneRules = funnel.time_zone_edition ? ` (rules of ${funnel.time_zone_edition})` : "";
    hasEnded = funnel.problems.some((/** @type {any} */ problem) => problem.code === "ended");
    show(fresh, campaign === before);
    if (fresh.status !== campaign.status) {
      // These were read before the user's own edit.
      return;
    }
    const zone = money.day_time_zone ?? campaign.time_zone;
    fill(
      body,
      ...verdict(funnel),
      zone !== campaign.time_zone &&
        el("p.banner.blue", `${moveTo(campaign.time_zone)} Until then its hours, and the times here, are in ${zone}.`),
      ...(funnel.shortfall ? [el("p.banner.amber.shortfall", funnel.shortfall.detail)] : []),
      ...funnel.warnings.map((/** @type {any} */ warning) => el("p.banner.violet.warning", warning.detail)),
      el("div.split", spendCard(money, campaign, funnel, zone), moneyCard(money, campaign, funnel)),
      funnelCard(funnel, campaign.pacing, zone),
    );
  }
  return {
    refreshes: [{ about: "this campaign", part: body, everyMillis: 2000, run: refresh }],
    hasUnsavedEdits: controls.hasUnsavedEdits,
  };
}

/** @type {(funnel: any) => HTMLElement[]} */
function verdict(funnel) {
  return funnel.problems.length > 0
    ? funnel.problems.map((/** @type {any} */ problem) => el("p.banner.amber.verdict.claim", problem.detail))
    : [el(`p.banner.verdict.claim.${funnel.state === "not_bidding" ? "blue" : funnel.state}`, funnel.summary)];
}

/** @type {(money: any, campaign: any, funnel: any, zone: string) => HTMLElement} */
function spendCard(money, campaign, funnel, zone) {
  return el(
    "section.card",
    el(
      "div.row.apart",
      el("h2", `Spend against plan, ${money.day}`),
      el("div.row.muted", el("span.key.amber", "Charged now"), money.plan.length > 0 && el("span.key.blue", "Plan")),
    ),
    el(
      "div.row.apart",
      figure("Charged", dollars(money.charged)),
      figure("Planned by now", money.planned ? dollars(money.planned) : "No plan"),
      money.paced_cpm &&
        figure(funnel.state === "bidding" ? "Bidding now, CPM" : "Would bid, CPM", dollars(money.paced_cpm)),
      money.paid_cpm && figure("Paid today, CPM", dollars(money.paid_cpm)),
      figure("Of today's budget", percent(Number(money.charged), Number(money.budget))),
      figure(
        "Charged on all days",
        dollars(money.charged_all_days) + (campaign.total_budget ? ` of ${dollars(campaign.total_budget)}` : ""),
      ),
    ),
    planChart(money, zone),
  );
}

/** Less than this is rounding. */
const LEAST_DOLLARS = 0.00005;

/** @type {(money: any, campaign: any, funnel: any) => HTMLElement} */
function moneyCard(money, campaign, { binding_budget: binding }) {
  const parts = [
    ["Charged", money.charged, "amber"],
    ["Awaiting outcome", money.awaiting_outcome, "violet"],
    ...Object.entries(money.leased).map(([region, amount]) => [`Leased to ${region}`, amount, "blue"]),
    ["Free", money.free, "grey"],
    ...(Number(money.refused) > 0 ? [["Billed too late, and refused", money.refused, "bad"]] : []),
  ].map(([label, amount, tone]) => ({ label, value: Number(amount), tone }));
  const sum = () => parts.reduce((all, part) => all + part.value, 0);
  const totalLeft = Number(campaign.total_budget ?? Infinity) - Number(money.charged_all_days) + Number(money.charged);
  const groups = campaign.order ? "order's or advertiser" : "advertiser";
  for (const [label, most] of [
    ["Beyond its total budget", Number(money.budget) - totalLeft],
    [
      `Beyond what its ${binding.of === "campaign" ? groups : binding.of}'s budget leaves it`,
      Number(money.own_free) - Number(money.free),
    ],
    ["Written off, or held for another day", Infinity],
  ]) {
    const value = Math.min(most, Number(money.budget) - sum());
    if (value >= LEAST_DOLLARS) {
      parts.push({ label, value, tone: "bad" });
    }
  }
  const over = sum() - Number(money.budget);
  const all = bar(parts, sum());
  all.classList.add("tall");
  return el(
    "section.card.money",
    el("h2", "Where its money is"),
    figure("Today's budget", dollars(money.budget)),
    all,
    ...parts.map((part) =>
      el("div.row.apart", el(`span.key.muted.${part.tone}`, part.label), el("span", dollars(part.value))),
    ),
    over >= LEAST_DOLLARS &&
      el(
        "p.banner.amber",
        `These come to ${dollars(over)} more than the budget. Bids sent before a cut can't be recalled, nor can wins that are billed late. No more is bid.`,
      ),
    Number(money.held_long) > 0 &&
      el("p.muted", `${dollars(money.held_long)} of its held money waits for exchanges that may bill hours later.`),
    Number(money.written_off) > 0 &&
      el(
        "p.muted",
        `${dollars(money.written_off)} of today's wins were written off, and not charged. They still count as won.`,
      ),
    Number(money.refused_earlier) > 0 &&
      el(
        "p.muted",
        `${dollars(money.refused_earlier)} of earlier days' wins were refused today, within their budgets.`,
      ),
  );
}

/** @type {(funnel: any, pacing: string, timeZone: string) => HTMLElement} */
function funnelCard(funnel, pacing, timeZone) {
  const stages = [
    ["Matched", funnel.matched, "blue"],
    ...(funnel.inactive > 0 ? [["While paused", funnel.inactive, "grey"]] : []),
    ...(funnel.unknown_user > 0 ? [["No usable user id", funnel.unknown_user, "grey"]] : []),
    ...(funnel.no_profile > 0 ? [["No profile from the store", funnel.no_profile, "bad"]] : []),
    ...(funnel.capped > 0 ? [["At a frequency cap", funnel.capped, "grey"]] : []),
    ["Outbid by our other campaigns", funnel.outbid, "grey"],
    [pacing === "asap" ? "Waiting for money" : "Paced", funnel.paced, "grey"],
    ["Out of money", funnel.out_of_money, "bad"],
    ["Bid", funnel.bid, "amber"],
    ["Won", funnel.won, "green"],
  ].map(([label, value, tone]) => ({ label, value, text: count(value), tone }));
  return el(
    "section.card.funnel",
    el(
      "div.row.apart",
      el("h2", "Funnel"),
      el(
        "span.muted",
        `Impressions since ${clock(funnel.since, timeZone)}, and all of today's wins. Matches that did not bid are sampled.`,
      ),
    ),
    !funnel.complete &&
      el(
        "p.banner.amber",
        "This node has not heard from every region all that time, so the true counts may be higher.",
      ),
    bars(stages, Math.max(funnel.matched, funnel.won)),
  );
}
