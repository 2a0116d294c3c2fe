// Sends the same searches to Evenkeel and to OpenSearch, and reports how the answers differ.
// Usage: node compare.js EVENKEEL_URL OPENSEARCH_URL INDEX [FILE]
// Both must hold the same listings under the same ids. The searches are saved to FILE, if given.
import { writeFileSync } from 'node:fs';
import { isDeepStrictEqual } from 'node:util';
import { Client } from '@opensearch-project/opensearch';
import { searchesFor } from './searches.js';

const WANTED_OVERLAP = 0.9;
const ALL = 10000;
const [ourUrl, peerUrl, index, file] = process.argv.slice(2);
const clients = [ourUrl, peerUrl].map((node) => new Client({ node }));

const askBoth = (body) => Promise.all(clients.map(async (client) => (await client.search({ index, body })).body));
const ids = (answer) => answer.hits.hits.map((hit) => hit._id);
const mean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;
const overlap = ([ours, theirs]) => ids(theirs).filter((id) => ids(ours).includes(id)).length / ids(theirs).length;

async function makeSearches() {
  const [, peer] = clients;
  const { properties } = (await peer.indices.getMapping({ index })).body[index].mappings;
  const { hits } = (await peer.search({ index, body: { size: ALL, sort: '_id' } })).body.hits;
  const sample = hits.filter((_, i) => i % Math.ceil(hits.length / 50) === 0);
  return searchesFor(properties, sample.map((hit) => hit._source));
}

const searches = await makeSearches();
const different = { totals: 0, facets: 0, matches: 0, orders: 0 };
const overlaps = [];
const overlapsWithTiesBroken = [];

function expectSame(what, body, [ours, theirs]) {
  if (!isDeepStrictEqual(ours, theirs) && different[what]++ < 3) {
    console.error(`Different ${what}:`, ...[body, ours, theirs].map((each) => `\n  ${JSON.stringify(each).slice(0, 600)}`));
  }
}

for (const body of searches) {
  const answers = await askBoth(body);
  expectSame('totals', body, answers.map((answer) => answer.hits.total));
  expectSame('facets', body, answers.map((answer) => answer.aggregations));
  expectSame('matches', body, (await askBoth({ ...body, size: ALL })).map((answer) => ids(answer).sort()));
  if (body.sort) {
    expectSame('orders', body, answers.map(ids));
  } else if (ids(answers[1]).length > 0) {
    overlaps.push(overlap(answers));
    overlapsWithTiesBroken.push(overlap(await askBoth({ ...body, sort: ['_score', '_id'] })));
  }
}

if (file) writeFileSync(file, JSON.stringify(searches));
console.log({
  searches: searches.length,
  different,
  topTenOverlap: mean(overlaps).toFixed(3),
  topTenOverlapWithTiesBrokenById: mean(overlapsWithTiesBroken).toFixed(3),
});
process.exitCode = Object.values(different).some(Boolean) || mean(overlaps) < WANTED_OVERLAP ? 1 : 0;
