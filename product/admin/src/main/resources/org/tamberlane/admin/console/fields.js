/** The fields of campaigns, orders and advertisers. */
import { isLimited } from "./api.js";
import { el } from "./dom.js";
import {
  choice,
  codes,
  identifier,
  json,
  keyed,
  lines,
  longText,
  money,
  names,
  percentage,
  price,
  record,
  rows,
  segments,
  text,
  time,
  whole,
} from "./editors.js";
import { preview } from "./preview.js";

/** @typedef {import("./editors.js").Kind} Kind */

/** Text that may hold commas, or that the API splits itself. */
const texts = lines();

const targeting = record({
  countries: ["Countries", names],
  blocked_countries: ["Blocked countries", names],
  regions: ["Regions", names],
  cities: ["Cities", names],
  device_types: ["Device types", names],
  operating_systems: ["Operating systems", names],
  properties: ["Sites and apps", texts],
  blocked_properties: ["Blocked sites and apps", texts],
  categories: ["Categories", texts],
  blocked_categories: ["Blocked categories", texts],
  segments: ["Segments", segments],
  blocked_segments: ["Blocked segments", segments],
  audiences: ["Audiences", names],
  blocked_audiences: ["Blocked audiences", names],
  exchanges: ["Exchanges", names],
  deals: ["Deals", names],
  hours_of_week: ["Hours of the week, from 0 on Monday", codes],
});

const caps = rows(record({ impressions: ["Impressions", whole], per: ["Per, such as 24h", text] }), {
  "Add a cap": { impressions: 3, per: "24h" },
});

const media = {
  markup: ["VAST", longText],
  vast_url: ["Or a VAST address", text],
  mimes: ["MIME types", names],
  duration: ["Seconds", whole],
  protocol: ["Protocol's code", whole],
  bitrate: ["Bitrate, kbit/s", whole],
  apis: ["API codes", codes],
};

const BY_TYPE = {
  banner: {
    markup: ["Markup", longText],
    sizes: ["Sizes", names],
    mimes: ["MIME types", names],
    apis: ["API codes", codes],
    banner_type: ["Banner type's code", whole],
  },
  video: {
    ...media,
    sizes: ["Sizes", names],
    linear: ["Linear", choice(true, false)],
    skippable: ["Skippable", choice(false, true)],
  },
  audio: media,
  native: { assets: ["Assets, in JSON", json], link: ["Link", text], impression_trackers: ["Trackers", texts] },
};

const approval = record({
  status: ["Status", choice("pending", "approved", "rejected")],
  adid: ["The exchange's ad id", text],
  ext: ["ext, in JSON", json],
});

/** @type {Kind} */
function creative(value) {
  const { element, read } = record({
    id: [`Id of this ${value.type} ad`, text],
    domain: ["Advertiser's domain", text],
    ...BY_TYPE[value.type],
    click_url: ["Where a click leads", text],
    click_domains: ["Other domains that a click prefix may lead to", texts],
    categories: ["Categories", texts],
    category_taxonomy: ["Their taxonomy's code", whole],
    attributes: ["Attribute codes", codes],
    secure: ["Secure", choice(true, false)],
    language: ["Language", text],
    app_bundle: ["App advertised", text],
    weight: ["Weight", whole],
    preview_url: ["Image for reviewers", text],
    dsa: [
      "DSA disclosure",
      record({
        behalf: ["On behalf of", text],
        paid: ["Paid by", text],
        renders: ["Shown by the ad", choice(false, true)],
      }),
    ],
    exchanges: [
      "Approvals",
      keyed("Exchange", ["Review", approval], { "Add an approval": { value: { status: "pending" } } }),
    ],
  })(value);
  return { element: el("div.stack", element, preview(read)), read };
}

/** The form for one object of a collection, which is new if it is undefined. Times are shown in `zone`. @type {(collection: string, stored: any, zone?: string) => Kind} */
export function formOf(collection, stored, zone = "UTC") {
  const inZone = time(zone);
  const isAdvertiser = collection === "advertisers";
  const isCampaign = collection === "campaigns";
  return record({
    ...(!stored && { id: ["Id", isAdvertiser ? text : identifier] }),
    ...(!stored && !isAdvertiser && { advertiser: ["Advertiser", text] }),
    ...(isCampaign && !stored?.order && { order: ["Order, which can be set once", text] }),
    name: ["Name", text],
    labels: ["Labels, one a line", texts],
    status: ["Status", choice("active", "paused", "archived")],
    daily_budget: ["Daily budget, $", money],
    total_budget: ["Total budget, $", money],
    time_zone: ["Time zone, such as Europe/Berlin", text],
    ...(!isAdvertiser && { start_time: ["Start, in that zone", inZone], end_time: ["End, in that zone", inZone] }),
    ...(isCampaign && {
      pacing: ["Pacing", choice("even", "asap", "flight")],
      bid_cpm: ["Highest bid, $ CPM", price],
      bid_strategy: ["Strategy", choice("fixed", "lowest_cost")],
      min_bid_cpm: ["Lowest bid, $ CPM", price],
      ...(!isLimited() && {
        fee_percent: ["Fee, % of media", percentage],
        fee_cpm: ["Fee, $ CPM", price],
      }),
      bid_model: ["Model", text],
      bid_modifiers: [
        "Modifiers",
        rows(
          record({ factor: ["Factor, 0 to 1", text], targeting: ["Where it applies, one entry a line", targeting] }),
          { "Add a modifier": {} },
        ),
      ],
      seats: ["Seats", keyed("Exchange", ["Seat", text], { "Add a seat": {} })],
    }),
    frequency_caps: ["Frequency caps", caps],
    ...(isCampaign && {
      unknown_users: ["Users with no id, under a cap", choice("skip", "bid")],
      targeting: ["Targeting, one entry a line", targeting],
      creatives: [
        "Creatives",
        rows(creative, Object.fromEntries(Object.keys(BY_TYPE).map((type) => [`Add ${type}`, { type }]))),
      ],
    }),
  });
}
