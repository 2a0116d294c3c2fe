package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.load.BulkItem.Guard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Settles ids that come from a field which was only guessed. Nothing in a row tells an edit from
 * another feed's listing with the same number, so a row replaces only an equal listing, unless the
 * user has said that the feed is the same.
 *
 * <p>Before anything is written, a {@link Matching} compares every such row with the listings under
 * its id, and chooses the one that it is to replace.
 */
final class Namesakes {
  /** How many of the listings that share an id a row may be compared with. */
  private static final int MOST_CANDIDATES = 4096;

  private final boolean sameFeed;
  private final TakenIds slots = new TakenIds();

  /** The id of each row, by its number, that does not take the first free slot. */
  private final LongObjectHashMap<String> outOfTurn = new LongObjectHashMap<>();

  private long placed;
  private boolean inFile;
  private boolean inIndex;

  Namesakes(boolean sameFeed) {
    this.sameFeed = sameFeed;
  }

  /** Whether two of the rows that were matched have one id. */
  boolean areInFile() {
    return inFile;
  }

  /** Whether the index has a listing such as {@code 7~2} for one of those rows. */
  boolean areInIndex() {
    return inIndex;
  }

  /** Settles a guessed id. Call it in the file's order. */
  BulkItem place(BulkItem item) {
    if (item.guard() != Guard.EQUAL) {
      return item;
    }
    String chosen = outOfTurn.get(placed++);
    String id = chosen == null ? slots.takeFirst(item.id()) : slots.take(chosen);
    return item.as(id, sameFeed ? Guard.NONE : Guard.EQUAL);
  }

  private static long equalFields(JsonNode listing, JsonNode other) {
    return listing
        .propertyStream()
        .filter(field -> field.getValue().equals(other.get(field.getKey())))
        .count();
  }

  /** One pass over the file's writes, in order. */
  final class Matching {
    private final TargetIndex target;
    private final String idField;
    private final TakenIds taken = new TakenIds();
    private final Map<String, Stored> stored = new HashMap<>();
    private long seen;

    Matching(TargetIndex target, String idField) {
      this.target = target;
      this.idField = idField;
    }

    /** Throws if a row's id belongs to another listing. */
    void match(List<BulkItem> batch) {
      List<BulkItem> guessed = batch.stream().filter(item -> item.guard() == Guard.EQUAL).toList();
      stored.clear();
      fetch(
          guessed.stream().collect(groupingBy(BulkItem::id, summingInt(_ -> 1))).entrySet().stream()
              .flatMap(rows -> taken.free(rows.getKey(), rows.getValue() + 1).stream())
              .toList());
      guessed.forEach(this::match);
    }

    private void match(BulkItem item) {
      String inTurn = taken.free(item.id(), 1).getFirst();
      String id = taken.take(choose(item));
      inFile |= !inTurn.equals(item.id());
      if (!id.equals(inTurn)) {
        outOfTurn.put(seen, id);
      }
      seen++;
    }

    /**
     * An equal listing's id if there is one. It looks through the free ids up to one that was never
     * written, since deletes leave gaps among them.
     */
    private String choose(BulkItem item) {
      JsonNode listing = JsonRows.parse(requireNonNull(item.source()));
      for (int count = 2; ; count *= 2) {
        List<String> free = taken.free(item.id(), count);
        fetch(free);
        List<Stored> old = free.stream().map(id -> requireNonNull(stored.get(id))).toList();
        for (int i = 0; i < old.size(); i++) {
          inIndex |= old.get(i).found() && !free.get(i).equals(item.id());
        }
        int equal = old.stream().map(Stored::source).toList().indexOf(listing);
        for (int i = 0; equal < 0 && i < old.size(); i++) {
          equal = old.get(i).isRowOf(item) ? i : -1;
        }
        if (equal >= 0) {
          return free.get(equal);
        }
        if (old.getLast().version() == 0) {
          return closest(item, listing, free);
        }
        if (old.stream().filter(Stored::found).count() >= MOST_CANDIDATES) {
          throw new CommandException(
              "The index has %d or more listings under the %s %s on line %d, too many to compare; pass --id-field or --content-ids."
                  .formatted(MOST_CANDIDATES, Quote.of(idField), Quote.of(item.id()), item.line()));
        }
      }
    }

    /** In the same feed the id of the listing with the most equal fields, or else a vacant one. */
    private String closest(BulkItem item, JsonNode listing, List<String> free) {
      String best = free.getFirst();
      long most = 0;
      for (String id : free) {
        long equal = sameFeed ? equalFields(listing, requireNonNull(stored.get(id)).source()) : 0;
        if (equal > most) {
          best = id;
          most = equal;
        }
      }
      if (!sameFeed && requireNonNull(stored.get(best)).found()) {
        throw new CommandException(
            "The index has other listings under this file's values of %s, such as %s on line %d; pass --same-feed or --id-field %s to replace them, or --content-ids to keep them."
                .formatted(Quote.of(idField), Quote.of(item.id()), item.line(), Quote.of(idField)));
      }
      String theirs = Ids.in(requireNonNull(stored.get(best)).source(), idField);
      if (theirs != null
          && Stream.of(item.id(), best, Ids.in(listing, idField)).noneMatch(theirs::equals)) {
        throw new CommandException(
            "The row on line %d would replace the listing %s, whose %s is %s, so that its id is from another field; pass --id-field or --content-ids."
                .formatted(item.line(), Quote.of(best), Quote.of(idField), Quote.of(theirs)));
      }
      return best;
    }

    private void fetch(List<String> ids) {
      stored.putAll(
          target.read(
              ids.stream().distinct().filter(id -> !stored.containsKey(id)).toList(), true));
    }
  }
}
