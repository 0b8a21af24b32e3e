/** Calls the admin API. The token lasts as long as the browser's tab. */

const TOKEN = "tamberlane-token";

export class Refusal extends Error {
  /** @param {{status: number, detail: string, current_status?: string, current_version?: number}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.problem = problem;
  }
}

export const isSignedIn = () => sessionStorage.getItem(TOKEN) !== null;
export const signOut = () => sessionStorage.clear();

/** @type {(token: string) => void} */
export const signIn = (token) => sessionStorage.setItem(TOKEN, token.trim());

/** The origins to try, the last that served first. */
let origins = [location.origin];

/** From an address that the fleet does not list, such as a tunnel's, the token goes only where no network can read it. */
const PRIVATE_ORIGIN = /^(https:\/\/|http:\/\/(localhost|127(\.\d+){3}|\[::1]):)/;

/** How long the first node has before all the others are asked too. It leaves a cut most of its 2 s. */
const HEAD_START_MILLIS = { edit: 150, read: 2000 };

/** Nodes that refuse an edit, as in an election, are asked again for this long, and while any other has yet to answer. */
const RETRY_MILLIS = 3000;
const RETRY_GAP_MILLIS = 250;

/** After this long a call is given up, at every node that still has it. */
const CALL_MILLIS = 30_000;

/** A key makes no larger file count once, so that goes to one node, once, for as long as it takes. */
const KEYED_BYTES = 65_536;

/** Whether a node refused the token or its role. A new fleet file may have reached only the others. */
const isDenial = (/** @type {Response | undefined} */ response) =>
  response?.status === 401 || (response?.status === 403 && !response.headers.has("Admin-Role"));

/**
 * The first answer that is neither a 503 nor a denial, or else the last 503, denial or failure. An edit's key makes it count once, however many nodes get it.
 * @type {(path: string, token: string, request: RequestInit) => Promise<Response>}
 */
function fetchAnywhere(path, token, request) {
  const headers = { ...request.headers, Authorization: `Bearer ${token}` };
  if (request.method) {
    headers["Idempotency-Key"] = crypto.getRandomValues(new Uint32Array(4)).join("-");
  }
  if (request.body?.size > KEYED_BYTES) {
    return fetch(`v1/${path}`, { ...request, headers }).catch(() =>
      Promise.reject(new Error("the node did not answer")),
    );
  }
  const retryUntil = performance.now() + (request.method ? RETRY_MILLIS : 0);
  const first = origins[0];
  const deadline = AbortSignal.timeout(CALL_MILLIS);
  /** @type {Map<string, AbortController>} */
  const waiting = new Map();
  /** @type {Set<string>} */
  const failed = new Set();
  /** @type {Response | undefined} */
  let lastResponse;
  let ended = false;
  const goesOn = () => performance.now() < retryUntil || [...waiting.keys()].some((origin) => !failed.has(origin));
  return new Promise((resolve, reject) => {
    function askOthers() {
      for (const origin of origins) {
        if (!ended && !waiting.has(origin) && !failed.has(origin)) ask(origin);
      }
    }

    function end() {
      ended = true;
      for (const other of waiting.values()) other.abort();
      if (lastResponse && !deadline.aborted) {
        resolve(lastResponse);
      } else {
        reject(new Error(deadline.aborted ? "no ledger node answered in time" : "no ledger node can be reached"));
      }
    }

    /** @type {(origin: string) => Promise<void>} */
    async function ask(origin) {
      const abort = new AbortController();
      waiting.set(origin, abort);
      const url = origin === location.origin ? `v1/${path}` : `${origin}/v1/${path}`;
      const signal = AbortSignal.any([abort.signal, deadline]);
      // With its cache in play, a browser keeps an edit waiting behind a read of the same URL.
      const response = await fetch(url, { ...request, headers, signal, cache: "no-store" }).catch(() => undefined);
      waiting.delete(origin);
      if (ended) {
        return;
      }
      const nodes = response?.headers.get("Admin-Nodes")?.split(" ") ?? [];
      // Signing in is a read, and a mistyped token must be reported at once.
      const denied = isDenial(response) && (request.method !== undefined || origin !== first);
      const answered = response !== undefined && response.status !== 503 && !denied;
      if (nodes.length > 0) {
        const safe = nodes.filter((node) => nodes.includes(location.origin) || PRIVATE_ORIGIN.test(node));
        origins = [...new Set([answered ? origin : origins[0], location.origin, ...safe])];
      }
      lastResponse = denied ? (lastResponse ?? response) : (response ?? lastResponse);
      if (answered || deadline.aborted) {
        end();
        return;
      }
      failed.add(origin);
      askOthers();
      if (goesOn()) {
        await new Promise((resume) => setTimeout(resume, RETRY_GAP_MILLIS));
      }
      if (!ended && goesOn()) {
        ask(origin);
      } else if (!ended && waiting.size === 0) {
        end();
      }
    }

    ask(first);
    setTimeout(askOthers, HEAD_START_MILLIS[request.method ? "edit" : "read"]);
  });
}

/** @type {WeakMap<object, string | null>} */
const positions = new WeakMap();

/** Where the ledger stood when it gave this answer, for an edit to send as its fence. */
export const positionOf = (/** @type {object} */ answer) => positions.get(answer);

let role = "";
let limited = false;

/** Whether the last answer said that the token is limited to some advertisers, and so can't see the fleet. */
export const isLimited = () => limited;

/** Whether the last answer said that the token may change nothing. */
export const isReader = () => role === "read";

/** Whether it said that the token may work the stop switch. */
export const isOperator = () => role === "operate";

/** One that succeeded, with its body unread. @type {(path: string, request?: RequestInit) => Promise<Response>} */
async function answerTo(path, request = {}) {
  const token = sessionStorage.getItem(TOKEN) ?? "";
  if (!/^[ -~]+$/.test(token)) {
    throw new Refusal({ status: 401, detail: "an admin token is plain ASCII" });
  }
  const response = await fetchAnywhere(path, token, request);
  if (!/json|csv/.test(response.headers.get("Content-Type"))) {
    throw new Error(`a proxy answered ${response.status}`);
  }
  limited = response.headers.has("Admin-Scope");
  if (!response.ok) {
    throw new Refusal(await response.json());
  }
  role = response.headers.get("Admin-Role") ?? "";
  return response;
}

/** @type {(path: string, request?: RequestInit, parse?: (text: string) => any) => Promise<any>} */
export async function call(path, request, parse = parseJson) {
  const response = await answerTo(path, request);
  const body = parse(await response.text());
  positions.set(body, response.headers.get("Tamberlane-Position"));
  return body;
}

/** Keeps the text of each number that a double would write back otherwise, such as an id in an `ext`. @type {(text: string) => any} */
export const parseJson = (text) =>
  JSON.parse(text, (_, value, context) =>
    typeof value === "number" && context && String(value) !== context.source ? JSON.rawJSON(context.source) : value,
  );

/** The first lines of a report. @type {(path: string, most: number) => Promise<{lines: any[], isCut: boolean}>} */
export async function callLines(path, most) {
  const reader = (await answerTo(path)).body.pipeThrough(new TextDecoderStream()).getReader();
  let lines = [""];
  while (lines.length <= most + 1) {
    const { value, done } = await reader.read().catch(brokeOff);
    if (done) {
      break;
    }
    lines = lines.concat((lines.pop() + value).split("\n"));
  }
  await reader.cancel();
  return { lines: lines.slice(0, Math.min(most, lines.length - 1)).map(parseJson), isCut: lines.length > most + 1 };
}

/** The file is offered only once it is whole. @type {(path: string, name: string) => Promise<void>} */
export async function download(path, name) {
  const href = URL.createObjectURL(await (await answerTo(path)).blob().catch(brokeOff));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), CALL_MILLIS);
}

const brokeOff = () => Promise.reject(new Error("the report broke off. Ask for fewer days, or use the spend command"));
