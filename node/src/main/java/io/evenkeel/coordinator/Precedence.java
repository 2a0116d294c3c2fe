package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Command.NoteIntent;
import io.evenkeel.map.CoordinatorCalls.Done;
import io.evenkeel.map.CoordinatorCalls.Reply;
import io.evenkeel.map.CoordinatorCalls.Ticket;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change to the catalog from going against what a later request wanted. Requests are dated
 * by when they reached their routers. Their intents pass through the log, so that a new leader
 * knows them too. Times are on this coordinator's clock. Confined to the loop.
 */
final class Precedence {
  /** The kernel dates a request's arrival by its ticks, which are no longer than this. */
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** Requests that came further apart are never reversed, however uncertain their dates are. */
  private static final long VAGUEST_NANOS = Duration.ofMillis(250).toNanos();

  private static final int MOST_WISHES = 20_000;

  /**
   * A request that came between these times, if its router's clock runs like this one.
   *
   * @param linkNanos how much of the time between them its command was on its way here
   * @param driftNanos how far off they can be if not
   */
  private record Dated(
      WishTree wishes, long earliestNanos, long latestNanos, long linkNanos, long driftNanos) {
    /** Only the last try widens the window by a slow link, since a better date could tell. */
    boolean mayFollow(Dated other, boolean lastTry) {
      long atMost = latestNanos - other.earliestNanos;
      return atMost + driftNanos + other.driftNanos > VAGUEST_NANOS
          || atMost > TICK_NANOS + (lastTry ? linkNanos + other.linkNanos : 0);
    }
  }

  private final Clock clock;

  /** By request, the first noted first. */
  private final LinkedHashMap<Long, Dated> intents = new LinkedHashMap<>();

  private int wishes;
  private long version;

  /** Stands for every request that it may lack, if there is one. */
  private @Nullable Dated forgotten;

  Precedence(Clock clock) {
    this.clock = clock;
  }

  /**
   * Takes the commands that a leader is about to log, and notes their intent. Returns false if they
   * must not be applied.
   *
   * @param ticket the router read its request's age after this was issued
   */
  boolean admits(List<Command> commands, @Nullable Ticket ticket) {
    if (ticket == null || !(commands.getLast() instanceof NoteIntent intent)) {
      return true;
    }
    Dated dated = date(intent, ticket.issuedNanos());
    boolean judged = intent.onlyAsks() || !commands.getFirst().equals(Command.NOTHING);
    if (judged && isLate(intent, dated)) {
      return false;
    }
    note(intent, dated);
    return true;
  }

  /** The reply to commands that were not admitted, from that to a read of the map. */
  static Reply late(Reply read) {
    return read instanceof Done(List<Outcome> outcomes)
            && outcomes.getFirst() instanceof Outcome.Applied(long version)
        ? new Done(List.of(new Outcome.Late(version)))
        : read;
  }

  private boolean isLate(NoteIntent intent, Dated dated) {
    return (forgotten != null && forgotten.mayFollow(dated, intent.lastTry()))
        || intents.entrySet().stream()
            .filter(each -> each.getKey() != intent.request())
            .map(Map.Entry::getValue)
            .filter(other -> other.mayFollow(dated, intent.lastTry()))
            .anyMatch(other -> dated.wishes.contradicts(other.wishes));
  }

  /** Takes each entry of the log, and the map after it. */
  void applied(Operation operation, ClusterMap map) {
    if (operation instanceof Operation.Inherit || map.version() > version + 1) {
      forget(clock.nowNanos()); // A checkpoint or a server's map stands for entries with intents.
    }
    version = map.version();
    if (operation instanceof Operation.Batch(List<Command> commands)) {
      // An intent that another leader took is dated as if it had only just been sent.
      for (Command command : commands) {
        if (command instanceof NoteIntent intent && !intents.containsKey(intent.request())) {
          note(intent, date(intent, clock.nowNanos()));
        }
      }
    }
  }

  private Dated date(NoteIntent intent, long sentAfterNanos) {
    long age = intent.ageNanos();
    long now = clock.nowNanos();
    long oldest = age + intent.heldNanos();
    return new Dated(
        new WishTree(intent.wishes()),
        sentAfterNanos - oldest,
        now - age,
        now - sentAfterNanos,
        Clock.drift(oldest));
  }

  private void note(NoteIntent intent, Dated dated) {
    if (intent.onlyAsks()) {
      return;
    }
    long request = intent.request();
    Dated known = intents.get(request);
    wishes += known == null ? dated.wishes.size() : 0;
    if (known == null || dated.latestNanos - known.latestNanos < 0) {
      intents.put(request, dated);
    }
    while (wishes > MOST_WISHES) {
      Dated oldest = intents.pollFirstEntry().getValue();
      wishes -= oldest.wishes.size();
      forget(oldest.latestNanos + oldest.driftNanos);
    }
  }

  private void forget(long nanos) {
    if (forgotten == null || nanos - forgotten.latestNanos > 0) {
      forgotten = new Dated(new WishTree(List.of()), nanos, nanos, 0, 0);
    }
  }
}
