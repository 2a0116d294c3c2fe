package io.evenkeel.tools.load;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The ids that a file's rows have taken. A guess must cost no row, so those that want {@code 7}
 * choose among {@code 7}, {@code 7~2}, {@code 7~3} and so on.
 */
final class TakenIds {
  /** By the hash of each id that is taken: no slot of that id below this number is free. */
  private final LongIntHashMap taken = new LongIntHashMap();

  /** The first few that are free. */
  List<String> free(String wanted, int count) {
    long hash = Hashes.of(wanted);
    int first = taken.getOrDefault(hash, 1);
    while (isTaken(name(wanted, first))) {
      taken.put(hash, ++first);
    }
    return IntStream.iterate(first, number -> number + 1)
        .mapToObj(number -> name(wanted, number))
        .filter(id -> !isTaken(id))
        .limit(count)
        .toList();
  }

  String take(String id) {
    taken.putIfAbsent(Hashes.of(id), 1);
    return id;
  }

  String takeFirst(String wanted) {
    return take(isTaken(wanted) ? free(wanted, 1).getFirst() : wanted);
  }

  private boolean isTaken(String id) {
    return taken.containsKey(Hashes.of(id));
  }

  private static String name(String wanted, int number) {
    return number == 1 ? wanted : wanted + "~" + number;
  }
}
