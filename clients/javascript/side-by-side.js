// Times rows of searches on several engines in turn, and compares their totals.
// Its callers' arguments are SEED URL=DIR [URL=DIR...]. DIR/nodes/*/pid names an engine's processes.
// ROWS, a regular expression, picks rows. It needs Linux.
import { readFileSync, readdirSync } from 'node:fs';
import { Client } from '@opensearch-project/opensearch';

const WARM_UP_ROUNDS = Number(process.env.WARM_UP_ROUNDS ?? 6);
const ROUNDS = 3;
const SEARCHES = 250;
const CONNECTIONS = 4;
export const engines = process.argv.slice(3).map((argument) => {
  const [node, dir] = argument.split('=');
  const pids = readdirSync(`${dir}/nodes`).map((name) => readFileSync(`${dir}/nodes/${name}/pid`, 'utf8').trim());
  return { client: new Client({ node }), pids };
});

let seed = Number(process.argv[2]);
export const below = (bound) => (seed = (seed * 48271) % 2147483647) % bound;

/** The nanoseconds that each thread has run for, apart from the JIT compiler's. */
function threadTimes(pids) {
  const times = new Map();
  for (const task of pids.flatMap((pid) => readdirSync(`/proc/${pid}/task`).map((id) => `/proc/${pid}/task/${id}`))) {
    try {
      if (!readFileSync(`${task}/comm`, 'utf8').includes('Compiler')) {
        times.set(task, parseInt(readFileSync(`${task}/schedstat`, 'utf8')));
      }
    } catch {
      // The thread has just ended.
    }
  }
  return times;
}

const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

async function run({ client, pids }, index, bodies) {
  const before = threadTimes(pids);
  const totals = [];
  const waits = [];
  let next = 0;
  const loop = async () => {
    for (let at = next++; at < bodies.length; at = next++) {
      const start = performance.now();
      const { body } = await client.search({ index, body: { ...bodies[at], track_total_hits: true } });
      waits.push(performance.now() - start);
      if (body.timed_out || body._shards.failed > 0) throw new Error(`incomplete: ${JSON.stringify(bodies[at])}`);
      totals[at] = body.hits.total.value;
    }
  };
  await Promise.all(Array.from({ length: CONNECTIONS }, loop));
  const nanos = [...threadTimes(pids)].reduce((sum, [task, time]) => sum + time - (before.get(task) ?? 0), 0);
  return { cpu: nanos / 1e6 / bodies.length, wait: median(waits), totals };
}

/** An older version refuses some kinds of search. Its figures for those are NaN. */
function unsupported(error) {
  if (error.statusCode !== 400) throw error;
  return { cpu: NaN, wait: NaN, totals: [] };
}

/** Each row draws the body of a search. */
export async function timeRows(index, rows) {
  const chosen = Object.entries(rows).filter(([name]) => name.match(process.env.ROWS ?? ''));
  const results = new Map(chosen.map(([name]) => [name, { runs: engines.map(() => []), more: 0, fewer: 0 }]));
  for (let round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
    for (const [name, draw] of chosen) {
      const bodies = Array.from({ length: SEARCHES }, draw);
      const runs = [];
      for (const engine of engines) runs.push(await run(engine, index, bodies).catch(unsupported));
      const result = results.get(name);
      result.more += runs[0].totals.filter((total, at) => total > runs.at(-1).totals[at]).length;
      result.fewer += runs[0].totals.filter((total, at) => total < runs.at(-1).totals[at]).length;
      if (round >= 0) runs.forEach((each, engine) => result.runs[engine].push(each));
    }
    console.error(`round ${round} done`);
  }
  console.log('Search | for each engine: CPU ms in each round; median wait ms | totals of the first above, below the last');
  for (const [name, { runs, more, fewer }] of results) {
    const cells = runs.map((each) => `${each.map(({ cpu }) => cpu.toFixed(2)).join(', ')}; ${median(each.map(({ wait }) => wait)).toFixed(1)}`);
    console.log([name, ...cells, `${more}, ${fewer}`].join(' | '));
  }
}
