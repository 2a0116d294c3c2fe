# Routing by forecast

**Problem.** One of twelve servers was three times as slow, and the rest had half of their time to spare. Yet searches waited for hundreds of milliseconds, mostly on *healthy* servers.
The [rota](uneven-machines.md) drew covers by lots, held each draw for five frames, and went by figures that were 350 ms old. A cover adds 60 to 100% to its server's work, so queues built up on whoever had been idle.

**Choice.** Whoever asks the servers forecasts when each would finish the next frame, and gives an owner's shares to its neighbours if they would finish well before it. The rota is gone.
It had saved a relay twelve requests a frame for each covered server. With three trios there are three.
