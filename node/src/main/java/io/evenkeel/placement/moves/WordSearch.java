package io.evenkeel.placement.moves;

import static java.util.stream.Collectors.toSet;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.placement.counts.WordFinder.Found;
import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.placement.moves.StoredListings.Stop;
import io.evenkeel.placement.steering.ServedWord;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes round those listings of one index in one group that have a wanted word, and are not known
 * yet. The search index names them, so no other is read. Confined to the planning loop, but for
 * {@link #follow} and the reads.
 */
final class WordSearch {
  /**
   * The search index may have lacked a write of the last leader, so no round is trusted for long.
   */
  private static final long TRUSTED_NANOS = Duration.ofSeconds(10).toNanos();

  /** When a round began, and how many known listings had been forgotten by then. */
  private record Round(long atNanos, long evictions, Set<ServedWord> throughout) {}

  private final MoveDriver.Tools tools;
  private final int group;
  private final StoredListings stored;
  private final KnownListings known;

  /** The last round that sought each word from start to end. */
  private final Map<ServedWord, Round> ended = new HashMap<>();

  private @Nullable Round round;

  WordSearch(MoveDriver.Tools tools, int group, StoredListings stored, KnownListings known) {
    this.tools = tools;
    this.group = group;
    this.stored = stored;
    this.known = known;
  }

  Set<ServedWord> withUnknownListings(Set<ServedWord> words) {
    return words.stream().filter(word -> !areAllKnown(ended.get(word))).collect(toSet());
  }

  private boolean areAllKnown(@Nullable Round last) {
    return last != null
        && last.evictions == known.evictions()
        && tools.loop().nowNanos() - last.atNanos < TRUSTED_NANOS;
  }

  boolean isFirstRoundFor(Set<ServedWord> words) {
    return !ended.keySet().containsAll(words);
  }

  /** As {@link StoredListings#offer}. */
  Stop offer(Predicate<Known> visitor) {
    Stop stop = stored.offer(visitor);
    Round last = round;
    if (stop == Stop.END && last != null) {
      last.throughout.forEach(word -> ended.put(word, last));
      round = null;
    }
    return stop;
  }

  /** Returns the next read, which the caller must have run, or null if enough are queued. */
  @Nullable Runnable beginRead(
      IndexInfo index, Set<ServedWord> words, Function<Listing, long[]> analysis) {
    if (!stored.beginRead()) {
      return null;
    }
    if (round == null) {
      round = new Round(tools.loop().nowNanos(), known.evictions(), new HashSet<>(words));
    }
    round.throughout.retainAll(words);
    Set<Integer> servers = words.stream().map(ServedWord::server).collect(toSet());
    Predicate<Listing> wanted =
        listing -> servers.contains(listing.owner().server()) && known.wordsOf(listing) == null;
    return () -> stored.read(from -> candidates(index, words, from), wanted, analysis);
  }

  /** While the search index is being built, any listing may have the words. */
  private Stream<Listing> candidates(IndexInfo index, Set<ServedWord> words, long firstHash) {
    List<Found> found = tools.finder().find(group, index, words, firstHash);
    return found == null
        ? stored.scanFrom(firstHash)
        : found.stream()
            .filter(each -> known.from(new ListingId(index.id(), each.id()), each.seqNo()) == null)
            .map(each -> tools.records().get(group, index.id(), each.hash(), each.id()))
            .filter(Objects::nonNull);
  }

  void follow(List<Change> changes) {
    stored.follow(changes);
  }
}
