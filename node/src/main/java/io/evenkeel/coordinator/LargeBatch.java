package io.evenkeel.coordinator;

import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.microraft.model.log.LogEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A large entry that the store was opened with. It is decoded at each use, because earlier releases
 * cut their logs only by count, and such a log may not fit in the heap.
 *
 * @param omitted the places in the stored batch of commands that have no effect
 */
record LargeBatch(long index, int term, RecordFile.Encoded stored, Set<Integer> omitted)
    implements LogEntry {
  static final int LEAST_BYTES = 256 << 10;

  /**
   * The stored batch without its rejected and repeated orders. An earlier release could put so many
   * in one entry that no message can hold it.
   *
   * @param outcomes what the stored batch gives at its place in the log
   */
  LargeBatch withoutFutileOrders(List<Outcome> outcomes) {
    List<Command> commands = storedCommands();
    var seen = new HashSet<Command>();
    var futile = new HashSet<Integer>();
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof Command.AsOf order
          && (outcomes.get(i) instanceof Outcome.Rejected || !seen.add(order))) {
        futile.add(i);
      }
    }
    return new LargeBatch(index, term, stored, futile);
  }

  private List<Command> storedCommands() {
    return ((Operation.Batch) ((Stored.Entry) stored.decode()).operation()).commands();
  }

  @Override
  public long getIndex() {
    return index;
  }

  @Override
  public int getTerm() {
    return term;
  }

  @Override
  public Operation.Batch getOperation() {
    List<Command> all = storedCommands();
    return new Operation.Batch(
        IntStream.range(0, all.size())
            .filter(i -> !omitted.contains(i))
            .mapToObj(all::get)
            .toList());
  }
}
