/** The audiences, whether each is in force, and the live ones' pixels. */
import { call } from "./api.js";
import { el, fill, pill, set, table } from "./dom.js";
import { count } from "./format.js";
import { localTime } from "./zones.js";

/** @type {(time: string | number) => string} */
const inUtc = (time) => localTime(time, "UTC").replace("T", " ");

/** A live audience's size is exact up to here. */
const COUNTED_MEMBERS = 256;

/** @type {(ready: boolean) => HTMLElement} */
const state = (ready) => (ready ? pill("green", "in force") : pill("amber", "not in force yet"));

/** @type {(audience: any) => string} */
const notes = ({ waiting_for, warning }) =>
  [waiting_for.length > 0 && `It waits for ${waiting_for.join(", ")}.`, warning].filter(Boolean).join(" ");

/** @type {(audience: any) => HTMLElement} */
function pixel({ id, pixel_url }) {
  const field = set(el("input"), { readonly: "", "aria-label": `The pixel of ${id}`, value: pixel_url ?? "" });
  field.onfocus = () => field.select();
  return field;
}

/** @type {(audience: any) => import("./dom.js").Child[]} */
const liveRow = (audience) => [
  audience.id,
  audience.advertiser,
  `${audience.additions > COUNTED_MEMBERS ? "about " : ""}${count(audience.members)}`,
  audience.member_ttl,
  state(audience.ready),
  pixel(audience),
  notes(audience),
];

/** @type {(audience: any) => import("./dom.js").Child[]} */
const row = ({ id, members, ready, waiting_for, uploaded_at, expires_in_seconds: left, warning }) => [
  id,
  count(members),
  left === 0 ? pill("bad", "expired") : state(ready),
  inUtc(uploaded_at),
  left === undefined ? "Never" : left === 0 ? "–" : inUtc(Date.now() + 1000 * left),
  notes({ waiting_for, warning }),
];

/** @type {(root: HTMLElement) => import("./main.js").Page} */
export function audiencesPage(root) {
  const part = el("div.card");
  async function run() {
    const { audiences } = await call("audiences");
    // A new table would take a pixel away from whoever is copying it.
    if (part.contains(document.activeElement)) {
      return;
    }
    const live = audiences.filter((each) => each.member_ttl);
    const uploaded = audiences.filter((each) => !each.member_ttl);
    fill(
      part,
      audiences.length === 0 &&
        el(
          "p.muted",
          "There is none yet. The command “tamberlane audiences import” uploads one, and PUT /v1/audiences/ID makes a live one.",
        ),
      live.length > 0 && el("h2", "Live"),
      live.length > 0 &&
        table(["Id", "Advertiser", "Members", "Each stays for", "State", "Pixel", "Notes"], live.map(liveRow)),
      uploaded.length > 0 && el("h2", "Uploaded"),
      uploaded.length > 0 &&
        table(["Id", "Members", "State", "Uploaded, UTC", "Expires, UTC", "Notes"], uploaded.map(row)),
    );
  }
  fill(root, el("h1", "Audiences"), part);
  return { refreshes: [{ about: "the audiences", part, everyMillis: 10_000, run }] };
}
