/** Signs in, picks the page that the address names, and keeps it fresh. */
import { isLimited, isSignedIn, signIn, signOut } from "./api.js";
import { audiencesPage } from "./audiences.js";
import { campaignPage } from "./campaign.js";
import { campaignsPage } from "./campaigns.js";
import { fleetPage } from "./fleet.js";
import { groupPage, groupsPage } from "./groups.js";
import { historyPage } from "./history.js";
import { importPage } from "./import.js";
import { keepUnsettledInView } from "./notices.js";
import { reportsPage } from "./reports.js";
import { settingsPage } from "./settings.js";

/**
 * Keeps one part of a page fresh. While that fails or is overdue, the part is `stale`: its cards are dimmed, and
 * whatever it has marked as a `claim` about the present is hidden.
 * @typedef {{about: string, part: HTMLElement, everyMillis: number, run: () => Promise<void>}} Refresh
 */
/** @typedef {{refreshes: Refresh[], hasUnsavedEdits?: () => boolean, isSaving?: () => boolean}} Page */

const OVERDUE_MILLIS = 3000;
const LEAVE = "Leave this page? Your changes are not saved.";
const COLLECTIONS = ["campaigns", "orders", "advertisers"];

const main = document.querySelector("main");
const trouble = document.getElementById("trouble");
const signInForm = document.getElementById("sign-in");
const tokenField = document.getElementById("token");

/** Counts the pages shown, so that an earlier page's refreshes end. */
let visit = 0;

/** @type {Page | undefined} */
let page;

/** The address of that page. */
let shownHash = "";

/** Pages that were left during a save, by address. A save may be refused, and its form then has the only copy of the edits. @type {Map<string, {page: Page, content: Element[]}>} */
const leftPages = new Map();

/** @type {(left: {page: Page}) => boolean} */
const isUnfinished = ({ page }) => page.isSaving() || page.hasUnsavedEdits();

const hasAnyUnsavedEdits = () => page?.hasUnsavedEdits?.() || [...leftPages.values()].some(isUnfinished);

const mayLeave = () => !page?.hasUnsavedEdits?.() || confirm(LEAVE);

/** What is wrong now, by the work that found it. @type {Map<unknown, string>} */
const troubles = new Map();

function show() {
  if (location.hash.startsWith("#token=")) {
    signIn(decoded(location.hash.slice("#token=".length)));
    history.replaceState(null, "", "#/");
  }
  visit++;
  troubles.clear();
  showTrouble(undefined, undefined);
  if (page?.isSaving?.()) {
    leftPages.set(shownHash, { page, content: [...main.children] });
  }
  page = undefined;
  shownHash = location.hash;
  main.replaceChildren();
  keepUnsettledInView();
  signInForm.hidden = isSignedIn();
  document.querySelector("nav").hidden = !isSignedIn();
  if (!isSignedIn()) {
    document.getElementById("notices").replaceChildren();
    leftPages.clear();
    tokenField.focus();
    return;
  }
  const [, section, id, view] = location.hash.split("/").map(decoded);
  const current =
    document.getElementById(`nav-${{ new: id, import: "campaigns" }[section] ?? section}`) ??
    document.getElementById("nav-fleet");
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab === current ? "page" : null;
  const left = leftPages.get(shownHash);
  leftPages.delete(shownHash);
  if (left && isUnfinished(left)) {
    main.replaceChildren(...left.content);
    page = left.page;
  } else {
    page = pageAt(section, id, view);
  }
  page.refreshes.forEach(keepFresh);
}

/** @type {(section?: string, id?: string, view?: string) => Page} */
function pageAt(section, id, view) {
  if (section === "new" && COLLECTIONS.includes(id)) {
    return settingsPage(main, id);
  }
  if (section === "audiences") {
    return audiencesPage(main);
  }
  if (!COLLECTIONS.includes(section)) {
    return section === "import" ? importPage(main) : section === "spend" ? reportsPage(main, report) : fleetPage(main);
  }
  if (view === "settings") {
    return settingsPage(main, section, id);
  }
  if (section !== "campaigns") {
    return id ? groupPage(main, section, id) : groupsPage(main, section, report);
  }
  return !id ? campaignsPage(main, report) : view === "history" ? historyPage(main, id) : campaignPage(main, id);
}

/** A percent sign that starts no escape stands for itself. @type {(text: string) => string} */
const decoded = (text) => new URLSearchParams(`text=${text.replace(/[+&]/g, encodeURIComponent)}`).get("text");

/** @type {(refresh: Refresh) => Promise<void>} */
async function keepFresh(refresh) {
  const mine = visit;
  let answeredAt = performance.now();
  let failed = false;
  let shownAt = -Infinity;
  const judge = () => {
    const age = performance.now() - answeredAt;
    const overdue = age > refresh.everyMillis + OVERDUE_MILLIS;
    // A hidden tab asks for nothing, so its old figures are dimmed on its return, but are no trouble yet.
    const unanswered = overdue && performance.now() - shownAt > refresh.everyMillis + OVERDUE_MILLIS;
    if (mine === visit) {
      refresh.part.classList.toggle("stale", failed || overdue);
      const seconds = Math.round(age / 1000);
      showTrouble(
        refresh.about,
        unanswered && `no news of ${refresh.about} for ${seconds} s, so what is shown may be old`,
      );
    }
  };
  const judging = setInterval(judge, 250);
  const noteReturn = () => {
    shownAt = performance.now();
    judge();
  };
  document.addEventListener("visibilitychange", noteReturn);
  while (mine === visit) {
    if (!document.hidden) {
      const error = await report(refresh.run(), refresh);
      failed = error !== undefined;
      answeredAt = failed && error.status !== 404 ? answeredAt : performance.now();
      judge();
    }
    await new Promise((resume) => setTimeout(resume, refresh.everyMillis));
  }
  clearInterval(judging);
  document.removeEventListener("visibilitychange", noteReturn);
}

/** Resolves to the work's failure, if any. @type {(work: Promise<void>, source?: unknown) => Promise<any>} */
async function report(work, source = "user") {
  const mine = visit;
  const error = await work.then(
    () => undefined,
    (failure) => failure,
  );
  if (mine === visit) {
    if (error?.status === 401) {
      signOut();
      show();
    }
    const fleetLink = document.getElementById("nav-fleet");
    fleetLink.hidden = isLimited();
    if (isLimited() && fleetLink.ariaCurrent) {
      location.replace("#/campaigns");
    }
    troubles.delete("user");
    showTrouble(source, error?.message);
  }
  return error;
}

/** @type {(source: unknown, text?: string | false) => void} */
function showTrouble(source, text) {
  if (text) {
    troubles.set(source, `${text[0].toUpperCase()}${text.slice(1)}.`);
  } else {
    troubles.delete(source);
  }
  trouble.textContent = [...new Set(troubles.values())].join(" ");
  trouble.hidden = troubles.size === 0;
}

signInForm.onsubmit = (event) => {
  event.preventDefault();
  signIn(tokenField.value);
  tokenField.value = "";
  show();
};
document.getElementById("sign-out").onclick = () => {
  if (!hasAnyUnsavedEdits() || confirm(LEAVE)) {
    signOut();
    show();
  }
};
addEventListener("hashchange", (event) => (mayLeave() ? show() : history.pushState(null, "", event.oldURL)));
addEventListener("beforeunload", (event) => hasAnyUnsavedEdits() && event.preventDefault());
show();
