// Gives each engine the same listings with nested places, unless it has them, and times searches of those.
// Usage: node time-nested.js SEED URL=DIR [URL=DIR...], as side-by-side.js explains. LISTINGS sets their number.
import { load, town, words } from './made-up.js';
import { below, timeRows } from './side-by-side.js';

const index = 'nested';

function place() {
  const { city, state, lat, lon } = town();
  return { city, state, point: { lat: lat + below(200) / 1000, lon: lon + below(200) / 1000 }, pay: 15 + below(60), note: words(6) };
}

/** Seven listings in ten have one place, and one in fifty has twenty. */
function listing() {
  const count = below(50) === 0 ? 20 : below(10) < 7 ? 1 : 2 + below(4);
  return { title: words(4), description: words(80), places: Array.from({ length: count }, place) };
}

const keyword = { type: 'keyword' };
const text = { type: 'text' };
const properties = { city: keyword, state: keyword, point: { type: 'geo_point' }, pay: { type: 'integer' }, note: text };
const mappings = { properties: { title: text, description: text, places: { type: 'nested', properties } } };
await load(index, { mappings }, listing);

const path = 'places';
const nested = (query, more) => ({ nested: { path, query, ...more } });
const near = ({ lat, lon }) => ({ geo_distance: { distance: `${20 + below(80)}km`, 'places.point': { lat, lon } } });
const paying = () => ({ range: { 'places.pay': { gte: 15 + below(50) } } });
const typed = () => ({ multi_match: { query: words(2), fields: ['title^3', 'description'], operator: 'and' } });
const within = (filter) => ({ bool: { must: typed(), filter } });
const nearest = ({ lat, lon }) => [{ _geo_distance: { 'places.point': { lat, lon }, nested: { path } } }];
const cities = { nested: { path }, aggs: { cities: { terms: { field: 'places.city' }, aggs: { jobs: { reverse_nested: {} } } } } };

await timeRows(index, {
  'radius and pay': () => ({ query: within(nested({ bool: { filter: [near(town()), paying()] } })) }),
  'state and pay': () => ({ query: within(nested({ bool: { filter: [{ term: { 'places.state': town().state } }, paying()] } })) }),
  'scored words': () => ({ query: nested({ match: { 'places.note': words(2) } }) }),
  inner_hits: () => ({ query: within(nested(near(town()), { inner_hits: {} })) }),
  'nearest place': () => ({ query: typed(), sort: nearest(town()) }),
  'best pay': () => ({ query: typed(), sort: [{ 'places.pay': { order: 'desc', nested: { path } } }] }),
  'listings by city': () => ({ query: typed(), size: 0, aggs: { places: cities } }),
});
