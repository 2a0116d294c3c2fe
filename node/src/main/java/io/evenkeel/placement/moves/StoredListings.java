package io.evenkeel.placement.moves;

import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes round the wanted listings of one index in one group, and reads each once a round. Finding a
 * listing's words can take a second, so another thread reads ahead into a queue, from which the
 * planning thread takes. Thread-safe.
 */
final class StoredListings {
  /** The queue holds about a batch. The cap on words bounds its memory. */
  private static final int MOST_QUEUED = 600;

  private static final int MOST_QUEUED_WORDS = 128_000;

  /** After this long a read lets the index's other groups have a turn. */
  private static final long LONGEST_READ_NANOS = Duration.ofMillis(50).toNanos();

  private static final Counter READ =
      Counter.builder()
          .name("evenkeel_listings_read_to_move_total")
          .help(
              "Stored listings that this server has read and analysed, to see if they should move.")
          .withoutExemplars()
          .register();

  /** Why an offer ended. */
  enum Stop {
    /** The next begins again with the first listing. */
    END,
    /** The visitor has had enough. */
    ENOUGH,
    /** The next listing has yet to be read. */
    UNREAD
  }

  private final MoveDriver.Tools tools;
  private final int group;
  private final long indexId;
  private final KnownListings known;
  private final LinkedHashMap<ListingId, Known> queue = new LinkedHashMap<>();

  /**
   * During a read, the owners of the ids that have changed since it began. A deleted one has none.
   */
  private @Nullable Map<ListingId, Optional<Owner>> changed;

  private long queuedWords;
  private long nextHash;
  private boolean readToEnd;

  StoredListings(MoveDriver.Tools tools, int group, long indexId, KnownListings known) {
    this.tools = tools;
    this.group = group;
    this.indexId = indexId;
    this.known = known;
  }

  /**
   * Shows the visitor the queued listings, in their latest known versions, until it returns false.
   */
  Stop offer(Predicate<Known> visitor) {
    for (Known next = take(); next != null; next = take()) {
      Known latest = known.from(next.id(), next.seqNo());
      if (!visitor.test(latest == null ? next : latest.on(next.placed()))) {
        return Stop.ENOUGH;
      }
    }
    return beginNextRound() ? Stop.END : Stop.UNREAD;
  }

  private synchronized @Nullable Known take() {
    return queue.isEmpty() ? null : remove(queue.firstEntry().getKey());
  }

  private @Nullable Known remove(ListingId id) {
    Known removed = queue.remove(id);
    queuedWords -= removed == null ? 0 : removed.words().length;
    return removed;
  }

  private synchronized boolean beginNextRound() {
    boolean ended = readToEnd && queue.isEmpty() && changed == null;
    if (ended) {
      readToEnd = false;
    }
    return ended;
  }

  /** Whether the queue needs filling. If so, the caller must see that {@link #read} is called. */
  synchronized boolean beginRead() {
    boolean due = changed == null && !readToEnd && fullness() < 0.75;
    changed = due ? new HashMap<>() : changed;
    return due;
  }

  private synchronized double fullness() {
    return Math.max((double) queue.size() / MOST_QUEUED, (double) queuedWords / MOST_QUEUED_WORDS);
  }

  /** All the listings from a hash on. The stream must be closed. */
  Stream<Listing> scanFrom(long firstHash) {
    RecordReader.Scan scan = tools.records().scanFrom(group, indexId, firstHash);
    return Stream.generate(scan::next).takeWhile(Objects::nonNull).onClose(scan::close);
  }

  /**
   * Queues the next live listings that are wanted, and makes them known.
   *
   * @param from gives listings in the store's order, from a hash on
   */
  void read(
      LongFunction<Stream<Listing>> from,
      Predicate<Listing> wanted,
      Function<Listing, long[]> words) {
    try (Stream<Listing> listings = from.apply(nextHash)) {
      long start = tools.loop().nowNanos();
      Iterator<Listing> rest = listings.iterator();
      Listing next = rest.hasNext() ? rest.next() : null;
      for (boolean more = true; more && next != null; ) {
        if (!next.deleted() && wanted.test(next)) {
          READ.inc();
          add(Known.of(next, words.apply(next)));
        }
        long hash = next.hash();
        next = rest.hasNext() ? rest.next() : null;
        // A read can only begin at a hash, so it does not end among ids that share one.
        more =
            (next != null && next.hash() == hash)
                || (fullness() < 1 && tools.loop().nowNanos() - start < LONGEST_READ_NANOS);
      }
      stopAt(next);
    } finally {
      endRead();
    }
  }

  private synchronized void add(Known read) {
    Optional<Owner> owner = Optional.of(read.placed());
    (changed == null ? owner : changed.getOrDefault(read.id(), owner))
        .map(read::on)
        .ifPresent(
            listing -> {
              queue.put(listing.id(), listing);
              queuedWords += listing.words().length;
              known.add(listing);
            });
  }

  private synchronized void stopAt(@Nullable Listing next) {
    readToEnd = next == null;
    nextHash = next == null ? 0 : next.hash();
  }

  private synchronized void endRead() {
    changed = null;
  }

  /** Follows committed changes. It must hear of them before the known listings do. */
  synchronized void follow(List<Change> changes) {
    if (changed == null && queue.isEmpty()) {
      return;
    }
    for (Change change : changes) {
      Listing now = change.latest();
      if (changed != null) {
        changed.put(now.fullId(), now.deleted() ? Optional.empty() : Optional.of(now.owner()));
      }
      if (now.deleted() || change.isMove()) {
        remove(now.fullId());
      }
    }
  }
}
