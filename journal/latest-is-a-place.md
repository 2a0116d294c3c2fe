# `latest` is a place in the log

`latest` was turned into a time, the last that every range had been shipped to, and then restored like any moment. That lost writes whenever a clock had been wrong and could not be outvoted:

- A snapshot that [was dated an hour late](bugs/fast-clock-makes-latest-skip-the-log.md) seemed to end after its log, and was restored alone.
- After a round that a fast clock had dated, the replay had "arrived", and passed over all later rounds for an hour.
- On two machines, the writes that the faster one had dated lay beyond the slower one's time.

## Decision

`Replays.end` still cuts at the time when that leaves out only the ragged end of the last round. If it would leave out more, the restore takes every write up to the last round, and notes that round's file in place of a time.

A snapshot is not of one instant, so the log must reach past its end. Rounds are named after every snapshot's end, whatever the clock says. So the second round with such a name began when the snapshot was over. The pieces into which one round is cut are named a millisecond apart, and rounds at least two, so that two pieces do not pass for two rounds.

| Not chosen | Why |
|---|---|
| Always take whole rounds | Leaders end a round at slightly different times. `latest` would then have a write without an earlier one in another group, on sound clocks too. |
| Never let the log's times fall | A moment in the hour that was skipped would stop at an early round, and lack writes without a word. |
| Only count two rounds after the snapshot | It mends the first case and not the others. |

## Moments that nobody can date

While exactly half of a server's panel is against its clock, as on two machines, it ships its writes as it does a scan's: with no usable times, up to the later clock. The round reaches only to the earlier clock. A write that is dated over a second ahead of its shipping is treated alike. A peer that is outvoted by readings of its own is not counted, or a machine that had restarted beside a dead one refused sound moments.

A server that hears of a change of definition in its first map, or after it was marked down and skipped versions, marks its date as late. Any server that heard in time overrides that. If none is left, the moments from the last round until that date are refused, as forgotten ones are.

## Limits

- It takes feature level 17, since another router may take the restore over.
- Servers that were cut off together, and then get every version in turn, [do not know that they are late](bugs/paused-server-misdates-a-change.md).
- One machine alone cannot know that its clock is wrong. Its moments go by that clock.
