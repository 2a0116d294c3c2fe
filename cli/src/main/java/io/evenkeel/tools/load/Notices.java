package io.evenkeel.tools.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes a JSON file's rows on, but reports an object that is about the feed, such as its terms of
 * use. An object is surely a listing if it has an id or a title, or half of its keys are those of
 * the one before or after it. Any other is a notice if such listings lack most of its keys. So is
 * the first or last object, if it lacks an id or a title that all the others have, and has several
 * keys besides that none of them has.
 */
final class Notices implements Consumer<FileRow> {
  /** How many later rows the first is compared with. */
  private static final int ROWS_AHEAD = 32;

  private final Consumer<FileRow> sink;
  private final Deque<FileRow> waiting = new ArrayDeque<>();
  private final Set<String> listingKeys = new HashSet<>();

  /** Matching a name is slow, and keys repeat. */
  private final Map<String, Boolean> identifies = new HashMap<>();

  /** How many of the objects so far have each key. */
  private final Map<String, Long> uses = new HashMap<>();

  private long objects;
  private long passed;
  private Set<String> previous = Set.of();

  Notices(Consumer<FileRow> sink) {
    this.sink = sink;
  }

  @Override
  public void accept(FileRow row) {
    if (row instanceof FileRow.Listing listing && listing.stored() == null) {
      Set<String> keys = keys(listing);
      if (listing.id() != null || keys.stream().anyMatch(this::identifies)) {
        listingKeys.addAll(keys);
      }
      keys.forEach(key -> uses.merge(key, 1L, Long::sum));
      objects++;
      learn(keys, previous);
      previous = keys;
    }
    waiting.add(row);
    if (waiting.size() > ROWS_AHEAD) {
      passOn(waiting.remove());
    }
  }

  /** Call it after the last row. */
  void finish() {
    while (!waiting.isEmpty()) {
      passOn(waiting.remove());
    }
  }

  private void learn(Set<String> keys, Set<String> neighbours) {
    if (areMostlyIn(keys, neighbours)) {
      listingKeys.addAll(keys);
    }
    if (areMostlyIn(neighbours, keys)) {
      listingKeys.addAll(neighbours);
    }
  }

  private void passOn(FileRow row) {
    if (row instanceof FileRow.Listing listing) {
      boolean atAnEnd = ++passed == 1 || passed == objects;
      if (isNotice(listing) || (atAnEnd && standsApart(listing))) {
        String why =
            "it lacks an id or a title, and has keys unlike the listings' (%s), so it looks like a notice; remove it from the file"
                .formatted(Quote.all(keys(listing)));
        sink.accept(new FileRow.Unreadable(listing.line(), why));
        return;
      }
    }
    sink.accept(row);
  }

  private boolean standsApart(FileRow.Listing row) {
    Set<String> keys = keys(row);
    List<String> others = keys.stream().filter(key -> !identifies(key)).toList();
    return row.id() == null
        && objects > 2
        && others.size() > 1
        && others.stream().allMatch(key -> uses.getOrDefault(key, 0L) == 1)
        && uses.entrySet().stream()
            .anyMatch(
                use ->
                    use.getValue() == objects - 1
                        && !keys.contains(use.getKey())
                        && identifies(use.getKey()));
  }

  private boolean isNotice(FileRow.Listing row) {
    return row.id() == null && !listingKeys.isEmpty() && !areMostlyIn(keys(row), listingKeys);
  }

  private boolean identifies(String key) {
    return identifies.computeIfAbsent(key, _ -> Envelope.isTitle(key) || Ids.isUsualName(key));
  }

  private static boolean areMostlyIn(Set<String> keys, Set<String> others) {
    return !keys.isEmpty() && 2 * keys.stream().filter(others::contains).count() >= keys.size();
  }

  private static Set<String> keys(FileRow.Listing row) {
    var keys = new LinkedHashSet<String>();
    row.fields().fieldNames().forEachRemaining(keys::add);
    return keys;
  }
}
