package io.evenkeel.placement.moves;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A place in the stored listings of one index in one group, which goes round them. It analyses
 * none, since that can take a second each. It stops at the first whose words are not at hand, and
 * has those ahead learnt elsewhere. For the planning thread.
 */
final class StoredListings {
  /** How many listings one step may read, and how many of those it may have learnt. */
  private static final int MOST_READ = 4_000;

  private static final int MOST_LEARNT = 600;

  /** Why a step ended. */
  enum Stop {
    /** The next step begins again with the first listing. */
    END,
    /** The visitor, or the step, has had enough. */
    ENOUGH,
    /** The next listing is being learnt. */
    LEARNING
  }

  private final RecordReader records;
  private final int group;
  private final long indexId;
  private final KnownListings known;
  private long nextHash;

  /** The first that was learnt last time. It is at hand even if the rest have pushed it out. */
  private CompletableFuture<Optional<Known>> learning = completedFuture(Optional.empty());

  StoredListings(RecordReader records, int group, long indexId, KnownListings known) {
    this.records = records;
    this.group = group;
    this.indexId = indexId;
    this.known = known;
  }

  /**
   * Shows the visitor the next live listings that are wanted, until it returns false. Each is in
   * the version whose words are at hand: one that is edited often is never known as it is stored.
   *
   * @param learner learns the words of the listings with some ids, or of the first few, and gives
   *     the first
   */
  Stop offer(
      Predicate<Listing> wanted,
      Predicate<Known> visitor,
      Function<List<String>, CompletableFuture<Optional<Known>>> learner) {
    if (!learning.isDone()) {
      return Stop.LEARNING;
    }
    Stop stop = null;
    var ahead = new ArrayList<String>();
    boolean allAtHand = true;
    try (RecordReader.Scan scan = records.scanFrom(group, indexId, nextHash)) {
      for (int read = 0; read < MOST_READ && ahead.size() < MOST_LEARNT; read++) {
        Listing listing = scan.next();
        if (listing == null) {
          if (stop == null) {
            nextHash = 0;
            return Stop.END;
          }
          break;
        }
        if (!listing.deleted() && wanted.test(listing)) {
          Known version = known.from(listing.fullId(), listing.seqNo());
          if (stop == null && version == null) {
            version = takeLearnt(listing);
          }
          if (stop == null && version != null) {
            nextHash = listing.hash() + 1;
            stop = visitor.test(version.on(listing.owner())) ? null : Stop.ENOUGH;
          } else {
            stop = stop == null ? Stop.LEARNING : stop;
            ahead.add(listing.id());
            allAtHand &= version != null;
          }
        } else if (stop == null) {
          nextHash = listing.hash() + 1;
        }
      }
    }
    if (!allAtHand) {
      learning = learner.apply(ahead);
    }
    return stop == null ? Stop.ENOUGH : stop;
  }

  /** It may have been edited since it was learnt, so the next round learns it again. */
  private @Nullable Known takeLearnt(Listing listing) {
    Known first = learning.join().filter(each -> each.id().equals(listing.fullId())).orElse(null);
    if (first != null) {
      learning = completedFuture(Optional.empty());
    }
    return first;
  }
}
