import { chart } from "./chart.js";
import { byId, html, whole } from "./page.js";

const SERVERS_SHOWN = 8;
const SEARCHES_SHOWN = 6;

export const millis = (time) => `${time < 100 ? time.toFixed(1) : whole(time)} ms`;
const percent = (share) => `${whole(100 * share)}%`;
const perSecond = (rate) => `${rate > 0 && rate < 10 ? rate.toFixed(1) : whole(rate)}/s`;

// A figure at or past its limit marks the server as slow.
const COLUMNS = [
  { name: "Late", key: "late_ms", format: millis, limit: 10, note: "How long after the median server it answers" },
  { name: "Covered", key: "covered_per_s", format: perSecond, limit: 1, note: "Frames that neighbours answered for it" },
  { name: "Stalled", key: "stalled_share", format: percent, limit: 0.05, note: "The part of the time that it was stopped" },
  { name: "CPU/search", key: "cpu_us_per_search", format: (micros) => `${whole(micros)} µs`, note: "For one cheap search" },
  { name: "Costly", key: "costly_cores", format: (cores) => `${cores.toFixed(2)} cores`, note: "CPU that goes to costly searches" },
  { name: "Covers", key: "covers_per_s", format: perSecond, note: "Searches that it answered for neighbours" },
  { name: "Heap", key: "heap_used_bytes", format: (bytes, server) => percent(bytes / server.heap_max_bytes), note: "In use" },
  { name: "Disk free", key: "disk_free_bytes", format: (bytes) => `${(bytes / 2 ** 30).toFixed(1)} GiB`, note: "Where its data is" },
];

const trouble = (server) => Math.max(...COLUMNS.map(({ key, limit }) => (server[key] ?? 0) / (limit ?? Infinity)));

export const isSlow = (server) => trouble(server) >= 1;

export function showVitals(servers) {
  const worstFirst = servers.toSorted((a, b) => trouble(b) - trouble(a) || (b.cpu_us_per_search ?? 0) - (a.cpu_us_per_search ?? 0));
  const cell = (server, { key, format, limit }) =>
    html("td", { class: server[key] >= limit ? "high" : "" }, server[key] == null ? "–" : format(server[key], server));
  const rows = worstFirst
    .slice(0, SERVERS_SHOWN)
    .map((server) => html("tr", {}, html("td", {}, server.name), ...COLUMNS.map((column) => cell(server, column))));
  const head = html("tr", {}, html("th", {}, "Server"), ...COLUMNS.map(({ name, note }) => html("th", { title: note }, name)));
  byId("vitals").replaceChildren(html("table", { class: "figures" }, head, ...rows));
}

/** Costly searches come first, as the likely cause of the others. */
export function showSlowSearches(searches, failure) {
  if (!searches?.length) {
    byId("slow").replaceChildren(html("p", { class: "quiet" }, failure ? `Not shown: ${failure.message}` : "None was slow."));
    return;
  }
  const entry = ({ took_millis, costly, outcome, router, last_server, epoch_millis, search }) => {
    const facts = [costly ? "costly" : "cheap", outcome, new Date(epoch_millis).toLocaleTimeString(), router, last_server && `waited for ${last_server}`];
    const heading = html("summary", {}, html("b", {}, millis(took_millis)), ` ${facts.filter(Boolean).join(" · ")} `, html("code", {}, search));
    return html("details", {}, heading, html("code", {}, search));
  };
  // An entry that someone has opened must not close under them.
  if (!byId("slow").querySelector("[open]")) {
    byId("slow").replaceChildren(...searches.toSorted((a, b) => b.costly - a.costly).slice(0, SEARCHES_SHOWN).map(entry));
  }
}

export function showTraffic(history) {
  const points = (field) => history.map(({ seconds_ago, searches }) => ({ secondsAgo: seconds_ago, value: searches[field] }));
  const latency = { name: "Search time", height: 130, floor: 0, format: (time) => `${whole(time)} ms`, below: points("p50_ms") };
  const rate = { name: "Searches a second", height: 80, floor: 0, format: whole, below: points("failed_per_s") };
  byId("latency-chart").replaceChildren(chart(points("p99_ms"), latency));
  byId("rate-chart").replaceChildren(chart(points("per_s"), rate));
}
