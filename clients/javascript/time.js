// Times requests for single listings through the official JavaScript client, on engines in turn.
// Usage: node time.js URL[,URL...] [LISTINGS]. It creates and deletes the index "timing".
import { Client } from '@opensearch-project/opensearch';

const WARM_UP_SECONDS = 6;
const ROUNDS = 3;
const SECONDS = 2;
const engines = process.argv[2].split(',').map((node) => ({ node, client: new Client({ node }) }));
const size = Number(process.argv[3] ?? 10000);
const index = 'timing';

let seed = 1;
const random = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
const anyId = () => String(Math.floor(random() * size));
const words = (count) => Array.from({ length: count }, () => `w${Math.floor(50000 ** random())}`).join(' ');
const texts = Array.from({ length: 5000 }, () => ({ title: words(4), description: words(400) }));
const listing = () => ({ ...texts[Math.floor(random() * texts.length)], salary: Math.floor(random() * 1e5) });

const requests = {
  get: (client) => client.get({ index, id: anyId() }),
  'mget of 10': (client) => client.mget({ index, body: { ids: Array.from({ length: 10 }, anyId) } }),
  index: (client) => client.index({ index, id: anyId(), body: listing() }),
  update: (client) => client.update({ index, id: anyId(), retry_on_conflict: 5, body: { doc: { salary: listing().salary } } }),
  'index, refresh=true': (client) => client.index({ index, id: anyId(), refresh: true, body: listing() }),
};

/** Keeps `clients` requests in flight, and returns their times in milliseconds, sorted. */
async function run(request, clients, seconds) {
  const times = [];
  const end = performance.now() + 1000 * seconds;
  const loop = async () => {
    for (let start = performance.now(); start < end; start = performance.now()) {
      await request();
      times.push(performance.now() - start);
    }
  };
  await Promise.all(Array.from({ length: clients }, loop));
  return times.sort((a, b) => a - b);
}

async function load({ client }) {
  const settings = { number_of_shards: 3, number_of_replicas: 2 };
  const properties = { title: { type: 'text' }, description: { type: 'text' }, salary: { type: 'integer' } };
  await client.indices.create({ index, wait_for_active_shards: 'all', body: { settings, mappings: { properties } } });
  let id = 0;
  const { failed } = await client.helpers.bulk({
    datasource: Array.from({ length: size }, listing),
    onDocument: () => ({ index: { _index: index, _id: String(id++) } }),
    refreshOnCompletion: index,
  });
  if (failed > 0) throw new Error(`${failed} listings were not loaded`);
}

async function measure(request) {
  const alone = await run(request, 1, SECONDS);
  const percentile = (share) => alone[Math.floor(share * alone.length)].toFixed(1);
  const perSecond = Math.round((await run(request, 16, SECONDS)).length / SECONDS);
  return { 'p50 ms': percentile(0.5), 'p99 ms': percentile(0.99), 'per second, 16 clients': perSecond };
}

await Promise.all(engines.map(load));
try {
  const table = {};
  for (const [name, request] of Object.entries(requests)) {
    for (const { client } of engines) await run(() => request(client), 16, WARM_UP_SECONDS);
    for (let round = 0; round < ROUNDS; round++) {
      for (const { node, client } of engines) {
        const row = (table[`${name} at ${node}`] ??= {});
        for (const [column, value] of Object.entries(await measure(() => request(client)))) {
          row[column] = round === 0 ? `${value}` : `${row[column]}, ${value}`;
        }
      }
    }
  }
  console.table(table);
} finally {
  for (const { client } of engines) await client.indices.delete({ index });
}
