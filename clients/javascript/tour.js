// Uses Evenkeel through the official JavaScript client, and fails if any answer is wrong.
// Usage: node tour.js [URL]. The cluster must hold no index.
import assert from 'node:assert/strict';
import { Client } from '@opensearch-project/opensearch';

const client = new Client({ node: process.argv[2] ?? 'http://127.0.0.1:9200', compression: 'gzip' });
const index = 'tour';
const properties = { title: { type: 'text' }, city: { type: 'keyword' }, salary: { type: 'integer' } };
const listings = Array.from({ length: 300 }, (_, i) => ({
  title: i % 3 === 0 ? 'Night nurse' : 'Truck driver',
  city: i % 2 === 0 ? 'Austin' : 'Boise',
  salary: 1000 * i,
}));

assert.equal((await client.ping()).body, true);
await client.indices.create({ index, body: { mappings: { properties } } });
try {
  const loaded = await client.helpers.bulk({
    datasource: listings,
    onDocument: (listing) => ({ index: { _index: index, _id: `job/${listing.salary}` } }),
    refreshOnCompletion: index,
  });
  assert.equal(loaded.successful, 300);

  const query = { match: { title: 'nurse' } };
  const aggs = { cities: { terms: { field: 'city' } } };
  const { body: found } = await client.search({ index, body: { query, aggs, sort: { salary: 'desc' } } });
  assert.deepEqual(found.hits.total, { value: 100, relation: 'eq' });
  assert.equal(found.hits.hits[0]._id, 'job/297000');
  assert.deepEqual(found.aggregations.cities.buckets.map((bucket) => bucket.doc_count), [50, 50]);
  assert.equal((await client.helpers.search({ index, body: { query } })).length, 10);

  await client.update({ index, id: 'job/0', body: { doc: { city: 'Reno' } } });
  assert.equal((await client.get({ index, id: 'job/0' })).body._source.city, 'Reno');
  await assert.rejects(client.create({ index, id: 'job/0', body: {} }), { statusCode: 409 });

  const { body: both } = await client.msearch({ body: [{ index }, { query }, { index: 'other' }, {}] });
  assert.deepEqual(both.responses.map((response) => response.status), [200, 404]);

  await client.indices.refresh({ index });
  assert.equal((await client.deleteByQuery({ index, refresh: true, body: { query } })).body.deleted, 100);
  assert.equal((await client.count({ index })).body.count, 200);
  assert.equal((await client.exists({ index, id: 'job/0' })).body, false);
  console.log('Every answer was right.');
} finally {
  await client.indices.delete({ index });
}
