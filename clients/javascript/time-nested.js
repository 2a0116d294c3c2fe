// Gives each engine the same listings with nested places, unless it has them, and times searches of those.
// Usage: node time-nested.js SEED URL=DIR [URL=DIR...], as side-by-side.js explains. LISTINGS sets their number.
import { below, engines, timeRows } from './side-by-side.js';

const index = 'nested';
const LISTINGS = Number(process.env.LISTINGS ?? 300_000);
const BULK = 2000;

/** A number below the bound, with small ones commonest, as words and towns are. */
const skewed = (bound) => Math.floor(bound ** (below(1e6) / 1e6)) - 1;
const words = (count) => Array.from({ length: count }, () => `w${skewed(3000)}`).join(' ');
const towns = Array.from({ length: 2000 }, (_, number) => ({
  city: `town-${number}`,
  state: `state-${number % 50}`,
  lat: 26 + below(2200) / 100,
  lon: -122 + below(5000) / 100,
}));
const town = () => towns[skewed(towns.length)];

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
const empty = [];
for (const { client } of engines) {
  if (!(await client.indices.exists({ index })).body) {
    await client.indices.create({ index, body: { settings: { number_of_shards: 3, number_of_replicas: 0 }, mappings } });
    empty.push(client);
  }
}
for (let first = 0; first < LISTINGS; first += BULK) {
  const body = Array.from({ length: BULK }, (_, at) => [{ index: { _id: `job-${first + at}` } }, listing()]).flat();
  const replies = await Promise.all(empty.map((client) => client.bulk({ index, body })));
  if (replies.some((reply) => reply.body.errors)) throw new Error('a listing was refused');
}
await Promise.all(empty.map((client) => client.indices.refresh({ index })));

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
