# A router could rank by a search pipeline's old form after a change was acknowledged

Status: fixed
Kind: wrong answer

**Found by** a review of the manual.

**How it showed.** A router that had missed the change gave a `hybrid` search the old weights, with a 200.

**Cause.** A change is acknowledged once the servers have it, and their replies tell a router that its map is old. They did that only if an index differed.

**Fix.** They do so for a pipeline too. The router then fetches the map and runs the search again. The manual's exception is gone.

**Test.** `PipelineChangesTest`.

**Cost.** The searches that are under way when a pipeline changes run twice, also those that use none. Servers of 0.3.0 do not tell.
