import { chart } from "./chart.js";
import { heatMap, legend } from "./heat-map.js";
import { ask, byId, html, whole } from "./page.js";
import { startSearch } from "./search.js";
import { isSlow, millis, showSlowSearches, showTraffic, showVitals } from "./vitals.js";

const REFRESH_MILLIS = 2000;
const NAMES_SHOWN = 10;
const times = (ratio) => `${ratio.toFixed(2)}x`;

async function refresh() {
  const [status, balance, heat, slow] = await Promise.allSettled([
    ask("/_evenkeel/status"),
    ask("/_evenkeel/balance?size=1"),
    ask("/_evenkeel/balance/heatmap?words=30&rows=40"),
    ask("/_evenkeel/slow"),
  ]);
  showSlowSearches(slow.value?.searches, slow.reason);
  if (status.value) {
    const failure = balance.reason ?? heat.reason;
    showStatus(status.value, balance.value, failure ? [`The balance is out of date: ${failure.message}`] : []);
  } else {
    showHealth("no answer", [`The router does not answer, so this page is out of date: ${status.reason.message}`]);
  }
  if (balance.value) {
    showHistory(balance.value.history);
  }
  if (heat.value) {
    byId("heat-map").replaceChildren(heatMap(heat.value));
  }
}

function showStatus(status, balance, troubles) {
  const silent = balance?.missing ?? [];
  const missing = silent.length ? [`Not answering: ${names(silent)}.`] : [];
  showHealth(status.health, [...status.problems, ...missing, ...troubles]);
  byId("summary").textContent = `cluster ${status.cluster}, map version ${status.map_version}`;
  byId("figures").replaceChildren(...indexFigures(status, balance), ...trafficFigures(status));
  showVitals(status.servers);
  showTraffic(status.history);
  showServers(status.servers, new Set(silent));
  byId("coordinators").textContent = status.coordinators.map(({ name, detail }) => `${name}: ${detail}`).join(" · ");
}

function showHealth(health, problems) {
  byId("health").textContent = health;
  byId("health").className = `badge ${health}`;
  byId("problems").replaceChildren(...problems.map((problem) => html("li", {}, problem)));
}

function indexFigures({ index, servers, uncounted_shares }, balance) {
  const worst = balance?.worst;
  const listings = servers.reduce((sum, server) => sum + (server.listings ?? 0), 0);
  const silent = servers.filter((server) => server.listings == null).length;
  const why = silent ? `no count from ${whole(silent)} of ${whole(servers.length)} servers` : "neighbours answer for some";
  return [
    index && (silent || uncounted_shares)
      ? figure("Listings", "unknown", String, why)
      : figure("Listings", index ? listings : null, whole, index ? `served from ${index}` : "no index"),
    figure("Worst word", worst?.ratio, times, worst ? `${worst.word} on ${worst.server}` : "none is tracked"),
    figure("Tracked words", balance?.tracked, whole, "the limit is 1.3x"),
    figure("Listings moved", balance?.moved, whole, "so far"),
  ];
}

function trafficFigures({ history }) {
  const now = history.at(-1);
  const through = now ? `through ${now.routers} ${now.routers === 1 ? "router" : "routers"}` : "no reports yet";
  return [
    figure("Searches/s", now?.searches.per_s, whole, through),
    figure("Writes/s", now?.writes.per_s, whole, `p99 ${millis(now?.writes.p99_ms ?? 0)}`),
    figure("Search p99", now?.searches.p99_ms, millis, `median ${millis(now?.searches.p50_ms ?? 0)}`),
  ];
}

function figure(name, value, format, note) {
  const text = value == null ? "–" : format(value);
  return html("div", {}, html("dt", {}, name), html("dd", {}, text), html("dd", { class: "quiet", title: note }, note));
}

function showServers(all, silent) {
  const servers = all.map((server) => ({ ...server, state: stateOf(server, silent) })).filter(({ state }) => state !== "gone");
  const slow = new Set(servers.filter((server) => server.state === "up" && isSlow(server)));
  const byState = Object.entries({ ...Object.groupBy(servers, ({ state }) => state), slow: [...slow] }).filter(([, some]) => some.length);
  byId("server-counts").textContent = byState
    .map(([state, some]) => `${whole(some.length)} ${state}` + (state === "up" ? "" : ` (${names(some.map(({ name }) => name))})`))
    .join(" · ");
  byId("servers").className = servers.length > 200 ? "many" : "";
  byId("servers").replaceChildren(
    ...servers.map((server) => {
      const state = slow.has(server) ? "slow" : server.state;
      return html("span", { class: state, title: `${server.name}: ${state}, on ${server.machine} in ${server.zone}` });
    }),
  );
}

function stateOf(server, silent) {
  const state = server.state.toLowerCase();
  if (state !== "up") {
    return server.retired ? "retired" : state;
  }
  if (silent.has(server.name)) {
    return "silent";
  }
  if (server.filling || server.returning) {
    return "filling";
  }
  return server.in_sync_groups < server.groups ? "catching-up" : "up";
}

function showHistory(history) {
  const points = (field) => history.map((sample) => ({ secondsAgo: sample.seconds_ago, value: sample[field] }));
  const ratios = points("ratio").filter(({ value }) => value > 0);
  byId("worst-chart").replaceChildren(chart(ratios, { name: "Worst word", height: 130, floor: 1, limit: 1.3, format: times }));
  byId("moved-chart").replaceChildren(chart(points("moved"), { name: "Listings moved", height: 80, floor: 0, format: whole }));
}

function names(list) {
  const more = list.length - NAMES_SHOWN;
  return list.slice(0, NAMES_SHOWN).join(", ") + (more > 0 ? ` and ${whole(more)} more` : "");
}

async function keepRefreshing() {
  try {
    // Each refresh asks every server, so a hidden tab asks for nothing.
    if (!document.hidden) {
      await refresh();
    }
  } finally {
    setTimeout(keepRefreshing, REFRESH_MILLIS);
  }
}

byId("legend").replaceChildren(...legend());
startSearch();
keepRefreshing();
