// Made-up words and towns, and the loading of listings that are made of them.
import { below, engines } from './side-by-side.js';

const LISTINGS = Number(process.env.LISTINGS ?? 300_000);
const BULK = 2000;

/** A number below the bound, with small ones commonest, as words and towns are. */
export const skewed = (bound) => Math.floor(bound ** (below(1e6) / 1e6)) - 1;
export const words = (count) => Array.from({ length: count }, () => `w${skewed(3000)}`).join(' ');
const towns = Array.from({ length: 2000 }, (_, number) => ({
  city: `town-${number}`,
  state: `state-${number % 50}`,
  lat: 26 + below(2200) / 100,
  lon: -122 + below(5000) / 100,
}));
export const town = () => towns[skewed(towns.length)];

/** Gives the same listings to each engine that lacks the index. */
export async function load(index, { settings, mappings }, listing) {
  const empty = [];
  for (const { client } of engines) {
    if (!(await client.indices.exists({ index })).body) {
      await client.indices.create({ index, body: { settings: { number_of_shards: 3, number_of_replicas: 0, ...settings }, mappings } });
      empty.push(client);
    }
  }
  for (let first = 0; first < LISTINGS; first += BULK) {
    const body = Array.from({ length: BULK }, (_, at) => [{ index: { _id: `job-${first + at}` } }, listing()]).flat();
    const replies = await Promise.all(empty.map((client) => client.bulk({ index, body })));
    if (replies.some((reply) => reply.body.errors)) throw new Error('a listing was refused');
  }
  await Promise.all(empty.map((client) => client.indices.refresh({ index })));
}
