// Gives each engine the same listings, unless it has them, and times what job boards ask beside everyday searches.
// Usage: node time-boards.js SEED URL=DIR [URL=DIR...], as side-by-side.js explains. LISTINGS sets their number.
// OpenSearch needs its k-NN plugin.
import { load, skewed, town, words } from './made-up.js';
import { below, timeRows } from './side-by-side.js';

const index = 'boards';
const DIMENSION = 384;
const noise = (size) => Array.from({ length: DIMENSION }, () => below(2 * size + 1) - size);
const trades = Array.from({ length: 300 }, () => noise(60));
const vector = () => {
  const trade = trades[skewed(trades.length)];
  return noise(40).map((own, at) => own + trade[at]);
};
const point = ({ lat, lon }) => ({ lat: lat + below(200) / 1000, lon: lon + below(200) / 1000 });

const properties = {
  title: { type: 'text', fields: { exact: { type: 'text', analyzer: 'whitespace' }, typed: { type: 'completion', analyzer: 'standard' } } },
  description: { type: 'text' },
  city: { type: 'keyword' },
  place: { type: 'geo_point' },
  pay: { type: 'scaled_float', scaling_factor: 100 },
  bid: { type: 'rank_feature' },
  meaning: { type: 'knn_vector', dimension: DIMENSION, method: { name: 'hnsw', engine: 'lucene', space_type: 'cosinesimil' } },
};
await load(index, { settings: { knn: true }, mappings: { properties } }, () => {
  const home = town();
  return { title: words(3), description: words(80), city: home.city, place: point(home), pay: 15 + below(6000) / 100, bid: 1 + below(50), meaning: vector() };
});

const typed = () => ({ multi_match: { query: words(2), fields: ['title^3', 'description'], operator: 'and' } });
const radius = () => ({ geo_distance: { distance: `${20 + below(80)}km`, place: point(town()) } });
const knn = (filter) => ({ knn: { meaning: { vector: vector(), k: 10, filter } } });
const page = (query, more) => ({ query, _source: ['title'], ...more });
const facet = (a) => ({ query: typed(), size: 0, aggs: { a } });
const triangle = ({ lat, lon }) => [[lon - 1, lat - 1], [lon + 1, lat - 1], [lon, lat + 1]];

await timeRows(index, {
  'plain page': () => page(typed()),
  fields: () => page(typed(), { fields: ['city'], docvalue_fields: ['pay'] }),
  explain: () => page(typed(), { explain: true }),
  max_expansions: () => page({ match: { title: { query: `w${100 + below(900)}`, fuzziness: 1, max_expansions: 2 } } }),
  quote_field_suffix: () => page({ simple_query_string: { query: `"${words(2)}"`, fields: ['title'], quote_field_suffix: '.exact' } }),
  'knn in a radius': () => page(knn(radius())),
  'knn everywhere': () => page(knn()),
  hybrid: () => page({ hybrid: { queries: [typed(), knn()], filter: radius() } }),
  rescore: () => page(typed(), { rescore: { window_size: 50, query: { rescore_query: { match_phrase: { description: words(2) } } } } }),
  more_like_this: () => page({ more_like_this: { fields: ['description'], like: { _id: `job-${below(1000)}` } } }),
  random_score: () => page({ function_score: { query: typed(), random_score: { seed: below(1e6), field: '_seq_no' } } }),
  boosting: () => page({ boosting: { positive: typed(), negative: radius(), negative_boost: 0.5 } }),
  rank_feature: () => page({ bool: { must: typed(), should: { rank_feature: { field: 'bid', saturation: { pivot: 10 } } } } }),
  completion: () => page(undefined, { suggest: { s: { prefix: words(1), completion: { field: 'title.typed', skip_duplicates: true } } } }),
  'term suggester': () => ({ suggest: { s: { text: `w${100 + below(900)}x`, term: { field: 'description' } } } }),
  percentiles: () => facet({ percentiles: { field: 'pay' } }),
  value_count: () => facet({ value_count: { field: 'pay' } }),
  composite: () => facet({ composite: { size: 100, sources: [{ city: { terms: { field: 'city' } } }, { pay: { histogram: { field: 'pay', interval: 10 } } }] } }),
  'terms by a metric': () => facet({ terms: { field: 'city', order: { pay: 'desc' } }, aggs: { pay: { avg: { field: 'pay' } } } }),
  geotile_grid: () => facet({ geotile_grid: { field: 'place', precision: 6 } }),
  'geo_distance rings': () => facet({ geo_distance: { field: 'place', origin: point(town()), unit: 'km', ranges: [{ to: 10 }, { from: 10, to: 50 }, { from: 50 }] } }),
  geo_polygon: () => page({ bool: { must: typed(), filter: { geo_polygon: { place: { points: triangle(town()) } } } } }),
});
