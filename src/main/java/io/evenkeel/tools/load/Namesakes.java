package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.CommandException;
import io.evenkeel.tools.load.BulkItem.Guard;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a later copy of a feed from another feed that numbers its listings alike. With ids that
 * were only guessed, the first must replace what the index has, and the second must not.
 *
 * <p>Before anything is written, a {@link Matching} compares every such row with the listings under
 * its id. A row then replaces the one that it was matched with, and any other row replaces nothing.
 */
final class Namesakes {
  /** How many of the listings that share an id a row is compared with. */
  private static final int CANDIDATES = 16;

  private final TakenIds slots = new TakenIds();

  /** The hashes of the ids whose listings a row was matched with. */
  private final LongHashSet matched = new LongHashSet();

  /** The id of each row, by its number, that does not take the first free slot. */
  private final LongObjectHashMap<String> outOfTurn = new LongObjectHashMap<>();

  private long placed;

  /** Settles a guessed id. Call it in the file's order. */
  BulkItem place(BulkItem item) {
    if (item.guard() != Guard.ABSENT) {
      return item;
    }
    String chosen = outOfTurn.get(placed++);
    String id = chosen == null ? slots.takeFirst(item.id()) : slots.take(chosen);
    return item.as(id, matched.contains(Hashes.of(id)) ? Guard.NONE : Guard.ABSENT);
  }

  private static JsonNode listingOf(BulkItem item) {
    return JsonRows.parse(requireNonNull(item.source()));
  }

  /** One pass over the file's writes, in order. */
  final class Matching {
    private final TargetIndex target;
    private final String idField;
    private final TakenIds taken = new TakenIds();
    private final Map<String, Optional<JsonNode>> stored = new HashMap<>();
    private Set<Map.Entry<String, JsonNode>> usual = Set.of();
    private long seen;

    Matching(TargetIndex target, String idField) {
      this.target = target;
      this.idField = idField;
    }

    /** Throws if a row's id belongs to another listing. */
    void match(List<BulkItem> batch) {
      List<BulkItem> guessed = batch.stream().filter(item -> item.guard() == Guard.ABSENT).toList();
      stored.clear();
      fetch(
          guessed.stream().collect(groupingBy(BulkItem::id, summingInt(_ -> 1))).entrySet().stream()
              .flatMap(rows -> taken.free(rows.getKey(), rows.getValue() + 1).stream())
              .toList());
      usual = Likeness.usualIn(guessed.stream().map(Namesakes::listingOf).toList());
      guessed.forEach(this::match);
    }

    private void match(BulkItem item) {
      List<String> free = taken.free(item.id(), CANDIDATES);
      String first = free.getFirst();
      String id = mostAlike(item, free).orElse(null);
      if (id != null) {
        matched.add(Hashes.of(id));
      } else if (requireNonNull(stored.get(first)).isPresent()) {
        throw new CommandException(
            "The index has other listings under this file's values of %s, such as %s on line %d; pass --id-field %s to replace them, or --content-ids to keep them."
                .formatted(Quote.of(idField), Quote.of(item.id()), item.line(), Quote.of(idField)));
      } else {
        id = first;
      }
      if (!taken.take(id).equals(first)) {
        outOfTurn.put(seen, id);
      }
      seen++;
    }

    private Optional<String> mostAlike(BulkItem item, List<String> free) {
      JsonNode listing = listingOf(item);
      String best = null;
      double most = Math.nextDown(Likeness.ALIKE);
      for (String id : free) {
        if (!stored.containsKey(id)) {
          fetch(free);
        }
        JsonNode old = requireNonNull(stored.get(id)).orElse(null);
        if (listing.equals(old)) {
          return Optional.of(id);
        } else if (old == null && !id.equals(free.getFirst())) {
          break;
        }
        double likeness = old == null ? 0 : Likeness.of(old, listing, idField, usual);
        if (likeness > most) {
          best = id;
          most = likeness;
        }
      }
      return Optional.ofNullable(best);
    }

    private void fetch(List<String> ids) {
      stored.putAll(
          target.listings(ids.stream().distinct().filter(id -> !stored.containsKey(id)).toList()));
    }
  }
}
