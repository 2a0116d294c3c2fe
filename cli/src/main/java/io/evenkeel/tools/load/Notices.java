package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of JSON or XML on, but reports an object that is about the feed, such as its
 * terms of use. An object is surely a listing if it has an id or a title, or half of its keys are
 * those of the one before or after it. Any other is a notice if such listings lack most of its
 * keys. Any object may be one, wherever it lies, if it lacks keys that all the others have, and
 * most of its keys besides an id and a title are its own. So may the first or the last, if it alone
 * has a key named like terms of use. Only the user can say, so these are reported too.
 */
final class Notices implements Consumer<FileRow> {
  /** How many later rows the first is compared with. */
  private static final int ROWS_AHEAD = 32;

  /** A job may have a licence, terms, a notice or a disclaimer of its own. */
  private static final Pattern TERMS =
      Pattern.compile(
          "(?i)\\P{L}*((legal|copyright|attribution)(.?notice)?|terms.?of.?(use|service))");

  private final Consumer<FileRow> sink;
  private final Deque<FileRow> waiting = new ArrayDeque<>();
  private final Set<String> listingKeys = new HashSet<>();

  /** Matching a name is slow, and keys repeat. */
  private final Map<String, Boolean> identifies = new HashMap<>();

  /** How many of the objects so far have each key. */
  private final Map<String, Long> uses = new HashMap<>();

  /** The keys of the first two objects. What all objects but one have is among them. */
  private final Set<String> earlyKeys = new HashSet<>();

  /** The objects that brought a new key. Joined pages repeat their notice, which counts once. */
  private final Set<Outline> novelties = new HashSet<>();

  private record Outline(Set<String> keys, List<JsonNode> idsAndTitles) {}

  private long objects;
  private FileRow.@Nullable Listing first;
  private FileRow.@Nullable Listing latest;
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
      first = first == null ? listing : first;
      latest = listing;
      count(listing, keys);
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

  private void count(FileRow.Listing row, Set<String> keys) {
    var outline =
        new Outline(keys, keys.stream().filter(this::identifies).map(row.fields()::get).toList());
    if (!uses.keySet().containsAll(keys)) {
      novelties.add(outline);
    } else if (novelties.contains(outline) && standsApart(keys)) {
      return;
    }
    keys.forEach(key -> uses.merge(key, 1L, Long::sum));
    if (++objects <= 2) {
      earlyKeys.addAll(keys);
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
    if (row instanceof FileRow.Listing listing
        && listing.stored() == null
        && (isNotice(listing) || standsApart(keys(listing)) || statesTerms(listing))) {
      String why =
          "its keys (%s) are unlike the listings', so it looks like a notice; remove it from the file, or pass --no-notices if it is a listing"
              .formatted(Quote.all(keys(listing)));
      sink.accept(new FileRow.Unreadable(listing.line(), why));
    } else {
      sink.accept(row);
    }
  }

  private boolean standsApart(Set<String> keys) {
    List<String> others = keys.stream().filter(key -> !identifies(key)).toList();
    long own = others.stream().filter(key -> uses.getOrDefault(key, 0L) == 1).count();
    if (objects <= 2 || 2 * own <= others.size()) {
      return false;
    }
    long lacked =
        earlyKeys.stream()
            .filter(key -> !keys.contains(key) && uses.getOrDefault(key, 0L) == objects - 1)
            .count();
    // One key for another is a listing that spells a name differently.
    return lacked > 0 && own + lacked > 2;
  }

  @SuppressWarnings("ReferenceEquality") // Equal rows may lie in one line.
  private boolean statesTerms(FileRow.Listing row) {
    return objects > 2
        && (row == first || row == latest)
        && keys(row).stream()
            .filter(key -> uses.getOrDefault(key, 0L) == 1)
            .anyMatch(TERMS.asMatchPredicate());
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
