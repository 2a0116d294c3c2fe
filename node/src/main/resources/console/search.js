import { ask, byId, html, whole } from "./page.js";

const isTitle = (field) => /title$/i.test(field);
let latest = 0;

/** Wires up the search box. The words are kept in the address, so that a search can be linked to. */
export function startSearch() {
  const input = byId("words");
  byId("search").addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = new URLSearchParams({ q: input.value });
    search(input.value);
  });
  input.value = new URLSearchParams(location.hash.slice(1)).get("q") ?? "";
  if (input.value) {
    search(input.value);
  }
}

async function search(words) {
  const turn = ++latest;
  const { summary, hits } = await find(words).catch((error) => ({ summary: `The search failed: ${error.message}`, hits: [] }));
  if (turn === latest) {
    byId("matches").textContent = summary;
    byId("hits").replaceChildren(...hits);
  }
}

async function find(words) {
  const [index] = Object.values(await ask("/_mapping"));
  if (!index) {
    throw new Error("there is no index yet");
  }
  const fields = textFields(index.mappings).sort((a, b) => isTitle(b) - isTitle(a));
  const boosted = fields.map((field) => (isTitle(field) ? `${field}^3` : field));
  const query = words.trim() ? { multi_match: { query: words, fields: boosted } } : { match_all: {} };
  const answer = await ask("/_search", { query, size: 5, track_total_hits: true });
  const missing = (answer._shards.failures ?? []).map(({ node }) => node);
  return {
    summary: `${whole(answer.hits.total.value)} matches in ${answer.took} ms` + (missing.length ? `, without ${missing.join(", ")}` : ""),
    hits: answer.hits.hits.map((hit) => item(hit, fields)),
  };
}

function textFields(mapping, prefix = "") {
  return Object.entries(mapping.properties ?? {}).flatMap(([name, field]) =>
    field.type === "text" && field.index !== false ? [prefix + name] : textFields(field, `${prefix}${name}.`),
  );
}

function item(hit, fields) {
  const [title = hit._id, ...rest] = fields
    .map((field) => field.split(".").reduce((value, name) => value?.[name], hit._source))
    .filter((value) => value != null && value !== "")
    .map(String);
  const longest = rest.reduce((a, b) => (b.length > a.length ? b : a), "");
  return html("li", { title: `id ${hit._id}` }, html("div", {}, title), html("div", { class: "quiet" }, longest.slice(0, 300)));
}
