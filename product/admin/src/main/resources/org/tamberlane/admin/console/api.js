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
export const signOut = () => sessionStorage.removeItem(TOKEN);

/** @type {(token: string) => void} */
export const signIn = (token) => sessionStorage.setItem(TOKEN, token.trim());

/** The origins to try, the last that served first. */
let origins = [location.origin];

/** From an address that the fleet does not list, such as a tunnel's, the token goes only where no network can read it. */
const PRIVATE_ORIGIN = /^(https:\/\/|http:\/\/(localhost|127(\.\d+){3}|\[::1]):)/;

/** How long a node may be silent before the next is asked as well. A node with no majority refuses an edit in 0.5 s. */
const NEXT_NODE_MILLIS = { edit: 500, read: 2000 };

/** After this long a call is given up, at every node that still has it. */
const CALL_MILLIS = 30_000;

/**
 * The first answer that is not a 503, or else the last 503 or failure. While a node keeps silent, those that failed are asked
 * again in turn. An edit's key makes it count once, however many nodes get it.
 * @type {(path: string, token: string, request: RequestInit) => Promise<Response>}
 */
function fetchAnywhere(path, token, request) {
  const headers = { Authorization: `Bearer ${token}` };
  if (request.method) {
    headers["Idempotency-Key"] = crypto.getRandomValues(new Uint32Array(4)).join("-");
  }
  const deadline = AbortSignal.timeout(CALL_MILLIS);
  /** @type {Set<AbortController>} */
  const waiting = new Set();
  /** @type {Set<string>} */
  const tried = new Set();
  /** @type {string[]} */
  const failed = [];
  /** @type {Response | undefined} */
  let lastResponse;
  let timer = 0;
  let ended = false;
  const untried = () => origins.find((each) => !tried.has(each));
  return new Promise((resolve, reject) => {
    function askNext() {
      clearTimeout(timer);
      timer = setTimeout(askNext, NEXT_NODE_MILLIS[request.method ? "edit" : "read"]);
      const origin = untried() ?? failed.shift();
      if (origin) {
        ask(origin);
      }
    }

    /** @type {(origin: string) => Promise<void>} */
    async function ask(origin) {
      const abort = new AbortController();
      tried.add(origin);
      waiting.add(abort);
      const url = origin === location.origin ? `v1/${path}` : `${origin}/v1/${path}`;
      const signal = AbortSignal.any([abort.signal, deadline]);
      // With its cache in play, a browser keeps an edit waiting behind a read of the same URL.
      const outcome = await fetch(url, { ...request, headers, signal, cache: "no-store" }).catch((error) => error);
      waiting.delete(abort);
      if (ended) {
        return;
      }
      const isResponse = outcome instanceof Response;
      const nodes = (isResponse && outcome.headers.get("Admin-Nodes")?.split(" ")) || [];
      const answered = isResponse && outcome.status !== 503;
      if (nodes.length > 0) {
        const safe = nodes.filter((node) => nodes.includes(location.origin) || PRIVATE_ORIGIN.test(node));
        origins = [...new Set([answered ? origin : origins[0], location.origin, ...safe])];
      }
      lastResponse = isResponse ? outcome : lastResponse;
      ended = answered || deadline.aborted || (waiting.size === 0 && !untried());
      if (ended) {
        clearTimeout(timer);
        for (const other of waiting) other.abort();
        if (lastResponse && !deadline.aborted) {
          resolve(lastResponse);
        } else {
          reject(deadline.reason ?? outcome);
        }
      } else {
        failed.push(origin);
        if (untried()) askNext();
      }
    }

    askNext();
  });
}

/** @type {(path: string, request?: RequestInit) => Promise<any>} */
export async function call(path, request = {}) {
  const token = sessionStorage.getItem(TOKEN) ?? "";
  if (!/^[ -~]+$/.test(token)) {
    throw new Refusal({ status: 401, detail: "an admin token is plain ASCII" });
  }
  const response = await fetchAnywhere(path, token, request);
  if (!response.headers.get("Content-Type")?.includes("json")) {
    throw new Error(`a proxy answered ${response.status}`);
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Refusal(body);
  }
  return body;
}
