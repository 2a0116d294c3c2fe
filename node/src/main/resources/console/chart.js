import { svg } from "./page.js";

const WIDTH = 520;
const LEFT = 62;
const MARGIN = 8;
const SECONDS = 600;

/** A line over the last ten minutes. Points are {secondsAgo, value}; limit draws a dashed line, and below is a second series. */
export function chart(points, { name, height, floor, limit, format, below = [] }) {
  const bottom = height - 20;
  const ceiling = Math.max(limit ?? floor + 1, ...points.map(({ value }) => value));
  const x = (secondsAgo) => WIDTH - MARGIN - ((WIDTH - MARGIN - LEFT) * Math.min(secondsAgo, SECONDS)) / SECONDS;
  const y = (value) => bottom - ((bottom - MARGIN) * (value - floor)) / (ceiling - floor);
  const rule = (value, kind) => [
    svg("line", { class: kind, x1: LEFT, x2: x(0), y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ];
  const line = (series, kind) => svg("polyline", { class: kind, points: series.map((p) => `${x(p.secondsAgo)},${y(p.value)}`).join(" ") });
  const ceilingHasRoom = limit === undefined || y(limit) - y(ceiling) > 12;
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": name },
    ...rule(floor, "axis"),
    ...(ceilingHasRoom ? rule(ceiling, "axis") : []),
    ...(limit === undefined ? [] : rule(limit, "limit")),
    svg("text", { x: LEFT, y: height - 4 }, "10 minutes ago"),
    svg("text", { x: x(0), y: height - 4, "text-anchor": "end" }, "now"),
    line(below, "second"),
    line(points, "series"),
  );
}
