// Makes varied searches for an index of New York City job postings, from its own listings.

const plain = (name) => name.toLowerCase().replace(/[^a-z]/g, '');

/** Finds the fields, which each snapshot of the data set spells in its own way. */
function fieldsOf(properties) {
  const find = (wanted) => Object.keys(properties).find((name) => plain(name) === wanted);
  const exact = (name) => (properties[name].type === 'keyword' ? name : `${name}.${Object.keys(properties[name].fields)[0]}`);
  return {
    title: find('businesstitle'),
    description: find('jobdescription'),
    skills: find('preferredskills'),
    agencySource: find('agency'),
    agency: exact(find('agency')),
    postingType: exact(find('postingtype')),
    salary: find('salaryrangefrom'),
    posted: find('postingdate'),
    place: Object.keys(properties).find((name) => properties[name].type === 'geo_point'),
  };
}

function queriesLike(listing, f, n) {
  const title = listing[f.title];
  const words = (listing[f.description] ?? title).match(/[A-Za-z]+/g);
  const pair = words.slice((n * 7) % words.length).slice(0, 2).join(' ');
  const lastWord = title.match(/[A-Za-z]+/g).at(-1);
  const byTitle = { multi_match: { query: title, fields: [`${f.title}^3`, f.description] } };
  const near = f.place && { geo_distance: { distance: `${2 + (n % 9)}km`, [f.place]: { lat: 40.71, lon: -74 } } };
  return [
    { match: { [f.title]: lastWord } },
    { match: { [f.description]: title } },
    { match: { [f.description]: { query: pair, operator: 'and' } } },
    { match_phrase: { [f.description]: pair } },
    byTitle,
    { bool: { must: byTitle, filter: near || { range: { [f.salary]: { gte: 40000 + 1000 * n } } } } },
    {
      bool: {
        must: { match: { [f.description]: lastWord } },
        should: { match: { [f.title]: lastWord } },
        filter: [{ terms: { [f.postingType]: ['External'] } }, { exists: { field: f.skills } }],
        must_not: { term: { [f.agency]: listing[f.agencySource] } },
      },
    },
  ];
}

/** Returns search bodies: each query by relevance, and some by date and by salary too. */
export function searchesFor(properties, listings) {
  const f = fieldsOf(properties);
  const aggs = {
    agencies: { terms: { field: f.agency, size: 15, shard_size: 100 } },
    pay: { range: { field: f.salary, ranges: [{ to: 50000 }, { from: 50000, to: 90000 }, { from: 90000 }] } },
  };
  return listings.flatMap((listing, n) => {
    const queries = queriesLike(listing, f, n);
    const sort = [{ [n % 2 ? f.posted : f.salary]: { order: 'desc' } }, { _id: { order: 'asc' } }];
    return [...queries.map((query) => ({ query })), { query: queries[n % queries.length], sort }].map((body) => ({
      ...body,
      aggs,
      track_total_hits: true,
      _source: false,
    }));
  });
}
