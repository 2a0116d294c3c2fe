# What was defined at a moment

A restore to a moment needs the mappings, aliases, templates, pipelines and pinned words of that time. The map has only the present ones, and no dates.

| Question | Chosen | Not chosen |
|---|---|---|
| Who remembers | Every server, in its record store | The map would send every unshipped text to every node. A router has no disk. |
| From when | The first repository's registration | A log that is turned on later reaches back to the snapshots. |
| Who had a name | A key for each name, shipped with the global state | The map keeps no deleted index's name. |
| What is noted | "I first had this text, in this version of the map, at this time" | "This text ended then" is false for a server that heard late. |
| How accounts add up | At each time, the highest version that some server had | Matching by text confuses a change that was undone with its first use. |
| What is forgotten | The oldest changes, up to a horizon that each account carries | The oldest texts: one that had stood for long would go as soon as it changed. |
| Forgotten and unshipped | The round has a mark for that index's definition, and `global/` a gap. A restore that meets either is refused | One mark for the whole round would refuse indexes that never changed. |
| Where the global state goes | Its changes, in `global/` | In each round it would be repeated every interval, and earlier releases could not read the rounds. |
