# A longer tick for starved machines

**Problem.** In [the run for rate](the-run-for-rate.md), relays sent 200 frames a second, and an overload lowered the rate of answers. In the scale simulator, machines that turned six times as slow answered almost nothing.

**Choice.** Routers send on every second or fourth tick while the servers are slow, and then ask twice only for peers that are gone.
