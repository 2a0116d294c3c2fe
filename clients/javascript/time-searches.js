// Times each kind of search on engines that hold the same `bench` listings.
// Usage: node time-searches.js SEED URL=DIR [URL=DIR...], as side-by-side.js explains.
import { below, engines, timeRows } from './side-by-side.js';

const index = 'bench';
const wordsOf = (text) => text.toLowerCase().match(/[a-z]+/g);
const ids = Array.from({ length: 2000 }, (_, number) => `job-${number}`);
const listings = (await engines[0].client.mget({ index, body: { ids } })).body.docs.map((doc) => doc._source);
const any = () => listings[below(listings.length)];

/** Consecutive words of some description, the last with at least that many letters. */
function text(count, letters = 1) {
  const words = wordsOf(any().description);
  const run = words.slice(below(words.length - count)).slice(0, count);
  return run.at(-1).length >= letters ? run.join(' ') : text(count, letters);
}

const typed = (count, letters) => text(count, letters).replace(/\w+$/, (last) => last.slice(0, letters));
const fields = ['title^3', 'description'];
const match = () => ({ match: { description: text(2) } });
const where = (query) => ({ query });
const matching = (rest) => ({ query: match(), ...rest });
const facet = (aggregation) => matching({ size: 0, aggs: { facet: aggregation } });
const newest = [{ posted: 'desc' }];

const rows = {
  match_all: () => where({ match_all: {} }),
  match: () => where(match()),
  'match, minimum_should_match': () => where({ match: { description: { query: text(4), minimum_should_match: '75%' } } }),
  multi_match: () => where({ multi_match: { query: text(2), fields } }),
  cross_fields: () => where({ multi_match: { query: text(2), fields, type: 'cross_fields', operator: 'and' } }),
  match_phrase: () => where({ match_phrase: { description: text(2) } }),
  'match_phrase, slop': () => where({ match_phrase: { description: { query: text(2), slop: 2 } } }),
  'match_phrase_prefix, 3 letters': () => where({ match_phrase_prefix: { description: typed(2, 3) } }),
  'match_phrase_prefix, 1 letter': () => where({ match_phrase_prefix: { description: typed(2, 1) } }),
  match_bool_prefix: () => where({ match_bool_prefix: { description: typed(2, 3) } }),
  simple_query_string: () => where({ simple_query_string: { query: `"${text(2)}" | ${text(1)}`, fields } }),
  query_string: () => where({ query_string: { query: `${text(1)} AND (${text(2)})`, fields } }),
  prefix: () => where({ prefix: { description: typed(1, 3) } }),
  wildcard: () => where({ wildcard: { description: text(1, 5).replace(/^(..).(.).*/, '$1?$2*') } }),
  'fuzzy, two words in two fields': () => where({ multi_match: { query: text(2), fields, fuzziness: 'AUTO' } }),
  term: () => where({ term: { employer: any().employer } }),
  terms: () => where({ terms: { city: Array.from({ length: 10 }, () => any().city) } }),
  ids: () => where({ ids: { values: Array.from({ length: 10 }, () => ids[below(ids.length)]) } }),
  exists: () => where({ exists: { field: 'salary' } }),
  range: () => where({ range: { salary: { gte: 20000 + below(100000) } } }),
  'range, date maths': () => where({ range: { posted: { gte: `${any().posted}||-1d/h` } } }),
  geo_distance: () => where({ geo_distance: { distance: `${10 + below(150)}km`, location: any().location } }),
  geo_bounding_box: () => {
    const { lat, lon } = any().location;
    return where({ geo_bounding_box: { location: { top_left: [lon - 1, lat + 1], bottom_right: [lon + 1, lat - 1] } } });
  },
  bool: () =>
    where({
      bool: { must: match(), filter: { term: { category: any().category } }, must_not: { match: { title: text(1) } } },
    }),
  function_score: () =>
    where({ function_score: { query: match(), gauss: { posted: { origin: any().posted, scale: '7d' } } } }),
  'sort by date': () => matching({ sort: newest }),
  'sort by keyword': () => matching({ sort: [{ employer: 'asc' }] }),
  'sort by distance': () => matching({ sort: [{ _geo_distance: { location: any().location } }] }),
  search_after: () => matching({ sort: newest, search_after: [Date.parse(any().posted)] }),
  'from 990': () => matching({ from: 990 }),
  'size 100': () => matching({ size: 100 }),
  '`_source` filter': () => matching({ _source: ['title', 'city'] }),
  highlight: () => matching({ highlight: { fields: { description: {} } } }),
  post_filter: () => matching({ post_filter: { term: { job_type: any().job_type } } }),
  'terms agg, few values': () => facet({ terms: { field: 'category' } }),
  'terms agg, many values': () => facet({ terms: { field: 'employer' } }),
  'terms agg, on a number': () => facet({ terms: { field: 'salary' } }),
  'terms agg, no query': () => ({ size: 0, aggs: { facet: { terms: { field: 'city' } } } }),
  'terms agg with avg': () => facet({ terms: { field: 'category' }, aggs: { pay: { avg: { field: 'salary' } } } }),
  'range agg': () => facet({ range: { field: 'salary', ranges: [{ to: 5e4 }, { from: 5e4, to: 1e5 }, { from: 1e5 }] } }),
  'date_range agg': () => facet({ date_range: { field: 'posted', ranges: [{ to: '2026-05-01' }, { from: '2026-05-01' }] } }),
  'filters agg': () => facet({ filters: { filters: { remote: { term: { remote: true } }, paid: { exists: { field: 'salary' } } } } }),
  'stats agg': () => facet({ stats: { field: 'salary' } }),
  'terms agg, missing and exclude': () => facet({ terms: { field: 'employer', missing: 'none', exclude: [any().employer] } }),
  'terms agg, min_doc_count 0': () => facet({ terms: { field: 'category', min_doc_count: 0 } }),
  'global agg': () => facet({ global: {}, aggs: { all: { terms: { field: 'category' } } } }),
  histogram: () => facet({ histogram: { field: 'salary', interval: 10000 } }),
  date_histogram: () => facet({ date_histogram: { field: 'posted', calendar_interval: 'day', time_zone: 'Europe/Paris' } }),
  cardinality: () => facet({ cardinality: { field: 'employer' } }),
  top_hits: () => facet({ terms: { field: 'category' }, aggs: { best: { top_hits: { size: 1 } } } }),
  collapse: () => matching({ collapse: { field: 'employer' } }),
  'collapse, inner_hits': () => matching({ collapse: { field: 'employer', inner_hits: { name: 'more', size: 2 } } }),
  min_score: () => matching({ min_score: 1 }),
  field_value_factor: () =>
    where({ function_score: { query: match(), field_value_factor: { field: 'salary', modifier: 'log1p', missing: 1 } } }),
  '`_name`': () => where({ match: { description: { query: text(2), _name: 'words' } } }),
  case_insensitive: () => where({ term: { employer: { value: any().employer.toUpperCase(), case_insensitive: true } } }),
  'sort by two distances': () => matching({ sort: [{ _geo_distance: { location: [any().location, any().location] } }] }),
};

await timeRows(index, rows);
