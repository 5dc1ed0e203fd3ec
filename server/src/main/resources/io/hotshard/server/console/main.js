// Obtains a token and polls the serving node for snapshots.

/** @import { ClusterEvent } from "./events.js" */
/** @import { Snapshot } from "./snapshot.js" */
import { Charts } from "./charts.js";
import { createElement, getElement } from "./dom.js";
import { findEvents } from "./events.js";
import { renderHealth, renderSnapshot } from "./views.js";

const SNAPSHOT_VERSION = 5;
const TOKEN_KEY = "token";
/** A node refuses a very long header before it checks the token, and the page would then retry for ever. */
const TOKEN_PATTERN = /^[!-~]{1,256}$/;
const DEFAULT_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const LIVENESS_INTERVAL_MS = 200;
const LIVENESS_TIMEOUT_MS = 1000;
const MAX_EVENTS = 50;

const charts = new Charts();
/** @type {ClusterEvent[]} */
let events = [];
/** @type {Snapshot | undefined} */
let latestSnapshot;

/** Moves a token from the URL fragment, which browsers do not send, to this tab's storage. */
function storeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN_KEY);
  if (token !== null) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname);
  }
}

/** @returns {Promise<string>} */
async function obtainToken() {
  const [form, input] = [getElement("sign-in"), /** @type {HTMLInputElement} */ (getElement("token"))];
  let token;
  while (!TOKEN_PATTERN.test((token = sessionStorage.getItem(TOKEN_KEY) ?? ""))) {
    if (token !== "") {
      getElement("sign-in-error").textContent = "A token has at most 256 printable characters.";
    }
    getElement("dashboard").hidden = true;
    getElement("connection-error").hidden = true;
    renderHealth("", "");
    form.hidden = false;
    input.focus();
    await new Promise((resolve) => {
      form.onsubmit = (event) => {
        event.preventDefault();
        sessionStorage.setItem(TOKEN_KEY, input.value.trim());
        input.value = "";
        resolve(undefined);
      };
      window.onhashchange = resolve;
    });
    storeFragmentToken();
  }
  form.hidden = true;
  return token;
}

/** @param {string} token */
async function refreshDashboard(token) {
  const response = await fetch("/v1/console/snapshot", {
    headers: { authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401 || response.status === 403) {
    sessionStorage.removeItem(TOKEN_KEY);
    getElement("sign-in-error").textContent =
      response.status === 401
        ? "The cluster refused this token."
        : "The console needs the scope monitor, write or admin.";
  } else if (response.ok) {
    await response.json().then(showSnapshot);
  } else {
    throw new Error(`HTTP ${response.status}`);
  }
}

/**
 * A snapshot is also slow while another node is paused, so only a liveness probe shows that the serving node is.
 * @param {string} token
 * @param {AbortSignal} refreshEnd aborted when the snapshot's request has ended
 */
async function monitorServingNode(token, refreshEnd) {
  const error = new Error(`no answer within ${LIVENESS_TIMEOUT_MS} ms`);
  for (await sleep(LIVENESS_INTERVAL_MS); !refreshEnd.aborted; await sleep(LIVENESS_INTERVAL_MS)) {
    const timer = setTimeout(() => refreshEnd.aborted || showConnectionError(error, token), LIVENESS_TIMEOUT_MS);
    // The snapshot's request reports a failed connection.
    await fetch("/health/live", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
      .then((response) => response.text())
      .catch(() => undefined);
    clearTimeout(timer);
  }
}

/** @param {number} durationMs */
function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** @param {Snapshot} snapshot */
function showSnapshot(snapshot) {
  if (snapshot.version !== SNAPSHOT_VERSION) {
    throw new Error(`snapshot version=${snapshot.version} needs a reload of this page`);
  }
  if (snapshot.timeMs !== latestSnapshot?.timeMs) {
    events = [...events, ...findEvents(latestSnapshot ?? snapshot, snapshot)].slice(-MAX_EVENTS);
    charts.addSnapshot(snapshot);
    latestSnapshot = snapshot;
  }
  getElement("connection-error").hidden = true;
  Object.assign(getElement("dashboard"), { hidden: false, className: "" });
  renderSnapshot(snapshot, events);
  charts.drawAll(events);
}

/** @type {(error: unknown, token: string) => void} */
function showConnectionError(error, token) {
  const links = (latestSnapshot?.otherNodeUrls ?? []).map((url) =>
    Object.assign(createElement("a", "", new URL(url).host), {
      href: `${url}/console#${TOKEN_KEY}=${encodeURIComponent(token)}`,
    }),
  );
  const cause = error instanceof Error ? error.message : String(error);
  const banner = getElement("connection-error");
  // Replacing the links at every attempt could swallow a click.
  if (banner.hidden) {
    banner.replaceChildren(
      `This node sends no data (${cause}). Retrying.`,
      links.length > 0 ? " Other nodes:" : "",
      ...links,
    );
  }
  banner.hidden = false;
  getElement("dashboard").className = "stale";
  renderHealth("unavailable", "Disconnected");
}

window.addEventListener("resize", () => latestSnapshot && charts.drawAll(events));
for (;;) {
  storeFragmentToken();
  const token = await obtainToken();
  const intervalMs = latestSnapshot?.intervalMs ?? DEFAULT_INTERVAL_MS;
  const interval = sleep(intervalMs);
  const refreshEnd = new AbortController();
  void monitorServingNode(token, refreshEnd.signal);
  await refreshDashboard(token).catch((/** @type {unknown} */ error) => showConnectionError(error, token));
  refreshEnd.abort();
  if (sessionStorage.getItem(TOKEN_KEY) !== null) {
    await interval;
  }
}
