import { html } from "./page.js";

const LEVELS = [
  { upTo: 0.95, label: "under 0.95" },
  { upTo: 1.05, label: "to 1.05" },
  { upTo: 1.1, label: "to 1.1" },
  { upTo: 1.2, label: "to 1.2" },
  { upTo: 1.3, label: "to 1.3" },
  { upTo: Infinity, label: "over 1.3" },
];

const byLabel = (a, b) => a.label.localeCompare(b.label, "en", { numeric: true });

export function legend() {
  return LEVELS.flatMap(({ label }, level) => [html("span", { class: `swatch level-${level}` }), label]);
}

export function heatMap({ words, rows }) {
  if (words.length === 0) {
    return html("p", {}, "No word is tracked yet. A word is tracked once its mean is 32 listings per server.");
  }
  const headings = words.map((word) => html("th", { scope: "col", title: word }, html("span", {}, word)));
  return html(
    "table",
    { class: rows.length <= 20 ? "roomy" : "" },
    html("thead", {}, html("tr", {}, html("th", {}), ...headings)),
    html("tbody", {}, ...rows.toSorted(byLabel).map((row) => line(row, words))),
  );
}

function line({ label, ratios }, words) {
  const cells = ratios.map((ratio, column) =>
    html("td", {
      class: `level-${LEVELS.findIndex(({ upTo }) => ratio <= upTo)}`,
      title: `${words[column]} on ${label}: ${ratio.toFixed(2)}x`,
    }),
  );
  return html("tr", {}, html("th", { scope: "row" }, label), ...cells);
}
