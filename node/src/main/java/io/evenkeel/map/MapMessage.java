package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import java.util.List;

/** How the map travels between any two nodes. */
sealed interface MapMessage extends Message {
  /**
   * Asks for what is newer than {@code have}.
   *
   * @param watch also asks for each new version, for the next few seconds
   */
  record Pull(long have, boolean watch) implements MapMessage {}

  /** The sender's version, and the consecutive deltas that lead up to it, if any are wanted. */
  record Deltas(long version, List<MapDelta> deltas) implements MapMessage {
    @Override
    public boolean bulky() {
      return entries() > 1_000;
    }

    /** How many servers and groups it describes in full. */
    int entries() {
      return deltas.stream().mapToInt(each -> each.groups().size() + each.servers().size()).sum();
    }
  }

  /** For a node that is further behind than the sender keeps deltas. */
  record Whole(ClusterMap map) implements MapMessage {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /** The sender has enough to do for now, and names a node that it has served. */
  record AskThere(Address address) implements MapMessage {}
}
