package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.scale.Steps;
import io.evenkeel.sim.scale.TextPool;
import io.evenkeel.store.PreloadedDisk;
import java.util.List;

/** Counts the common words of a simulated disk's listings, for an index that has no segments. */
public record StandInTally(WordCounts counts, PreloadedDisk disk, TextPool texts)
    implements GroupTally {
  @Override
  public int add(int group, List<LiveSegment> segments, Schema schema, GroupFilter served) {
    return Steps.uncounted(
        () -> {
          var found = disk.textsOf(group, served.owners());
          texts.countCommonWords(found, (word, listings) -> add(group, word, listings));

          return found.size();
        });
  }

  private void add(int group, long word, int listings) {
    if (listings > 0) {
      counts.add(group, counts.numberOf(word), listings);
    }
  }
}
