package io.evenkeel.map;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Platform;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What one request wants of the catalog, and how it has fared with the coordinators, who put it in
 * order by when it came. Its commands are submitted one at a time.
 */
public final class Intent {
  private static final int MOST_WISHES = 1_024;

  /** So often a late request is planned and dated again, before it is refused. */
  private static final int MOST_RETRIES = 2;

  private final long request;
  private final Arrived arrived;
  private final List<Wish> wishes;
  private final boolean onlyAsks;
  private volatile int lateTries;
  private volatile boolean noted;
  private volatile boolean inDoubt;

  public Intent(Arrived arrived, List<Wish> wishes) {
    this(Platform.random().nextLong(), arrived, wishes, false);
  }

  private Intent(long request, Arrived arrived, List<Wish> wishes, boolean onlyAsks) {
    this.request = request;
    this.arrived = arrived;
    this.wishes = fewEnough(wishes);
    this.onlyAsks = onlyAsks;
  }

  /** For a request that changes nothing in the catalog, but rests on these parts of it. */
  public static Intent asking(Arrived arrived, List<Wish> wishes) {
    return new Intent(Platform.random().nextLong(), arrived, wishes, true);
  }

  /** For a step of a restore. It gives way to no request so far, and none of those undoes it. */
  public static Intent ofNow(List<Wish> wishes) {
    return new Intent(Arrived.at(Platform.nanoTime()), wishes);
  }

  /** For a change that the cluster makes itself, or that no other can undo. */
  public static Intent none() {
    return new Intent(0, Arrived.at(0), List.of(), false);
  }

  /** Too many give way to one for each of their parents, which contradicts all that they do. */
  private static List<Wish> fewEnough(List<Wish> wishes) {
    if (wishes.size() <= MOST_WISHES) {
      return wishes;
    }
    int depth = wishes.stream().mapToInt(wish -> wish.path().size()).max().orElseThrow() - 1;
    return fewEnough(
        wishes.stream()
            .collect(
                Collectors.groupingBy(
                    wish -> wish.path().subList(0, Math.min(depth, wish.path().size())),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .entrySet()
            .stream()
            .map(each -> Wish.of(each.getKey(), each.getValue().toString()))
            .toList());
  }

  /** Whether the coordinators of that map should hear of it. */
  public boolean countsIn(ClusterMap map) {
    return !wishes.isEmpty() && map.featureLevel() >= Command.NoteIntent.LEVEL;
  }

  /** Whether finding nothing there is as good to it as success. */
  public boolean onlyRemoves() {
    return wishes.stream().allMatch(Wish::removes);
  }

  /** Whether the coordinators have it, so that no earlier request will go against it. */
  public boolean isNoted() {
    return noted;
  }

  /** Whether it has been late too often to be tried again. */
  public boolean isTooLate() {
    return lateTries > MOST_RETRIES;
  }

  /** Whether one of its commands got no answer, and so may have been applied. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  Command.NoteIntent noteAt(long nowNanos) {
    return new Command.NoteIntent(
        request,
        wishes,
        nowNanos - arrived.latestNanos(),
        arrived.widthNanos(),
        lateTries >= MOST_RETRIES,
        onlyAsks);
  }

  /** Takes the outcome of a command that was sent with it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Its commands end one at a time.
  void met(Outcome outcome) {
    switch (outcome) {
      case Outcome.Applied _, Outcome.Rejected _ -> noted = true;
      case Outcome.Late _ -> lateTries++;
      case Outcome.Unknown _ -> inDoubt = true;
    }
  }
}
